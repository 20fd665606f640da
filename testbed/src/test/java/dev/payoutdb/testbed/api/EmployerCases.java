package dev.payoutdb.testbed.api;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.api.Contract.Operation;
import dev.payoutdb.testbed.api.ContractClient.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Employers, and what one of them can learn of another. */
abstract class EmployerCases {
    private static final String HEADER = "Payoutdb-Employer";
    /** The reference of the payouts that no other employer may see. */
    private static final String SECRET = "confidential";

    private final ApiFixture api;

    /** The IDs of one employer's run, of its first payout and account, and of one of its files. */
    private record Ids(String employer, String run, String key, String account, String file) {
        Ids toStored() {
            Function<String, String> mapper = id -> Employers.toStoredId(employer, id);
            return new Ids(employer, mapper.apply(run), mapper.apply(key), mapper.apply(account), mapper.apply(file));
        }
    }

    /** @param body is empty for a GET */
    private record Call(String parameter, String query, Map<String, ?> body) {
        Call(String parameter) {
            this(parameter, "", Map.of());
        }

        Call(String parameter, Map<String, ?> body) {
            this(parameter, "", body);
        }
    }

    EmployerCases(ApiFixture api) {
        this.api = api;
    }

    private ContractClient addEmployer(String employer) throws IOException {
        api.operator
                .post("/v1/employers/" + employer, Map.of("expected_version", 0))
                .expectStatus(200);
        return addCredential(employer + "-client", Role.CLIENT, employer);
    }

    private ContractClient addCredential(String name, Role role, String... employers) throws IOException {
        return addCredential(api, name, role, employers);
    }

    static ContractClient addCredential(ApiFixture api, String name, Role role, String... employers)
            throws IOException {
        CredentialFile file = new CredentialFile(
                ProcessSecrets.locate(api.cluster.getDirectory().resolve("secrets"), "router-west")
                        .getCredentialFile());
        ContractClient client =
                api.client.withToken(CredentialFile.addToAll(List.of(file), name, role, List.of(employers)));
        ApiFixture.awaitCluster().until(() -> client.get("/v1/credential").status() == 200);
        return client;
    }

    static JsonNode submitPayouts(ContractClient client, List<ObjectNode> payouts, String... headers) {
        return client.post("/v1/payout-batches", Map.of("payouts", payouts), headers)
                .expectStatus(200)
                .get("results");
    }

    static void awaitPaid(ContractClient client, String payRunId) {
        ApiFixture.awaitCluster()
                .until(() -> client.getJson("/v1/pay-runs/" + payRunId)
                        .get("fully_paid")
                        .asBoolean());
    }

    private static Ids paySecretRun(ContractClient client, String employer) {
        String payRunId = "hidden-" + employer;
        List<ObjectNode> payouts = ApiFixture.createPayRun(payRunId, 4);
        payouts.forEach(payout -> payout.put("reference", SECRET));
        assertThat(submitPayouts(client, payouts).findValues("error")).isEmpty();
        awaitPaid(client, payRunId);
        String fileId = client.post("/v1/pay-files", Map.of("pay_run_id", payRunId))
                .expectStatus(201)
                .get("pay_file_id")
                .asText();
        return new Ids(employer, payRunId, payRunId + "-0", payRunId + "-w0", fileId);
    }

    /** Returns a call of each operation that an employer may use, in an order in which the later ones create the IDs. */
    private static List<Map.Entry<String, Call>> createCalls(Ids ids) {
        Map<String, ?> keys = Map.of("idempotency_keys", List.of(ids.key()));
        Map<String, ?> keysWithReason = Map.of("idempotency_keys", List.of(ids.key()), "reason", "test");
        Map<String, ?> resolution =
                Map.of("state", "cancelled", "expected_version", 1, "bank_confirmation", "none", "reason", "test");
        ObjectNode payout = ApiFixture.createPayout(ids.key(), ids.account(), 7);
        payout.withObjectProperty("destination").put("holder_name", "Caller");
        return List.of(
                entry("getCredential", new Call("")),
                entry("getEmployer", new Call(ids.employer())),
                entry("getPayout", new Call(ids.key())),
                entry("getPayout", new Call(ids.key(), "?account_id=" + ids.account(), Map.of())),
                entry("getPayoutHistory", new Call(ids.key())),
                entry("lookUpPayouts", new Call("", keys)),
                entry("getAccount", new Call(ids.account())),
                entry("listAccountPayouts", new Call(ids.account())),
                entry("lookUpAccountKeys", new Call("", Map.of("account_ids", List.of(ids.account())))),
                entry("listPayouts", new Call("", "?limit=1000", Map.of())),
                entry("listPayouts", new Call("", "?pay_run_id=" + ids.run(), Map.of())),
                entry("exportPayouts", new Call("")),
                entry("exportPayouts", new Call("", "?format=jsonl&pay_run_id=" + ids.run(), Map.of())),
                entry("listPayoutChanges", new Call("", "?limit=1000", Map.of())),
                entry("listPayRuns", new Call("", "?search=" + ids.run(), Map.of())),
                entry("listPayRuns", new Call("", "?pay_time_since=2020-01-01T00:00:00Z", Map.of())),
                entry("getPayRun", new Call(ids.run())),
                entry("listPayRunPayouts", new Call(ids.run())),
                entry("listHeldPayRuns", new Call("")),
                entry("listHeldRows", new Call(ids.run())),
                entry("approvePayRun", new Call(ids.run(), Map.of("digest", "d", "reason", "test"))),
                entry("getManifest", new Call(ids.run())),
                entry("lookUpManifestKeys", new Call(ids.run(), keys)),
                entry("countDerivedKeys", new Call(ids.run())),
                entry("listPayFileFindings", new Call(ids.file())),
                entry("addPayFileRows", new Call(ids.file(), Map.of("first_row_index", 0, "payouts", List.of(payout)))),
                entry("sealPayFile", new Call(ids.file(), Map.of("row_count", 1))),
                entry("cancelPayout", new Call(ids.key(), Map.of("reason", "test"))),
                entry("cancelPayout", new Call(ids.key(), Map.of("reason", "test", "account_id", ids.account()))),
                entry("cancelPayouts", new Call("", keysWithReason)),
                entry("writeOffPayouts", new Call("", keysWithReason)),
                entry("reissuePayout", new Call(ids.key())),
                entry("reissuePayouts", new Call("", keys)),
                entry("resolvePayout", new Call(ids.key(), resolution)),
                entry(
                        "resolvePayouts",
                        new Call(
                                "",
                                Map.of(
                                        "reason",
                                        "test",
                                        "resolutions",
                                        List.of(Map.of(
                                                "idempotency_key",
                                                ids.key(),
                                                "state",
                                                "cancelled",
                                                "expected_version",
                                                1,
                                                "bank_confirmation",
                                                "none"))))),
                entry(
                        "settleConflict",
                        new Call(
                                ids.key(),
                                Map.of("expected_version", 1, "bank_confirmation", "none", "reason", "test"))),
                entry("cancelPayRun", new Call(ids.run(), Map.of("reason", "test"))),
                entry("closePayRun", new Call(ids.run(), Map.of("corrected_by", "other"))),
                entry(
                        "createPayout",
                        new Call(
                                "",
                                toMap(ApiFixture.createPayout("new-" + ids.run(), ids.account(), 7)
                                        .put("replaces", ids.key())))),
                entry("createPayFile", new Call("", Map.of("pay_run_id", "fix", "corrects", List.of(ids.run())))),
                entry("addManifestKeys", new Call(ids.run(), keys)),
                entry(
                        "addManifestKeySet",
                        new Call(ids.run(), Map.of("expected_version", 0, "digest", "d", "key_count", 1))),
                entry("cancelPayRun", new Call(ids.run(), "?allow_unknown=true", Map.of("reason", "test"))),
                entry(
                        "createPayoutBatch",
                        new Call("", Map.of("payouts", List.of(payout.put("pay_run_id", ids.run()))))));
    }

    private static Map<String, ?> toMap(ObjectNode object) {
        return object.propertyStream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private Reply sendCall(ContractClient client, String operationId, Call call, String... headers) {
        Operation operation = api.contract.getOperations().stream()
                .filter(candidate -> candidate.id().equals(operationId))
                .findFirst()
                .orElseThrow();
        String body = call.body().isEmpty()
                ? ""
                : ContractClient.JSON.valueToTree(call.body()).toString();
        return client.send(operation.method(), operation.fillPath(call.parameter()) + call.query(), body, headers);
    }

    /** Returns what would tell a caller that the IDs exist: the reply without its IDs, times and positions. */
    private static String describeReply(Reply reply, Ids ids) {
        return reply.status()
                + reply.body()
                        .toString()
                        .replace(ids.run(), "RUN")
                        .replaceAll("\"(next_cursor|pay_file_id|sha256)\\\\?\":\\\\?\"[^\"]*", "")
                        .replaceAll("[0-9a-f]{64}|\"(version|position|shard)\":\\d+|\\d{4}-[-0-9T:.]+Z", "");
    }

    @Test
    void showsAndChangesNoObjectOfAnotherEmployerInAnyOperation() throws IOException {
        ContractClient acme = addEmployer("acme");
        Map<Ids, ContractClient> owners =
                Map.of(paySecretRun(acme, "acme"), acme, paySecretRun(api.client, "default"), api.client);
        List<String> coveredIds = createCalls(new Ids("", "", "", "", "")).stream()
                .map(Map.Entry::getKey)
                .toList();
        addEmployer("bolt");
        for (Role role : List.of(Role.CLIENT, Role.APPROVER, Role.AUDITOR)) {
            ContractClient scoped = addCredential("bolt-" + role.getLabel() + "-2", role, "bolt");
            for (Operation operation : api.contract.getOperations()) {
                if (!coveredIds.contains(operation.id())) {
                    assertThat(sendCall(scoped, operation.id(), new Call("0")).status())
                            .as(
                                    "%s is open to role=%s of an employer, and needs a call in createCalls",
                                    operation.id(), role)
                            .isEqualTo(403);
                }
            }
        }

        for (Map.Entry<Ids, ContractClient> owner : owners.entrySet()) {
            Ids ids = owner.getKey();
            JsonNode runBefore = owner.getValue().getJson("/v1/pay-runs/" + ids.run());
            List<JsonNode> payoutsBefore = owner.getValue().listAll("/v1/pay-runs/" + ids.run() + "/payouts?limit=9");
            String absentRun = "unused-" + ids.employer();
            Ids absentIds = new Ids("nobody", absentRun, absentRun + "-0", absentRun + "-w0", "1-" + "0".repeat(16));

            assertThat(callAll(ids, "a-" + ids.employer()))
                    .containsExactlyElementsOf(callAll(absentIds, "b-" + ids.employer()));
            if (!ids.toStored().equals(ids)) {
                callAll(ids.toStored(), "c-" + ids.employer());
                createCalls(ids.toStored())
                        .forEach(call -> assertThat(sendCall(api.client, call.getKey(), call.getValue())
                                        .body()
                                        .toString())
                                .as("%s as the employer default", call.getKey())
                                .doesNotContain("hidden-acme"));
            }
            assertThat(owner.getValue().getJson("/v1/pay-runs/" + ids.run())).isEqualTo(runBefore);
            assertThat(owner.getValue().listAll("/v1/pay-runs/" + ids.run() + "/payouts?limit=9"))
                    .isEqualTo(payoutsBefore);
            assertThat(owner.getValue()
                            .post("/v1/pay-files/" + ids.file() + "/seal", Map.of("row_count", 1))
                            .expectProblem(409, "precondition_failed")
                            .get("detail")
                            .asText())
                    .contains("0 rows were uploaded");
        }
    }

    /** Calls every operation with {@code ids} as the new employer {@code caller}, and describes the replies. */
    private List<String> callAll(Ids ids, String caller) throws IOException {
        ContractClient client = addEmployer(caller);
        List<String> descriptions = new ArrayList<>();
        for (Map.Entry<String, Call> call : createCalls(ids)) {
            Reply reply = sendCall(client, call.getKey(), call.getValue());
            if (reply.status() == 403) {
                // An operator may call every operation, so only the named employer limits it.
                reply = sendCall(api.operator, call.getKey(), call.getValue(), HEADER, caller);
            }
            // The feed's first pages may be empty, because later changes have superseded their entries.
            while (reply.body().path("has_more").asBoolean()
                    && reply.body().get("data").isEmpty()) {
                reply = client.get("/v1/payout-changes?limit=2000&cursor="
                        + reply.body().get("next_cursor").asText());
            }
            assertThat(reply.status()).as("%s: %s", call.getKey(), reply.body()).isNotIn(403, 500, 503);
            // A list's first page may have only other tests' payouts, whose holders are all named Example.
            assertThat(reply.body().toString())
                    .as(call.getKey())
                    .doesNotContain(SECRET, "Example", Employers.MARKER + caller);
            assertThat(reply.body().findValuesAsText("employer"))
                    .as(call.getKey())
                    .allMatch(caller::equals);
            descriptions.add(call.getKey() + " " + describeReply(reply, ids).replace(caller, "CALLER"));
        }
        return descriptions;
    }

    @Test
    void keepsEqualIdsOfTwoEmployersApartAndRefusesARerunUnderAnother() throws IOException {
        ContractClient first = addEmployer("first");
        ContractClient second = addEmployer("second");
        List<ObjectNode> payroll = ApiFixture.createPayRun("shared", 6);
        String prefixedText = Employers.toStoredId("first", "text");
        payroll.getFirst().put("reference", prefixedText).putObject("metadata").put("account_id", prefixedText);
        JsonNode created = submitPayouts(first, payroll).get(0).get("payout");
        assertThat(created.get("idempotency_key").asText()).isEqualTo("shared-0");
        assertThat(created.get("employer").asText()).isEqualTo("first");
        assertThat(created.get("reference").asText()).isEqualTo(prefixedText);
        assertThat(created.at("/metadata/account_id").asText()).isEqualTo(prefixedText);

        for (ContractClient wrong : List.of(second, api.client, api.operator)) {
            assertThat(submitPayouts(wrong, payroll).findValuesAsText("code"))
                    .hasSize(6)
                    .containsOnly("idempotency_conflict");
        }
        List<ObjectNode> paidAsDefault = ApiFixture.createPayRun("omitted", 6);
        api.submit(paidAsDefault);
        assertThat(submitPayouts(first, paidAsDefault).findValuesAsText("field"))
                .hasSize(6)
                .containsOnly("employer");

        ContractClient third = addEmployer("third");
        payroll.forEach(payout -> payout.put("amount_minor", 4_200));
        assertThat(submitPayouts(third, payroll).findValues("error")).isEmpty();
        awaitPaid(first, "shared");
        awaitPaid(third, "shared");
        assertThat(api.auditor
                        .getJson("/v1/payouts/" + Employers.toStoredId("third", "shared-0"))
                        .get("amount_minor")
                        .asLong())
                .isEqualTo(4_200);
    }

    @Test
    void needsAPermittedAndAddedEmployer() throws IOException {
        addEmployer("named");
        ContractClient any = addCredential("processor", Role.CLIENT, "*");
        ObjectNode payout = ApiFixture.createPayout("needs-employer", "needs-employer", 5);
        assertThat(any.post("/v1/payouts", payout)
                        .expectStatus(400)
                        .get("field")
                        .asText())
                .isEqualTo("employer");
        assertThat(any.post("/v1/payouts", payout, HEADER, "mistyped")
                        .expectStatus(400)
                        .get("detail")
                        .asText())
                .contains("There is no employer mistyped");
        any.post("/v1/pay-files", Map.of("pay_run_id", "run"), HEADER, "mistyped")
                .expectStatus(400);
        any.post("/v1/payouts", payout, HEADER, "Named").expectStatus(400);
        api.client.post("/v1/payouts", payout, HEADER, "named").expectProblem(403, "forbidden");
        api.operator
                .post("/v1/payouts", payout.deepCopy().put("pay_run_id", Employers.toStoredId("named", "run")))
                .expectStatus(400);
        api.operator
                .post("/v1/shards/0/outbox/pause", Map.of("reason", "test", "expected_version", 0), HEADER, "named")
                .expectStatus(400);
        assertThat(any.post("/v1/payouts", payout.deepCopy().put("account_id", "a".repeat(51)), HEADER, "named")
                        .expectStatus(400)
                        .get("detail")
                        .asText())
                .contains("at most 50 characters");
        any.post("/v1/payouts", payout, HEADER, "named").expectStatus(201);
    }

    @Test
    void updatesAndListsEmployers() throws IOException {
        ContractClient client = addEmployer("listed-1");
        addEmployer("listed-2");
        Map<String, Object> update = Map.of("expected_version", 1, "display_name", "Listed Ltd");
        api.operator.post("/v1/employers/listed-1", update).expectStatus(200);
        api.operator.post("/v1/employers/listed-1", update).expectStatus(200);
        api.operator
                .post("/v1/employers/listed-1", Map.of("expected_version", 0))
                .expectProblem(409, "version_conflict");

        assertThat(client.getJson("/v1/employers/listed-1").get("display_name").asText())
                .isEqualTo("Listed Ltd");
        assertThat(api.auditor.listAll("/v1/employers?limit=1"))
                .map(employer -> employer.get("employer").asText())
                .isSorted()
                .doesNotHaveDuplicates()
                .contains("listed-1", "listed-2");
    }

    @Test
    void listsRunsByPayTimeAndById() throws IOException {
        ContractClient early = addEmployer("day-1");
        ContractClient late = addEmployer("day-4");
        submitPayouts(early, ApiFixture.createPayRun("before", 1));
        String since = Instant.now().plusMillis(1).toString();
        List<String> expectedIds = new ArrayList<>();
        for (String payRunId : List.of("z-day", "a-day", "m-day")) {
            for (String employer : List.of("day-1", "default", "day-4")) {
                List<ObjectNode> payouts = ApiFixture.createPayRun(payRunId, 2);
                payouts.forEach(payout -> payout.put("amount_minor", 100 + expectedIds.size()));
                assertThat(submitPayouts(api.operator, payouts, HEADER, employer)
                                .findValues("error"))
                        .isEmpty();
                expectedIds.add(Employers.toStoredId(employer, payRunId));
            }
        }

        String range = "pay_time_since=%s&pay_time_before=%s"
                .formatted(since, Instant.now().plusMillis(1));
        for (int limit : List.of(1, 4, 100)) {
            List<JsonNode> runs = api.auditor.listAll("/v1/pay-runs?" + range + "&limit=" + limit);
            assertThat(runs).map(run -> run.get("pay_run_id").asText()).isEqualTo(expectedIds);
            assertThat(runs)
                    .allSatisfy(run -> assertThat(run.get("totals").findValues("count").stream()
                                    .mapToInt(JsonNode::asInt)
                                    .sum())
                            .isEqualTo(2));
        }
        assertThat(listRunIds(late, "pay_time_since=" + since)).containsExactly("z-day", "a-day", "m-day");
        assertThat(listRunIds(early, "pay_time_before=" + since)).containsExactly("before");
        assertThat(listRunIds(early, "search=")).containsExactly("a-day", "before", "m-day", "z-day");
        assertThat(listRunIds(api.client, "search=-day")).containsExactly("a-day", "m-day", "z-day");

        String cursor = late.getJson("/v1/payout-changes").get("next_cursor").asText();
        early.get("/v1/payout-changes?cursor=" + cursor).expectProblem(400, "invalid_request");
    }

    /** Also checks that no cursor has the ID of an employer other than the client's. */
    private static List<String> listRunIds(ContractClient client, String query) {
        String ownPrefix = Employers.MARKER
                + client.getJson("/v1/credential").at("/employers/0").asText("default");
        List<String> payRunIds = new ArrayList<>();
        String cursor = "";
        while (cursor != null) {
            JsonNode page =
                    client.getJson("/v1/pay-runs?limit=1&" + query + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
            payRunIds.addAll(page.findValuesAsText("pay_run_id"));
            cursor = page.get("next_cursor").textValue();
            if (cursor != null) {
                assertThat(new String(Base64.getUrlDecoder().decode(cursor), StandardCharsets.UTF_8)
                                .replace(ownPrefix, ""))
                        .doesNotContain(Employers.MARKER);
            }
        }
        return payRunIds;
    }
}
