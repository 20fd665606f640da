package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.ReleaseTimes;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.EmployerSettings.ClosedDayPolicy;
import dev.payoutdb.core.proto.EmployerView;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.http.Query;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Adds, changes and lists employers. Each is stored on its home shard. */
public final class EmployerEndpoints {
    private static final int MAX_PAGE_SIZE = 1_000;
    private static final String LIST_NAME = "employers";
    private static final List<String> FIELDS = List.of(
            "expected_version",
            "display_name",
            "time_zone",
            "banking_calendar",
            "closed_day_policy",
            "approval_thresholds");

    private final AdminClient client;

    public EmployerEndpoints(AdminClient client) {
        this.client = client;
    }

    private static String getPathEmployer(Exchange exchange) {
        String employer = exchange.getPathParameter("employer");
        EmployerScope.requireValidName(employer);
        return employer;
    }

    public void getEmployer(Exchange exchange) {
        String employer = getPathEmployer(exchange);
        if (!exchange.getCredential().permitsEmployer(employer)) {
            throw new Problem(ProblemCode.NOT_FOUND, "The credential has no employer with this ID.");
        }
        sendRequest(exchange, employer, PayFileRequest.newBuilder().setGetEmployer(true));
    }

    public void putEmployer(Exchange exchange) {
        String employer = getPathEmployer(exchange);
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, FIELDS, request -> {
            PayFileRequest.EmployerUpdate.Builder update = PayFileRequest.EmployerUpdate.newBuilder()
                    .setExpectedVersion(request.getExpectedVersion("the employer's version, or 0 to add it."))
                    .setUpdatedBy(exchange.getCredential().name())
                    .setSettings(readSettings(request));
            sendRequest(exchange, employer, PayFileRequest.newBuilder().setPutEmployer(update));
        });
    }

    private static EmployerSettings.Builder readSettings(OperatorRequest request) {
        EmployerSettings.Builder settings = EmployerSettings.newBuilder()
                .setDisplayName(request.hasField("display_name") ? request.getText("display_name") : "")
                .setTimeZone(
                        request.hasField("time_zone") ? request.getText("time_zone") : ReleaseTimes.DEFAULT_TIME_ZONE)
                .setBankingCalendar(
                        request.hasField("banking_calendar")
                                ? request.getText("banking_calendar")
                                : ReleaseTimes.DEFAULT_CALENDAR);
        if (!ZoneId.getAvailableZoneIds().contains(settings.getTimeZone())) {
            throw Problem.createInvalidField("time_zone", "must be an IANA time zone, such as America/New_York");
        }
        if (!settings.getBankingCalendar().equals(ReleaseTimes.DEFAULT_CALENDAR)
                && !ReleaseTimes.isKnownCalendar(settings.getBankingCalendar())) {
            throw Problem.createInvalidField(
                    "banking_calendar", "must be a holiday calendar of Strata, such as NYFD, EUTA, GBLO or NoHolidays");
        }
        if (request.hasField("closed_day_policy")) {
            settings.setClosedDayPolicy(Query.parseLabel(
                    "closed_day_policy",
                    request.getString("closed_day_policy"),
                    List.of(ClosedDayPolicy.REFUSE, ClosedDayPolicy.PRECEDING, ClosedDayPolicy.FOLLOWING)));
        }
        if (request.hasField("approval_thresholds")) {
            settings.getApprovalThresholdsBuilder().putAllAmountsByCurrency(request.getAmounts("approval_thresholds"));
        }
        return settings;
    }

    private void sendRequest(Exchange exchange, String employer, PayFileRequest.Builder request) {
        exchange.continueAfter(
                PayFileEndpoints.sendRequest(client, exchange, employer, request),
                reply -> exchange.reply(200, json -> writeEmployer(json, reply.getEmployers(0))));
    }

    public void listEmployers(Exchange exchange) {
        int limit = Math.min(exchange.getQuery().getLimit(), MAX_PAGE_SIZE);
        boolean allowsPartial = exchange.getQuery().getBoolean("allow_partial");
        PayFileRequest request = PayFileRequest.newBuilder()
                .setListEmployers(PayFileRequest.EmployerListing.newBuilder()
                        .setAfterEmployer(Strings.nullToEmpty(Cursors.decode(LIST_NAME, exchange.getQuery())))
                        .setLimit(limit))
                .build();
        exchange.reserveItems(limit);
        exchange.continueAfter(
                ShardReplies.askAllShards(
                        client, shard -> PayFileEndpoints.sendToShard(client, exchange, shard, request)),
                shards -> {
                    Optional<Problem> problem = shards.findProblem("the employers cannot be listed");
                    if (problem.isPresent() && !allowsPartial) {
                        throw problem.get();
                    }
                    List<EmployerView> page = shards.replies().values().stream()
                            .flatMap(reply -> reply.getEmployersList().stream())
                            .sorted(Comparator.comparing(EmployerView::getEmployer))
                            .limit(limit)
                            .toList();
                    exchange.replyArray("data", page, EmployerEndpoints::writeEmployer, json -> {
                        json.writeStringField(
                                "next_cursor",
                                page.size() < limit
                                        ? null
                                        : Cursors.encode(
                                                LIST_NAME, page.getLast().getEmployer()));
                        if (allowsPartial) {
                            shards.writeUnavailableShards(json);
                        }
                    });
                });
    }

    private static void writeEmployer(JsonGenerator json, EmployerView employer) throws IOException {
        json.writeStartObject();
        json.writeStringField("employer", employer.getEmployer());
        json.writeNumberField("version", employer.getVersion());
        JsonValues.writeOptionalString(
                json, "display_name", employer.getSettings().getDisplayName());
        EmployerSettings settings = employer.getSettings();
        json.writeStringField("time_zone", ReleaseTimes.getTimeZone(settings));
        json.writeStringField("banking_calendar", ReleaseTimes.getCalendarId(settings));
        json.writeStringField("closed_day_policy", JsonValues.getLabel(settings.getClosedDayPolicy()));
        if (settings.hasApprovalThresholds()) {
            HoldEndpoints.writeAmounts(
                    json,
                    "approval_thresholds",
                    settings.getApprovalThresholds().getAmountsByCurrencyMap());
        } else {
            json.writeNullField("approval_thresholds");
        }
        JsonValues.writeOptionalString(json, "updated_by", employer.getUpdatedBy());
        json.writeEndObject();
    }
}
