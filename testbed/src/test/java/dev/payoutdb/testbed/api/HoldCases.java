package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.EmployerCases.addCredential;
import static dev.payoutdb.testbed.api.EmployerCases.awaitPaid;
import static dev.payoutdb.testbed.api.EmployerCases.submitPayouts;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.security.Role;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pay dates, approvals and amendments. */
abstract class HoldCases {
    private final ApiFixture api;

    HoldCases(ApiFixture api) {
        this.api = api;
    }

    private ContractClient addEmployer(String employer, Map<String, Object> settings) throws IOException {
        Map<String, Object> request = new HashMap<>(settings);
        request.put("expected_version", 0);
        api.operator.post("/v1/employers/" + employer, request).expectStatus(200);
        return addCredential(api, employer + "-clerk", Role.CLIENT, employer);
    }

    private static List<ObjectNode> createDatedRun(String payRunId, String field, Object value) {
        List<ObjectNode> payouts = ApiFixture.createPayRun(payRunId, 3);
        payouts.forEach(payout -> payout.put(field, value.toString()));
        return payouts;
    }

    /** Returns each event with its actor, and asserts that it has a time. */
    private static List<String> describeHistory(ContractClient client, String key) {
        JsonNode events = client.getJson("/v1/payouts/" + key + "/history").get("events");
        assertThat(events).allMatch(event -> event.get("time").isTextual());
        return Streams.stream(events)
                .map(event ->
                        event.get("event").asText() + " " + event.get("actor").asText())
                .toList();
    }

    @Test
    void sendsARunAtItsReleaseTime() {
        Instant releaseAt = Instant.now().plusSeconds(3).truncatedTo(ChronoUnit.MILLIS);
        List<ObjectNode> payouts = createDatedRun("dated", "release_at", releaseAt.atOffset(ZoneOffset.ofHours(-5)));

        assertThat(submitPayouts(api.client, payouts).findValuesAsText("release_at"))
                .hasSize(3)
                .containsOnly(releaseAt.toString());
        awaitPaid(api.client, "dated");

        assertThat(api.client.listAll("/v1/pay-runs/dated/payouts?limit=9"))
                .hasSize(3)
                .allSatisfy(payout -> {
                    assertThat(Instant.parse(payout.get("updated_at").asText())).isAfterOrEqualTo(releaseAt);
                    assertThat(payout.has("hold_reason")).isFalse();
                });
        assertThat(submitPayouts(api.client, createDatedRun("dated", "release_at", releaseAt))
                        .findValuesAsText("replayed"))
                .containsExactly("true", "true", "true");
        assertThat(submitPayouts(api.client, ApiFixture.createPayRun("dated", 3))
                        .findValuesAsText("field"))
                .containsExactly("release_at", "release_at", "release_at");
    }

    @Test
    void refusesOrMovesAClosedDayAndListsTheHeldRun() throws IOException {
        ContractClient refusing = addEmployer("refusing", Map.of());
        ContractClient moving = addEmployer(
                "moving",
                Map.of("time_zone", "Asia/Tokyo", "banking_calendar", "Sat/Sun", "closed_day_policy", "preceding"));
        LocalDate sunday = LocalDate.now(ZoneOffset.UTC).plusDays(5).with(TemporalAdjusters.next(DayOfWeek.SUNDAY));
        List<ObjectNode> payouts = createDatedRun("weekend", "pay_date", sunday);

        assertThat(submitPayouts(refusing, payouts).at("/0/error/detail").asText())
                .contains("is a closed day");
        assertThat(submitPayouts(moving, payouts).findValuesAsText("hold_reason"))
                .containsExactly("schedule", "schedule", "schedule");

        JsonNode hold = moving.getJson("/v1/pay-runs/weekend").get("hold");
        assertThat(hold.get("effective_date").asText())
                .isEqualTo(sunday.minusDays(2).toString());
        assertThat(Instant.parse(hold.get("release_at").asText()))
                .isEqualTo(sunday.minusDays(2)
                        .atStartOfDay(ZoneId.of("Asia/Tokyo"))
                        .toInstant());
        assertThat(moving.listAll("/v1/held-pay-runs?limit=1")).containsExactly(hold);
        assertThat(refusing.listAll("/v1/held-pay-runs?limit=1")).isEmpty();
        assertThat(api.auditor.getJson("/v1/held-pay-runs").findValuesAsText("employer"))
                .contains("moving");
        assertThat(moving.listAll("/v1/pay-runs/weekend/payouts?state=pending&limit=2"))
                .hasSize(3);
        JsonNode cancelled = moving.post("/v1/pay-runs/weekend/cancel", Map.of("reason", "test"))
                .expectStatus(200);
        assertThat(cancelled.get("stopped_count").asInt()).isEqualTo(3);
        assertThat(cancelled.at("/hold/state").asText()).isEqualTo("cancelled");
        assertThat(describeHistory(moving, "weekend-0"))
                .containsExactly("created moving-clerk", "cancelled moving-clerk");
        assertThat(moving.listAll("/v1/held-pay-runs?limit=1")).isEmpty();
    }

    @Test
    void paysAnAmendedRunOnceASecondPersonHasApprovedIt() throws IOException {
        ContractClient clerk = addEmployer("careful", Map.of("approval_thresholds", List.of()));
        ContractClient approver = addCredential(api, "careful-approver", Role.APPROVER, "careful");
        List<ObjectNode> payouts = ApiFixture.createPayRun("reviewed", 3);
        assertThat(submitPayouts(clerk, payouts).findValuesAsText("hold_reason"))
                .containsExactly("approval", "approval", "approval");
        clerk.post("/v1/payouts", ApiFixture.createPayout("no-run", "no-run", 1))
                .expectProblem(400, "invalid_request");
        JsonNode firstPage = approver.getJson("/v1/pay-runs/reviewed/held-rows?limit=1");

        clerk.post(
                        "/v1/payouts",
                        payouts.getFirst()
                                .deepCopy()
                                .put("idempotency_key", "amended")
                                .put("replaces", "reviewed-0")
                                .put("amount_minor", 77))
                .expectStatus(201);

        approver.get("/v1/pay-runs/reviewed/held-rows?cursor="
                        + firstPage.get("next_cursor").asText())
                .expectProblem(409, "precondition_failed");
        approver.post(
                        "/v1/pay-runs/reviewed/approve",
                        Map.of("digest", firstPage.get("digest").asText(), "reason", "test"))
                .expectProblem(409, "precondition_failed");
        assertThat(approver.listAll("/v1/pay-runs/reviewed/held-rows?limit=1"))
                .map(row -> row.get("idempotency_key").asText())
                .containsExactly("amended", "reviewed-1", "reviewed-2");
        Map<String, String> approval = Map.of(
                "digest",
                approver.getJson("/v1/pay-runs/reviewed").at("/hold/digest").asText(),
                "reason",
                "test");
        clerk.post("/v1/pay-runs/reviewed/approve", approval).expectProblem(403, "forbidden");
        assertThat(approver.post("/v1/pay-runs/reviewed/approve", approval)
                        .expectStatus(200)
                        .at("/approval/actor")
                        .asText())
                .isEqualTo("careful-approver");
        awaitPaid(clerk, "reviewed");
        assertThat(clerk.getJson("/v1/payouts/reviewed-0").get("wage_status").asText())
                .isEqualTo("replaced");
        assertThat(describeHistory(clerk, "reviewed-0"))
                .containsExactly(
                        "created careful-clerk",
                        "cancelled " + ReplacementRules.AMENDMENT.getActor(),
                        "replaced careful-clerk");
        assertThat(describeHistory(clerk, "amended"))
                .containsExactly("created careful-clerk", "approved careful-approver", "released null", "paid null");
        assertThat(api.auditor
                        .getJson("/v1/payout-progress")
                        .get("samples")
                        .findValuesAsText("finished_count")
                        .getLast())
                .isNotEqualTo("0");
    }

    @Test
    void refusesInvalidSettings() {
        Map<String, Object> valuesByField = Map.of(
                "time_zone",
                "EST+1",
                "banking_calendar",
                "MOON",
                "closed_day_policy",
                "never",
                "approval_thresholds",
                "none");
        valuesByField.forEach((field, value) -> assertThat(api.operator
                        .post("/v1/employers/default", Map.of("expected_version", 0, field, value))
                        .expectProblem(400, "invalid_request")
                        .get("field")
                        .asText())
                .isEqualTo(field));
    }
}
