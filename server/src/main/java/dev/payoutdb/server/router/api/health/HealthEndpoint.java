package dev.payoutdb.server.router.api.health;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.util.function.Consumer;

/** Serves the assessment as {@code GET /v1/health}. */
public final class HealthEndpoint {
    private final Environment environment;
    private final HealthMonitor monitor;

    public HealthEndpoint(Environment environment, HealthMonitor monitor) {
        this.environment = environment;
        this.monitor = monitor;
    }

    public void getHealth(Exchange exchange) {
        Consumer<Assessment> reply =
                exchange.createCallback(assessment -> exchange.replyObject(json -> writeAssessment(json, assessment)));
        monitor.requestAssessment(assessment -> environment.loop().execute(() -> reply.accept(assessment)));
    }

    private void writeAssessment(JsonGenerator json, Assessment assessment) throws IOException {
        Severity severity = assessment.getSeverity();
        json.writeStringField("status", severity == Severity.INFO ? "ok" : JsonValues.getLabel(severity));
        json.writeStringField("router", assessment.router().name());
        JsonValues.writeArray(json, "conditions", assessment.conditions(), HealthEndpoint::writeCondition);
        writeOwed(json, assessment.owed());
        JsonValues.writeArray(json, "processes", assessment.processes(), HealthEndpoint::writeProcess);
        JsonValues.writeArray(
                json, "shards", assessment.shards(), (_, shard) -> shard.write(json, environment.getTopology()));
    }

    private static void writeCondition(JsonGenerator json, Assessment.MergedCondition merged) throws IOException {
        Condition condition = merged.condition();
        json.writeStartObject();
        json.writeStringField("code", condition.getCode());
        json.writeStringField("severity", JsonValues.getLabel(condition.getSeverity()));
        JsonValues.writeStrings(json, "subjects", merged.subjects());
        json.writeStringField("title", merged.formatSubjects());
        json.writeStringField("message", condition.getMessage());
        json.writeStringField("remedy", condition.getRemedy());
        json.writeEndObject();
    }

    private static void writeOwed(JsonGenerator json, OwedPayouts owed) throws IOException {
        json.writeObjectFieldStart("owed");
        JsonValues.writeOptionalNumber(json, "count", owed.unknownShards().isEmpty(), owed.getCount());
        json.writeStringField("summary", owed.formatSummary());
        JsonValues.writeArray(
                json,
                "totals",
                owed.sums(),
                (_, sum) -> JsonValues.writeTotal(
                        json,
                        Total.newBuilder()
                                .setState(sum.state())
                                .setCurrency(sum.currency())
                                .setCount(sum.count())
                                .build(),
                        sum.amountMinor()));
        JsonValues.writeArray(json, "unavailable_shards", owed.unknownShards(), (_, shard) -> json.writeNumber(shard));
        json.writeEndObject();
    }

    private static void writeProcess(JsonGenerator json, ProcessView view) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", view.getName());
        json.writeStringField("kind", JsonValues.getLabel(view.process().kind()));
        json.writeStringField("site", view.process().site());
        json.writeBooleanField("reachable", view.isReachable());
        json.writeStringField(
                "version", view.report().map(HealthReport::getVersion).orElse(null));
        JsonValues.writeOptionalString(
                json, "url", view.report().map(HealthReport::getApiUrl).orElse(""));
        json.writeEndObject();
    }
}
