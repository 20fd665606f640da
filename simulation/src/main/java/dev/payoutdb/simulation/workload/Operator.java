package dev.payoutdb.simulation.workload;

import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BankWaiver;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.LedgerListing;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.OtherSystems;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.SalvageDismissal;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WithheldKeys;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import java.util.List;
import java.util.function.Consumer;

/** Sends operator requests through any running router. A request gets no answer if that router stops. */
public final class Operator {
    public static final long TIMEOUT_MS = 5_000;

    private static final Attribution ATTRIBUTION = Attribution.newBuilder()
            .setActor("operator")
            .setReason("simulation")
            .build();

    private final SimulatedCluster cluster;
    private final SeededRandom random;

    public Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getWorld().random().split();
    }

    public void signOff(int shard, long ledgerEpoch) {
        sendAction(shard, OperatorAction.newBuilder().setSignOffLedgerEpoch(ledgerEpoch));
    }

    public void setPrimaryPinned(int shard, boolean pinned) {
        sendAction(shard, OperatorAction.newBuilder().setSetPrimaryPinned(pinned));
    }

    public void acceptReceipts(int shard, long throughSequence) {
        sendAction(shard, OperatorAction.newBuilder().setAcceptReceiptsThroughSequence(throughSequence));
    }

    public void declareOtherSystems(int shard, List<String> keyPrefixes) {
        sendAction(
                shard,
                OperatorAction.newBuilder()
                        .setDeclareOtherSystems(OtherSystems.newBuilder().addAllKeyPrefixes(keyPrefixes)));
    }

    public void confirmFence(int shard, long ledgerEpoch) {
        sendAction(shard, OperatorAction.newBuilder().setConfirmFenceLedgerEpoch(ledgerEpoch));
    }

    public void waiveBank(int shard, long ledgerEpoch, String provider) {
        sendAction(
                shard,
                OperatorAction.newBuilder()
                        .setWaiveBank(BankWaiver.newBuilder()
                                .setLedgerEpoch(ledgerEpoch)
                                .setProvider(provider)));
    }

    public void dismissSalvage(int shard, long ledgerEpoch, long reviewedCount) {
        sendAction(
                shard,
                OperatorAction.newBuilder()
                        .setDismissSalvage(SalvageDismissal.newBuilder()
                                .setLedgerEpoch(ledgerEpoch)
                                .setReviewedCount(reviewedCount)));
    }

    public void settleContradictions(int shard, long ledgerEpoch) {
        settleContradictions(shard, ledgerEpoch, Integer.MAX_VALUE);
    }

    public void settleContradictions(int shard, long ledgerEpoch, long reviewedCount) {
        sendAction(
                shard,
                OperatorAction.newBuilder()
                        .setSettleContradictionsLedgerEpoch(ledgerEpoch)
                        .setReviewedContradictionCount(reviewedCount));
    }

    /** Settles a forced ledger with the keys to withhold and the accounts to release. */
    public void settleContradictions(int shard, long ledgerEpoch, List<String> keys, List<String> accountIds) {
        sendAction(
                shard,
                OperatorAction.newBuilder()
                        .setSettleContradictionsLedgerEpoch(ledgerEpoch)
                        .setReviewedContradictionCount(Integer.MAX_VALUE)
                        .setWithholdKeys(WithheldKeys.newBuilder().addAllIdempotencyKeys(keys))
                        .addAllReleaseAccountIds(accountIds));
    }

    public void confirmConfiguration(int shard, String field, String value) {
        requestAction(
                shard,
                OperatorAction.newBuilder()
                        .setConfirmConfiguration(ConfigurationConfirmation.newBuilder()
                                .setField(field)
                                .setValue(value))
                        .setAttribution(ATTRIBUTION),
                _ -> {});
    }

    public void setOutboxPaused(int shard, boolean paused) {
        OperatorActionList.Builder actions = OperatorActionList.newBuilder()
                .addActions(
                        OperatorAction.newBuilder().setSetOutboxPaused(paused).setAttribution(ATTRIBUTION))
                .setExpectedPauseVersion(cluster.getModel(shard).getPauseVersion());
        sendToPrimary(shard, AdminRequest.newBuilder().setAct(actions), _ -> {});
    }

    public void resolve(StoredPayout payout, PayoutState state) {
        Resolution.Builder resolution = Resolution.newBuilder()
                .setIdempotencyKey(payout.getEvidence().getIdempotencyKey())
                .setExpectedVersion(payout.getVersion())
                .setState(state)
                .setBankConfirmation("confirmed");
        int shard = cluster.getTopology()
                .getShardMap()
                .getAccountShard(payout.getEvidence().getAccountId());
        sendAction(shard, OperatorAction.newBuilder().setResolve(resolution));
    }

    public void cancelPayout(int shard, String idempotencyKey) {
        sendAction(shard, OperatorAction.newBuilder().setCancelIdempotencyKey(idempotencyKey));
    }

    public void requestAction(int shard, OperatorAction.Builder action, Consumer<Result<AdminReply>> onResult) {
        sendToPrimary(
                shard,
                AdminRequest.newBuilder().setAct(OperatorActionList.newBuilder().addActions(action)),
                onResult);
    }

    public void listActions(int shard, Consumer<Result<AdminReply>> onResult) {
        sendToPrimary(
                shard,
                AdminRequest.newBuilder()
                        .setListActions(ActionListing.newBuilder().setLimit(100)),
                onResult);
    }

    /** Hands the shard to {@code targetName}, or to the standby if that is empty. */
    public void switchOver(int shard, String targetName) {
        cluster.getWorld().trace().recordEvent("request.switchover", shard, targetName);
        sendToPrimary(
                shard,
                AdminRequest.newBuilder().setSwitchover(createPromotion(shard).setTarget(targetName)),
                _ -> {});
    }

    public void failOver(Machine node) {
        cluster.getWorld().trace().recordEvent("request.failover", node.getName());
        sendFailover(node, createPromotion(node.getSpec().shard()), _ -> {});
    }

    /** Forces a failover, and waives every witness that the target cannot verify. */
    public void forceFailover(Machine node, String witnessGroup) {
        forceFailover(
                node,
                witnessGroup,
                cluster.getMachines(ProcessKind.WITNESS).stream()
                        .map(Machine::getName)
                        .toList(),
                _ -> {});
    }

    /** Forces a failover without a waiver, and repeats it with those that the refusal names. */
    public void forceFailoverAsAdvised(Machine node, String witnessGroup) {
        long epoch = cluster.getModel(node.getSpec().shard()).getEpoch();
        forceFailover(node, witnessGroup, List.of(), result -> {
            if (result.getLostWitnessesCount() > 0
                    && cluster.getModel(node.getSpec().shard()).getEpoch() == epoch) {
                forceFailover(node, witnessGroup, result.getLostWitnessesList(), _ -> {});
            }
        });
    }

    public void forceFailover(
            Machine node, String witnessGroup, List<String> lostWitnesses, Consumer<AdminResult> onResult) {
        cluster.getWorld().trace().recordEvent("request.forced-failover", node.getName(), lostWitnesses);
        // After a rollback, a node can know a later epoch than the committed log has, and an operator sees that one.
        long knownEpoch = node.isRunning() ? node.getNode().getKnownEpoch() : 0;
        PromotionRequest.Builder promotion = createPromotion(node.getSpec().shard());
        sendFailover(
                node,
                promotion
                        .setExpectedEpoch(Math.max(promotion.getExpectedEpoch(), knownEpoch))
                        .setForce(true)
                        .setWitnessGroup(witnessGroup)
                        .addAllLostWitnesses(lostWitnesses),
                onResult);
    }

    public void declareSite(Site site, boolean lost) {
        cluster.getWorld().trace().recordEvent("request.declare-site", site, lost);
        DeclareSite declaration = DeclareSite.newBuilder()
                .setSite(site.getName())
                .setLost(lost)
                .setAttribution(ATTRIBUTION)
                .build();
        callRouter(router -> router.readSites(
                TIMEOUT_MS,
                result -> Results.findValue(result)
                        .map(sites -> sites.getSiteRecordsOrDefault(site.getName(), DeclareSite.getDefaultInstance()))
                        .ifPresent(
                                latest -> router.declareSite(declaration, latest.getVersion(), TIMEOUT_MS, _ -> {}))));
    }

    public void listLedgers(int shard, Consumer<Result<AdminReply>> onResult) {
        sendToPrimary(shard, AdminRequest.newBuilder().setListLedgers(LedgerListing.getDefaultInstance()), onResult);
    }

    public void listPayouts(int shard, PayoutListing.Builder listing, Consumer<Result<AdminReply>> onResult) {
        sendToPrimary(shard, AdminRequest.newBuilder().setListPayouts(listing), onResult);
    }

    private PromotionRequest.Builder createPromotion(int shard) {
        return PromotionRequest.newBuilder()
                .setExpectedEpoch(cluster.getModel(shard).getEpoch())
                .setAttribution(ATTRIBUTION);
    }

    private void sendFailover(Machine node, PromotionRequest.Builder promotion, Consumer<AdminResult> onResult) {
        AdminRequest request = AdminRequest.newBuilder().setFailover(promotion).build();
        callRouter(router -> router.sendToNode(node.getName(), request, TIMEOUT_MS, result -> {
            traceResult(result);
            Results.findValue(result).map(AdminReply::getResult).ifPresent(onResult);
        }));
    }

    private void sendAction(int shard, OperatorAction.Builder action) {
        OperatorActionList.Builder actions =
                OperatorActionList.newBuilder().addActions(action.setAttribution(ATTRIBUTION));
        sendToPrimary(shard, AdminRequest.newBuilder().setAct(actions), _ -> {});
    }

    public void sendToPrimary(int shard, AdminRequest.Builder request, Consumer<Result<AdminReply>> onResult) {
        AdminRequest built = request.build();
        callRouter(router -> router.sendToPrimary(shard, built, TIMEOUT_MS, onResult));
    }

    private void traceResult(Result<AdminReply> result) {
        Object outcome =
                Results.findValue(result).<Object>map(AdminReply::getResult).orElse(result);
        cluster.getWorld().trace().write(Trace.Level.EVENTS, "operator got", outcome);
    }

    private void callRouter(Consumer<Router> call) {
        List<Machine> routers = cluster.getMachines(ProcessKind.ROUTER).stream()
                .filter(Machine::isRunning)
                .toList();
        if (!routers.isEmpty()) {
            Machine machine = random.drawElement(routers);
            machine.getLoop().execute(() -> call.accept(machine.getRouter()));
        }
    }
}
