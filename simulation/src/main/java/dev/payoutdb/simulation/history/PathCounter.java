package dev.payoutdb.simulation.history;

import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Trace;
import java.util.Locale;

/** Counts the rare protocol paths that a run reaches, as they show in messages and in committed records. */
final class PathCounter {
    private PathCounter() {}

    static void countPacket(Trace trace, Packet packet) {
        Envelope envelope = packet.envelope();
        switch (packet.getKind()) {
            case WITNESS_APPEND_REPLY -> {
                WitnessAppendReply.Result result =
                        envelope.getWitnessAppendReply().getResult();
                if (result != WitnessAppendReply.Result.ACCEPTED) {
                    countValue(trace, "witness.append", result);
                }
            }
            case FETCH_REPLY -> {
                FetchReply.Result result = envelope.getFetchReply().getResult();
                if (result != FetchReply.Result.CHUNKS) {
                    countValue(trace, "fetch", result);
                }
            }
            case SNAPSHOT_PAGE -> {
                SnapshotPage page = envelope.getSnapshotPage();
                if (page.getKeysCount() == 0) {
                    trace.countPath(page.getExpired() ? "snapshot.expired" : "snapshot.empty");
                } else {
                    boolean hasHeader =
                            ShardState.isHeaderKey(page.getKeysList().getLast().toByteArray());
                    trace.countPath(hasHeader ? "snapshot.last-page" : "snapshot.page");
                }
            }
            case CHUNK_PAGE ->
                trace.countPath(envelope.getChunkPage().getRefused() ? "chunk-read.refused" : "chunk-read.page");
            case BATCH_REPORT ->
                envelope.getBatchReport()
                        .getStatusesList()
                        .forEach(status -> countValue(trace, "gateway.report", status.getState()));
            case RELAY ->
                countValue(
                        trace, "relay", Relays.parseContent(envelope.getRelay()).getMessageCase());
            case WRITE_REQUEST -> {
                if (envelope.getWriteRequest().getWritesList().stream().anyMatch(PayoutWrite::hasDelegatedClaim)) {
                    trace.countPath("write.delegated-claim");
                }
            }
            case WRITE_REPLY ->
                countValue(trace, "write-reply", envelope.getWriteReply().getStatus());
            case RECEIPT_READ ->
                countValue(trace, "receipt-read", envelope.getReceiptRead().getSourceCase());
            default -> {}
        }
    }

    static void countRecord(Trace trace, CommittedRecord record) {
        LogRecord content = record.content();
        switch (content.getKindCase()) {
            case EPOCH_START -> {
                EpochStart start = content.getEpochStart();
                trace.recordEvent(
                        "promotion." + formatValue(start.getCause()), record.getEpoch(), record.position(), start);
                if (start.getReplayPosition() < record.position() - 1) {
                    trace.countPath("promotion.with-gap");
                }
            }
            case PAYOUT ->
                trace.countPath(content.getPayout().getReplaces().isEmpty() ? "payout" : "payout.replacement");
            case OUTCOME -> countValue(trace, "outcome", content.getOutcome().getDisposition());
            case RECOVERED_BODY ->
                trace.countPath("recovered-body."
                        + content.getRecoveredBody().getSource().split("-", 2)[0]);
            case LEDGER_UPDATE -> {
                LedgerUpdate update = content.getLedgerUpdate();
                countValue(trace, "ledger", update.hasStep() ? update.getStep() : update.getUpdateCase());
                if (!update.getContradiction().getWithheldAccountId().isEmpty()) {
                    trace.countPath("ledger.account-withheld");
                }
                if (update.getContradiction().getNeedsKeys()) {
                    trace.countPath("ledger.keys-needed");
                }
                if (update.hasStep() && update.getLedgerEpoch() < record.getEpoch()) {
                    trace.countPath("ledger.completed-by-later-epoch");
                }
            }
            case OPERATOR_ACTION ->
                countValue(trace, "operator", content.getOperatorAction().getActionCase());
            default -> {}
        }
    }

    private static void countValue(Trace trace, String prefix, Enum<?> value) {
        trace.countPath(prefix + "." + formatValue(value));
    }

    private static String formatValue(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
