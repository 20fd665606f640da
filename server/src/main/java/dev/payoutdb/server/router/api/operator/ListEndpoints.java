package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.ListingPlan;
import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.Query;
import dev.payoutdb.server.router.api.operator.ShardListing.Entry;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The operators' lists of payouts, ledger entries and recorded actions. */
public final class ListEndpoints {
    private static final List<PayoutState> STATES = List.of(
            PayoutState.PENDING,
            PayoutState.UNCERTAIN,
            PayoutState.SUBMITTED,
            PayoutState.PAID,
            PayoutState.DECLINED,
            PayoutState.CANCELLED);

    private final AdminClient client;
    private final PayoutSerializer payoutWriter;

    public ListEndpoints(AdminClient client) {
        this.client = client;
        this.payoutWriter = new PayoutSerializer(client.getTopology().getShardMap());
    }

    public void listPayouts(Exchange exchange) {
        ShardListing.createForQuery(exchange, client, createPayoutSource(exchange, 0))
                .reply(payoutWriter::write);
    }

    public void listPayRunPayouts(Exchange exchange) throws InvalidPayoutException {
        PayoutListing filter = parseFilter(exchange)
                .setPayRunId(new PayRunCalls(client, exchange).getPayRunId())
                .build();
        ShardListing.createForQuery(exchange, client, new PayoutSource(filter)).reply(payoutWriter::write);
    }

    public void listLedgerEntries(Exchange exchange) {
        LedgerId id = LedgerId.parse(
                exchange.getPathParameter("id"), client.getTopology().getShardCount());
        PayoutSource source = createPayoutSource(exchange, id.epoch());
        new ShardListing<>(exchange, client, source, id.shard(), id.shard() + 1).reply(payoutWriter::write);
    }

    public void listOperatorActions(Exchange exchange) {
        int newestCount = (int) exchange.getQuery()
                .getLong("newest_per_shard", 1, ShardScan.NODE_PAGE_SIZE)
                .orElse(0);
        ShardListing.createForQuery(exchange, client, new ActionSource(newestCount))
                .reply(ListEndpoints::writeAction);
    }

    private static PayoutSource createPayoutSource(Exchange exchange, long ledgerEpoch) {
        return new PayoutSource(
                parseFilter(exchange).setLedgerEpoch(ledgerEpoch).build());
    }

    static PayoutListing.Builder parseFilter(Exchange exchange) {
        Query query = exchange.getQuery();
        PayoutListing.Builder filter =
                PayoutListing.newBuilder().setEmployer(exchange.getScope().employer());
        query.getEnum("state", STATES).ifPresent(filter::setState);
        query.getEnum("status", LedgerWriter.STATUSES).ifPresent(filter::setGapStatus);
        String payRunId = query.getString("pay_run_id");
        if (payRunId != null) {
            try {
                filter.setPayRunId(exchange.getScope().readPayRunId(payRunId));
            } catch (InvalidPayoutException e) {
                throw Problem.from(e);
            }
        }
        query.getTimeMs("created_since").ifPresent(filter::setCreatedSinceMs);
        query.getTimeMs("created_before").ifPresent(filter::setCreatedBeforeMs);
        if (filter.hasCreatedSinceMs() && filter.getCreatedSinceMs() > ListingPlan.getCreatedBeforeMs(filter.build())) {
            throw Problem.createInvalidField("created_since", "must not be later than created_before");
        }
        return filter.setOwed(query.getBoolean("owed"))
                .setConflict(query.getBoolean("conflict"))
                .setOverdue(query.getBoolean("overdue"))
                .setRejected(query.getBoolean("rejected"));
    }

    private static void writeAction(JsonGenerator json, ShardAction shardAction) throws IOException {
        OperatorAction action = shardAction.stored().getAction();
        int shard = shardAction.shard();
        json.writeStartObject();
        json.writeNumberField("shard", shard);
        json.writeNumberField("position", shardAction.stored().getPosition());
        JsonValues.writeTime(json, "recorded_at", shardAction.stored().getTimestampMs());
        JsonValues.writeAttributionFields(json, action.getAttribution());
        switch (action.getActionCase()) {
            case RESOLVE -> {
                writePayoutAction(json, "resolve", action.getResolve().getIdempotencyKey());
                json.writeStringField(
                        "state", JsonValues.getLabel(action.getResolve().getState()));
                json.writeStringField("bank_confirmation", action.getResolve().getBankConfirmation());
            }
            case SETTLE_CONFLICT -> {
                ConflictSettlement settlement = action.getSettleConflict();
                writePayoutAction(json, "settle_conflict", settlement.getIdempotencyKey());
                json.writeStringField("bank_confirmation", settlement.getBankConfirmation());
                json.writeBooleanField("receipts_reversed", settlement.getReceiptsReversed());
            }
            case CANCEL_IDEMPOTENCY_KEY -> writePayoutAction(json, "cancel", action.getCancelIdempotencyKey());
            case WRITE_OFF_IDEMPOTENCY_KEY -> writePayoutAction(json, "write_off", action.getWriteOffIdempotencyKey());
            case REISSUE_IDEMPOTENCY_KEY -> writePayoutAction(json, "reissue", action.getReissueIdempotencyKey());
            case CANCEL_PAY_RUN_ID -> {
                json.writeStringField("action", "cancel_pay_run");
                json.writeStringField("pay_run_id", action.getCancelPayRunId());
            }
            case SET_OUTBOX_PAUSED ->
                json.writeStringField("action", action.getSetOutboxPaused() ? "pause_outbox" : "resume_outbox");
            case SIGN_OFF_LEDGER_EPOCH ->
                writeLedgerAction(json, "sign_off", new LedgerId(shard, action.getSignOffLedgerEpoch()));
            case SETTLE_CONTRADICTIONS_LEDGER_EPOCH -> {
                writeLedgerAction(
                        json,
                        "settle_contradictions",
                        new LedgerId(shard, action.getSettleContradictionsLedgerEpoch()));
                if (action.hasWithholdKeys()) {
                    JsonValues.writeStrings(
                            json, "withhold_keys", action.getWithholdKeys().getIdempotencyKeysList());
                }
                if (action.getReleaseAccountIdsCount() > 0) {
                    JsonValues.writeStrings(json, "release_accounts", action.getReleaseAccountIdsList());
                }
            }
            case CONFIRM_FENCE_LEDGER_EPOCH ->
                writeLedgerAction(json, "confirm_fence", new LedgerId(shard, action.getConfirmFenceLedgerEpoch()));
            case ACCEPT_RECEIPTS_THROUGH_SEQUENCE -> json.writeStringField("action", "accept_receipts");
            case DECLARE_OTHER_SYSTEMS -> {
                json.writeStringField("action", "declare_other_systems");
                JsonValues.writeStrings(
                        json, "key_prefixes", action.getDeclareOtherSystems().getKeyPrefixesList());
            }
            case DISMISS_SALVAGE ->
                writeLedgerAction(
                        json,
                        "dismiss_salvage",
                        new LedgerId(shard, action.getDismissSalvage().getLedgerEpoch()));
            case WAIVE_BANK -> {
                writeLedgerAction(
                        json,
                        "waive_bank",
                        new LedgerId(shard, action.getWaiveBank().getLedgerEpoch()));
                json.writeStringField("provider", action.getWaiveBank().getProvider());
            }
            case UPDATE_EMPLOYER -> {
                json.writeStringField("action", "update_employer");
                json.writeStringField("employer", action.getUpdateEmployer());
            }
            case SET_PRIMARY_PINNED ->
                json.writeStringField("action", action.getSetPrimaryPinned() ? "pin_primary" : "unpin_primary");
            case CONFIRM_CONFIGURATION -> {
                json.writeStringField("action", "confirm_configuration");
                json.writeStringField("field", action.getConfirmConfiguration().getField());
                json.writeStringField("value", action.getConfirmConfiguration().getValue());
            }
            case ACTION_NOT_SET ->
                throw new IllegalStateException("Unknown operator action on shard=%d at position=%d"
                        .formatted(shard, shardAction.stored().getPosition()));
        }
        json.writeEndObject();
    }

    private static void writePayoutAction(JsonGenerator json, String name, String idempotencyKey) throws IOException {
        json.writeStringField("action", name);
        json.writeStringField("idempotency_key", idempotencyKey);
    }

    private static void writeLedgerAction(JsonGenerator json, String name, LedgerId id) throws IOException {
        json.writeStringField("action", name);
        json.writeStringField("ledger_id", id.toString());
    }

    record PayoutSource(PayoutListing filter) implements ShardListing.Source<StoredPayout> {
        @Override
        public String getName() {
            return "payouts %d %d %d"
                            .formatted(filter.getLedgerEpoch(), filter.getStateValue(), filter.getGapStatusValue())
                    + (filter.getSalvaged() ? " salvaged" : "")
                    + (filter.getOwed() ? " owed" : "")
                    + (filter.getConflict() ? " conflict" : "")
                    + (filter.getOverdue() ? " overdue" : "")
                    + (filter.getRejected() ? " rejected" : "")
                    + (filter.hasCreatedSinceMs() ? " since " + filter.getCreatedSinceMs() : "")
                    + (filter.hasCreatedBeforeMs() ? " before " + filter.getCreatedBeforeMs() : "")
                    + (filter.getPayRunId().isEmpty() ? "" : " of " + filter.getPayRunId())
                    + new EmployerScope(filter.getEmployer()).getCursorSuffix();
        }

        @Override
        public AdminRequest createRequest(ShardScan scan, int limit) {
            return scan.createPayoutRequest(filter, limit);
        }

        @Override
        public List<Entry<StoredPayout>> getEntries(int shard, AdminReply reply) {
            return IntStream.range(0, reply.getPayoutsCount())
                    .mapToObj(index -> new Entry<>(reply.getPayoutPositions(index), reply.getPayouts(index)))
                    .toList();
        }
    }

    private record ShardAction(int shard, StoredOperatorAction stored) {}

    private record ActionSource(int newestCount) implements ShardListing.Source<ShardAction> {
        @Override
        public String getName() {
            return "actions " + newestCount;
        }

        @Override
        public AdminRequest createRequest(ShardScan scan, int limit) {
            return AdminRequest.newBuilder()
                    .setListActions(ActionListing.newBuilder()
                            .setNewestCount(newestCount)
                            .setAfterPosition(scan.afterPosition())
                            .setLimit(limit))
                    .build();
        }

        @Override
        public List<Entry<ShardAction>> getEntries(int shard, AdminReply reply) {
            return reply.getActionsList().stream()
                    .map(action -> new Entry<>(action.getPosition(), new ShardAction(shard, action)))
                    .toList();
        }
    }
}
