package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sites, and what a router can tell about itself and its caller. */
public final class ClusterEndpoints {
    private final Environment environment;
    private final AdminClient client;

    public ClusterEndpoints(Environment environment, AdminClient client) {
        this.environment = environment;
        this.client = client;
    }

    public void listSites(Exchange exchange) {
        exchange.continueAfter(
                client.readSites(),
                reply -> exchange.replyArray(
                        "data",
                        // A lost site may have been rebuilt under another name.
                        Stream.concat(
                                        getSites().stream(),
                                        reply.getLostSitesList().stream().map(DeclareSite::getSite))
                                .distinct()
                                .toList(),
                        (json, site) -> writeSite(
                                json,
                                site,
                                reply.getSiteRecordsOrDefault(site, DeclareSite.getDefaultInstance()),
                                reply.getLostSitesList().stream()
                                        .map(DeclareSite::getSite)
                                        .anyMatch(site::equals)),
                        json -> {
                            json.writeNumberField("age_ms", reply.getSiteRecordsAgeMs());
                            json.writeNullField("next_cursor");
                        }));
    }

    public void declareSite(Exchange exchange, boolean lost) {
        String site = exchange.getPathParameter("site");
        OperatorRequest.read(
                exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, OperatorRequest.PRECONDITION_FIELDS, request -> {
                    DeclareSite declaration = DeclareSite.newBuilder()
                            .setSite(site)
                            .setLost(lost)
                            .setAttribution(request.getAttribution(exchange))
                            .build();
                    // A site that was never declared lost has version 0.
                    long expectedVersion = lost && !request.hasField("expected_version")
                            ? 0
                            : request.getExpectedVersion("the site's version from GET /v1/sites");
                    if (!getSites().contains(site) && (lost || expectedVersion == 0)) {
                        throw new Problem(ProblemCode.NOT_FOUND, "There is no such site. The sites are " + getSites());
                    }
                    exchange.continueAfter(
                            client.addCommitWait(client.declareSite(declaration, expectedVersion)),
                            stored -> exchange.reply(200, json -> writeSite(json, site, stored, lost)));
                });
    }

    public void getRouterStatistics(Exchange exchange) {
        exchange.replyObject(json -> {
            json.writeStringField("router", environment.processName());
            json.writeStringField(
                    "site",
                    client.getTopology().getProcess(environment.processName()).site());
            writeCounters(json, "reads_answered", "payoutdb.router.reads.answered", "source");
            writeCounters(json, "reads_refused", "payoutdb.router.reads.refused", "code");
        });
    }

    public void getCredential(Exchange exchange) {
        exchange.replyObject(json -> {
            json.writeStringField("name", exchange.getCredential().name());
            json.writeStringField("role", exchange.getCredential().role().getLabel());
            JsonValues.writeStrings(json, "employers", exchange.getCredential().employers());
        });
    }

    private List<String> getSites() {
        return Arrays.stream(ProcessKind.values())
                .flatMap(kind -> client.getTopology().getProcesses(kind).stream())
                .map(ProcessSpec::site)
                .distinct()
                .sorted()
                .toList();
    }

    private static void writeSite(JsonGenerator json, String site, DeclareSite latest, boolean isLost)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("site", site);
        json.writeBooleanField("lost", isLost);
        JsonValues.writeAttribution(
                json, "declared_by", isLost ? latest.getAttribution() : Attribution.getDefaultInstance());
        json.writeNumberField("version", latest.getVersion());
        json.writeArrayFieldStart("declarations");
        if (latest.hasAttribution()) {
            writeDeclaration(json, latest);
        }
        for (DeclareSite earlier : latest.getEarlierList()) {
            writeDeclaration(json, earlier);
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeDeclaration(JsonGenerator json, DeclareSite declaration) throws IOException {
        json.writeStartObject();
        json.writeStringField("action", declaration.getLost() ? "declare_lost" : "declare_restored");
        JsonValues.writeAttributionFields(json, declaration.getAttribution());
        JsonValues.writeTime(json, "recorded_at", declaration.getTimestampMs());
        json.writeEndObject();
    }

    /** Writes the sums of the counters called {@code meterName}, by the value of {@code tagKey}. */
    private void writeCounters(JsonGenerator json, String field, String meterName, String tagKey) throws IOException {
        Map<String, Long> counts = new TreeMap<>();
        for (Counter counter :
                environment.metrics().find(meterName).tagKeys(tagKey).counters()) {
            counts.merge(requireNonNull(counter.getId().getTag(tagKey)), (long) counter.count(), Long::sum);
        }
        json.writeObjectFieldStart(field);
        for (Map.Entry<String, Long> count : counts.entrySet()) {
            json.writeNumberField(count.getKey(), count.getValue());
        }
        json.writeEndObject();
    }
}
