package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Shows the shards, moves their primaries, and pauses their outboxes. */
public final class ShardEndpoints {
    private static final String UNDELIVERED_FIELD = "confirm_undelivered";
    private static final List<String> RESUME_FIELDS = Stream.concat(
                    OperatorRequest.PRECONDITION_FIELDS.stream(), Stream.of(UNDELIVERED_FIELD))
            .toList();

    private static final long PROMOTION_TIMEOUT_MS = 30_000;
    private static final long PROMOTION_POLL_INTERVAL_MS = 25;
    private static final String LIST_NAME = "shards";
    private static final List<String> SWITCHOVER_FIELDS = List.of("expected_epoch", "reason", "target");
    private static final List<String> FAILOVER_FIELDS =
            List.of("expected_epoch", "reason", "target", "force", "statement", "witness_group", "lost_witnesses");

    private final AdminClient client;
    private final Router router;

    public ShardEndpoints(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
    }

    public void listShards(Exchange exchange) {
        Topology topology = client.getTopology();
        String cursor = Cursors.decode(LIST_NAME, exchange.getQuery());
        int firstShard = cursor == null ? 0 : (int) Cursors.parseNumber(cursor, 0, topology.getShardCount() - 1);
        int endShard = Math.min(
                topology.getShardCount(), firstShard + exchange.getQuery().getLimit());
        String nextCursor =
                endShard == topology.getShardCount() ? null : Cursors.encode(LIST_NAME, Integer.toString(endShard));
        exchange.continueAfter(
                ShardView.readCurrent(router, firstShard, endShard),
                views -> exchange.replyArray(
                        "data",
                        views,
                        (json, view) -> view.write(json, topology),
                        json -> json.writeStringField("next_cursor", nextCursor)));
    }

    public void getShard(Exchange exchange) {
        int shard = client.getPathShard(exchange);
        exchange.continueAfter(
                ShardView.readCurrent(router, shard, shard + 1),
                views -> exchange.reply(200, json -> views.getFirst().write(json, client.getTopology())));
    }

    public void setOutboxPaused(Exchange exchange, boolean paused) {
        int shard = client.getPathShard(exchange);
        List<String> fields = paused ? List.of("reason") : RESUME_FIELDS;
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, fields, request -> {
            if (!paused) {
                requireUndeliveredConfirmation(request);
            }
            OperatorAction action = OperatorAction.newBuilder()
                    .setAttribution(request.getAttribution(exchange))
                    .setSetOutboxPaused(paused)
                    .build();
            OperatorActionList.Builder actions = OperatorActionList.newBuilder()
                    .addActions(action)
                    .setActionId(paused ? exchange.getActionId() : 0)
                    .setExpectedPauseVersion(
                            paused
                                    ? 0
                                    : request.getExpectedVersion(
                                            "the pause_version from the pause's reply or from GET /v1/shards/"
                                                    + shard));
            Future<AdminResult> change = client.performActions(exchange, shard, actions)
                    .map(results -> AdminClient.requireOk(results.getFirst()));
            exchange.continueAfter(
                    paused ? client.addCommitWait(change) : change,
                    result -> exchange.replyObject(json -> {
                        json.writeNumberField("shard", shard);
                        json.writeBooleanField("outbox_paused", paused);
                        json.writeNumberField("pause_version", result.getPauseVersion());
                    }));
        });
    }

    /** The archive of ACH files is the only receipt log, and it cannot show a payment by other means. So only the operator knows. */
    private void requireUndeliveredConfirmation(OperatorRequest request) {
        if (!request.getBoolean(UNDELIVERED_FIELD)
                && NachaLimits.appliesToProvider(
                        client.getTopology().getProvider().id())) {
            throw new Problem(
                            ProblemCode.PRECONDITION_FAILED,
                            "With ACH files, the cluster cannot see a payment by other means, and would pay it again. Cancel and write off each pending payout that was paid in another way. Then resume with confirm_undelivered, which is --confirm-undelivered on the command line.")
                    .setField(UNDELIVERED_FIELD);
        }
    }

    public void setPrimaryPinned(Exchange exchange, boolean pinned) {
        int shard = client.getPathShard(exchange);
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("reason"), request -> {
            OperatorAction action = OperatorAction.newBuilder()
                    .setAttribution(request.getAttribution(exchange))
                    .setSetPrimaryPinned(pinned)
                    .build();
            exchange.continueAfter(
                    client.performAction(exchange, shard, action),
                    _ -> exchange.replyObject(json -> {
                        json.writeNumberField("shard", shard);
                        json.writeBooleanField("pinned", pinned);
                    }));
        });
    }

    public void confirmConfiguration(Exchange exchange) {
        int shard = client.getPathShard(exchange);
        OperatorRequest.read(
                exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("reason", "field", "value"), request -> {
                    ConfigurationConfirmation confirmation = ConfigurationConfirmation.newBuilder()
                            .setField(request.getString("field"))
                            .setValue(request.hasField("value") ? request.getString("value") : "")
                            .build();
                    OperatorAction action = OperatorAction.newBuilder()
                            .setAttribution(request.getAttribution(exchange))
                            .setConfirmConfiguration(confirmation)
                            .build();
                    exchange.continueAfter(
                            client.performAction(exchange, shard, action),
                            _ -> exchange.replyObject(json -> {
                                json.writeNumberField("shard", shard);
                                json.writeStringField("field", confirmation.getField());
                                json.writeStringField("value", confirmation.getValue());
                            }));
                });
    }

    public void switchOver(Exchange exchange) {
        int shard = client.getPathShard(exchange);
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, SWITCHOVER_FIELDS, request -> {
            PromotionRequest promotion = parsePromotion(exchange, shard, request);
            AdminRequest switchover =
                    AdminRequest.newBuilder().setSwitchover(promotion).build();
            replyAfterPromotion(
                    exchange, shard, promotion, client.sendToPrimary(shard, switchover, PROMOTION_TIMEOUT_MS));
        });
    }

    public void failOver(Exchange exchange) {
        int shard = client.getPathShard(exchange);
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, FAILOVER_FIELDS, request -> {
            PromotionRequest promotion = parsePromotion(exchange, shard, request);
            AdminRequest failover =
                    AdminRequest.newBuilder().setFailover(promotion).build();
            replyAfterPromotion(
                    exchange, shard, promotion, client.sendToNode(chooseTarget(shard, promotion), failover));
        });
    }

    private PromotionRequest parsePromotion(Exchange exchange, int shard, OperatorRequest request) {
        PromotionRequest.Builder promotion = PromotionRequest.newBuilder()
                .setExpectedEpoch(request.getLong("expected_epoch"))
                .setAttribution(request.getAttribution(exchange));
        if (request.hasField("target")) {
            List<String> nodeNames = client.getTopology().getNodes(shard).stream()
                    .map(ProcessSpec::name)
                    .toList();
            promotion.setTarget(request.getString("target"));
            if (!nodeNames.contains(promotion.getTarget())) {
                throw Problem.createInvalidField("target", "must be one of " + nodeNames);
            }
        }
        if (request.getBoolean("force")) {
            parseForce(request, promotion);
        } else if (request.hasField("statement")
                || request.hasField("witness_group")
                || request.hasField("lost_witnesses")) {
            throw Problem.createInvalidField("force", "must be true to use statement, witness_group or lost_witnesses");
        }
        // The target checks the epoch too, but a lagging target may not know the newest one.
        long epoch = getView(shard).getEpoch();
        if (promotion.getForce() ? epoch != promotion.getExpectedEpoch() : epoch > promotion.getExpectedEpoch()) {
            throw new Problem(
                    ProblemCode.VERSION_CONFLICT,
                    "Shard %d has epoch=%d, not expected_epoch=%d."
                            .formatted(shard, epoch, promotion.getExpectedEpoch()));
        }
        return promotion.build();
    }

    private void parseForce(OperatorRequest request, PromotionRequest.Builder promotion) {
        promotion
                .setForce(true)
                .addAllLostWitnesses(request.getStrings("lost_witnesses"))
                .getAttributionBuilder()
                .setReason(request.getText("reason") + "\nStatement: " + request.getText("statement"));
        List<String> witnessNames = client.getTopology().getProcesses(ProcessKind.WITNESS).stream()
                .map(ProcessSpec::name)
                .toList();
        if (!witnessNames.containsAll(promotion.getLostWitnessesList())) {
            throw Problem.createInvalidField("lost_witnesses", "must have only the names of witnesses in the topology");
        }
        if (request.hasField("witness_group")) {
            promotion.setWitnessGroup(request.getText("witness_group"));
            if (client.getTopology().getWitnesses(promotion.getWitnessGroup()).isEmpty()) {
                throw Problem.createInvalidField("witness_group", "must be a witness group of the topology");
            }
        }
    }

    private ProcessSpec chooseTarget(int shard, PromotionRequest promotion) {
        if (!promotion.getTarget().isEmpty()) {
            return client.getTopology().getProcess(promotion.getTarget());
        }
        ShardView view = getView(shard);
        return (promotion.getForce() ? view.findForcedFailoverTarget() : view.findFailoverTarget())
                .map(NodeReport::process)
                .orElseThrow(() -> new Problem(
                                ProblemCode.SHARD_UNAVAILABLE, "This router reaches no follower of shard " + shard)
                        .setUnavailableShard(shard));
    }

    private void replyAfterPromotion(
            Exchange exchange, int shard, PromotionRequest promotion, Future<AdminReply> accepted) {
        long deadlineMs = client.getMonotonicMillis() + PROMOTION_TIMEOUT_MS;
        exchange.continueAfter(
                accepted.compose(_ -> awaitPromotion(shard, promotion.getExpectedEpoch(), deadlineMs)),
                ledger -> exchange.replyObject(json -> {
                    json.writeNumberField("shard", shard);
                    json.writeNumberField("old_epoch", promotion.getExpectedEpoch());
                    json.writeNumberField("epoch", ledger.getNewEpoch());
                    json.writeStringField("primary", ledger.getStart().getPrimary());
                    json.writeStringField("ledger_id", new LedgerId(shard, ledger.getNewEpoch()).toString());
                }));
    }

    /**
     * Waits for a newer epoch whose ledger has a promotion time. A new primary alone is not enough: until it has fenced
     * the gateways, they may still send the old primary's batches.
     */
    private Future<StoredLedger> awaitPromotion(int shard, long oldEpoch, long deadlineMs) {
        Promise<StoredLedger> promise = Promise.promise();
        pollPromotion(shard, oldEpoch, deadlineMs, promise);
        return promise.future();
    }

    private void pollPromotion(int shard, long oldEpoch, long deadlineMs, Promise<StoredLedger> promise) {
        findPromotedLedger(shard, oldEpoch).onSuccess(ledger -> {
            if (ledger.isPresent()) {
                promise.complete(ledger.get());
            } else if (client.getMonotonicMillis() < deadlineMs) {
                client.delay(PROMOTION_POLL_INTERVAL_MS)
                        .onSuccess(_ -> pollPromotion(shard, oldEpoch, deadlineMs, promise));
            } else {
                String detail =
                        "Shard %d reported no promotion within %d ms. It may still complete. If the target has given up, its log has the cause."
                                .formatted(shard, PROMOTION_TIMEOUT_MS);
                promise.fail(new Problem(ProblemCode.SHARD_UNAVAILABLE, detail)
                        .setUnavailableShard(shard)
                        .markOutcomeUnknown());
            }
        });
    }

    private Future<Optional<StoredLedger>> findPromotedLedger(int shard, long oldEpoch) {
        long epoch = getView(shard).getEpoch();
        if (epoch <= oldEpoch) {
            return Future.succeededFuture(Optional.empty());
        }
        return client.sendToPrimary(shard, AdminClient.LIST_LEDGERS, AdminClient.TIMEOUT_MS)
                .map(reply -> LedgerEndpoints.findLedger(reply, epoch)
                        .map(LedgerView::getLedger)
                        .filter(ledger -> ledger.getPromotedAtMs() != 0))
                .otherwise(Optional.empty());
    }

    private ShardView getView(int shard) {
        return new ShardView(shard, router.getNodeReports(shard), Optional.empty());
    }
}
