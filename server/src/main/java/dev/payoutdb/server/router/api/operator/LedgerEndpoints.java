package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.BankWaiver;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.SalvageDismissal;
import dev.payoutdb.core.proto.WithheldKeys;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.operator.ShardListing.Entry;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Reads gap ledgers, and performs the operator actions on them. */
public final class LedgerEndpoints {
    /** How long a reply waits for the ledgers of another shard that is down. They only decide its incident IDs. */
    private static final long INCIDENT_LOOKUP_TIMEOUT_MS = 250;

    private final AdminClient client;
    private final IncidentIndex incidents;

    private record Ledger(LedgerId id, LedgerView view) {}

    public LedgerEndpoints(AdminClient client, IncidentIndex incidents) {
        this.client = client;
        this.incidents = incidents;
    }

    public void listLedgers(Exchange exchange) {
        ShardListing<Ledger> listing = ShardListing.createForQuery(exchange, client, new LedgerSource());
        Future<Void> indexed = listing.assemblePage().compose(ledgers -> {
            if (listing.isWholeList() && exchange.getQuery().getString("shard") == null) {
                ledgers.forEach(this::addToIndex);
            }
            return indexIncidents(ledgers);
        });
        exchange.continueAfter(indexed, _ -> listing.sendPage(this::writeLedger));
    }

    public void getLedger(Exchange exchange) {
        LedgerId id = getLedgerId(exchange);
        exchange.continueAfter(
                client.sendInSession(exchange, id.shard(), AdminClient.LIST_LEDGERS, AdminClient.TIMEOUT_MS), reply -> {
                    LedgerView view = findLedger(reply, id.epoch())
                            .orElseThrow(() -> new Problem(ProblemCode.NOT_FOUND, "There is no gap ledger " + id));
                    replyLedger(exchange, new Ledger(id, view));
                });
    }

    public void signOff(Exchange exchange) {
        performAction(exchange, OperatorAction.Builder::setSignOffLedgerEpoch);
    }

    public void settleContradictions(Exchange exchange) {
        LedgerId id = getLedgerId(exchange);
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("contradiction_count", "reason", "withhold_keys", "release_accounts"),
                request -> commitAction(
                        exchange,
                        id,
                        parseSettlement(request)
                                .setAttribution(request.getAttribution(exchange))
                                .setSettleContradictionsLedgerEpoch(id.epoch())));
    }

    private static OperatorAction.Builder parseSettlement(OperatorRequest request) throws InvalidPayoutException {
        OperatorAction.Builder action =
                OperatorAction.newBuilder().setReviewedContradictionCount(request.getLong("contradiction_count"));
        if (request.hasField("withhold_keys")) {
            List<String> keys = request.getStrings("withhold_keys");
            for (String key : keys) {
                PayoutValidator.validateKey("withhold_keys", key);
            }
            action.setWithholdKeys(WithheldKeys.newBuilder().addAllIdempotencyKeys(keys));
        }
        for (String accountId : request.getStrings("release_accounts")) {
            PayoutValidator.validateAccountId("release_accounts", accountId);
            action.addReleaseAccountIds(accountId);
        }
        return action;
    }

    public void confirmFence(Exchange exchange) {
        performAction(exchange, OperatorAction.Builder::setConfirmFenceLedgerEpoch);
    }

    public void waiveBank(Exchange exchange) {
        LedgerId id = getLedgerId(exchange);
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("provider", "reason"),
                request -> commitAction(
                        exchange,
                        id,
                        OperatorAction.newBuilder()
                                .setAttribution(request.getAttribution(exchange))
                                .setWaiveBank(BankWaiver.newBuilder()
                                        .setLedgerEpoch(id.epoch())
                                        .setProvider(request.getText("provider")))));
    }

    public void dismissSalvage(Exchange exchange) {
        LedgerId id = getLedgerId(exchange);
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("salvaged_count", "reason"),
                request -> commitAction(
                        exchange,
                        id,
                        OperatorAction.newBuilder()
                                .setAttribution(request.getAttribution(exchange))
                                .setDismissSalvage(SalvageDismissal.newBuilder()
                                        .setLedgerEpoch(id.epoch())
                                        .setReviewedCount(request.getLong("salvaged_count")))));
    }

    static Optional<LedgerView> findLedger(AdminReply reply, long epoch) {
        return reply.getLedgersList().stream()
                .filter(view -> view.getLedger().getNewEpoch() == epoch)
                .findFirst();
    }

    private void performAction(Exchange exchange, ObjLongConsumer<OperatorAction.Builder> ledgerEpochSetter) {
        LedgerId id = getLedgerId(exchange);
        OperatorRequest.readAttribution(exchange, attribution -> {
            OperatorAction.Builder action = OperatorAction.newBuilder().setAttribution(attribution);
            ledgerEpochSetter.accept(action, id.epoch());
            commitAction(exchange, id, action);
        });
    }

    private void commitAction(Exchange exchange, LedgerId id, OperatorAction.Builder action) {
        Future<AdminResult> change = client.performAction(exchange, id.shard(), action.build());
        exchange.continueAfter(
                // A sign-off can pause the outbox.
                action.hasSignOffLedgerEpoch() ? client.addCommitWait(change) : change,
                result -> replyLedger(exchange, new Ledger(id, result.getLedger())));
    }

    private LedgerId getLedgerId(Exchange exchange) {
        return LedgerId.parse(
                exchange.getPathParameter("id"), client.getTopology().getShardCount());
    }

    private void replyLedger(Exchange exchange, Ledger ledger) {
        exchange.continueAfter(
                indexIncidents(List.of(ledger)), _ -> exchange.reply(200, json -> writeLedger(json, ledger)));
    }

    /** Adds {@code ledgers} to the index. If one is new, the event may have other ledgers, so it adds all shards'. */
    private Future<Void> indexIncidents(List<Ledger> ledgers) {
        if (ledgers.stream().allMatch(ledger -> incidents.contains(ledger.id()))) {
            return Future.succeededFuture();
        }
        List<Future<AdminReply>> replies = IntStream.range(
                        0, client.getTopology().getShardCount())
                .mapToObj(shard -> client.sendToPrimary(
                                shard,
                                AdminClient.LIST_LEDGERS,
                                client.lacksPrimary(shard) ? INCIDENT_LOOKUP_TIMEOUT_MS : AdminClient.TIMEOUT_MS)
                        .andThen((reply, _) -> {
                            if (reply != null) {
                                reply.getLedgersList().forEach(view -> incidents.add(shard, view.getLedger()));
                            }
                        }))
                .toList();
        return Future.join(replies).transform(_ -> {
            ledgers.forEach(this::addToIndex);
            return Future.succeededFuture();
        });
    }

    private void addToIndex(Ledger ledger) {
        incidents.add(ledger.id().shard(), ledger.view().getLedger());
    }

    private void writeLedger(JsonGenerator json, Ledger ledger) throws IOException {
        LedgerWriter.write(json, ledger.id(), incidents.getIncidentId(ledger.id()), ledger.view());
    }

    /** A node returns all its ledgers at once. Their epochs serve as positions. */
    private static final class LedgerSource implements ShardListing.Source<Ledger> {
        @Override
        public String getName() {
            return "ledgers";
        }

        @Override
        public AdminRequest createRequest(ShardScan scan, int limit) {
            return AdminClient.LIST_LEDGERS;
        }

        @Override
        public List<Entry<Ledger>> getEntries(int shard, AdminReply reply) {
            return reply.getLedgersList().stream()
                    .map(view -> new Ledger(new LedgerId(shard, view.getLedger().getNewEpoch()), view))
                    .map(ledger -> new Entry<>(ledger.id().epoch(), ledger))
                    .sorted(Comparator.comparingLong(Entry::position))
                    .toList();
        }
    }
}
