package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.history.CommittedRecord;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Checks that the shards report each receipt that the bank omits or changes, and no other. */
public final class BankLogAudit {
    private static final long REPORT_TIMEOUT_MS = 600_000;
    private static final long CHECK_INTERVAL_MS = 1_000;

    private final SimulatedCluster cluster;
    private final FinalAudit audit;
    private final SimulatedBank bank;

    public BankLogAudit(SimulatedCluster cluster, FinalAudit audit) {
        this.cluster = cluster;
        this.audit = audit;
        bank = cluster.getBank();
    }

    /** Verifies that a bank which has kept its lag bound caused no finding of a missing receipt or a deleted return, except by an unreadable key or a sandbox. */
    public void verifyNoFalseAlarm() {
        for (int shard : cluster.getShards()) {
            for (String key : listMissingKeys(shard)) {
                verify(
                        bank.isKeyUnreadable(key) || bank.findReceipt(key) == null,
                        "false-missing-receipt",
                        "The bank has shown key=%s in time",
                        key);
            }
            for (String key : listKeysWithDeletedReturns(shard)) {
                verify(
                        bank.isReceiptInvalid(key),
                        "false-deleted-return",
                        "The bank still shows the return of key=%s",
                        key);
            }
        }
    }

    /** Makes the bank omit a new receipt of {@code shard} from its log, change another and delete a return, and verifies that each is reported. */
    public void verifyFaultsAreReported(int shard) {
        long deadlineMs = getNowMs() + REPORT_TIMEOUT_MS;
        String returnedKey = audit.payProbe(shard, deadlineMs);
        String changedKey = audit.payProbe(shard, deadlineMs);
        bank.addSendObserver((_, payout) -> bank.omitFromLog(payout.getIdempotencyKey()));
        String unloggedKey = audit.payProbe(shard, deadlineMs);
        waitUntil(
                () -> listMissingKeys(shard).contains(unloggedKey),
                deadlineMs,
                "unlogged-receipt-unreported",
                unloggedKey);
        // Otherwise the changed result could be the first that the shard reads.
        waitUntil(() -> hasResult(shard, changedKey), deadlineMs, "result-unread", changedKey);
        bank.changeEntries(
                changedKey,
                receipt ->
                        receipt.toBuilder().setDeclined(!receipt.getDeclined()).build());
        waitUntil(
                () -> streamRecords(shard)
                        .flatMap(record -> record.getOutcome().getConflictsList().stream())
                        .anyMatch(conflict -> conflict.getIdempotencyKey().equals(changedKey)),
                deadlineMs,
                "changed-entry-unreported",
                changedKey);
        if (!requireNonNull(bank.findReceipt(returnedKey)).getDeclined()) {
            verifyDeletedReturnIsReported(shard, returnedKey, deadlineMs);
        }
    }

    private boolean hasResult(int shard, String key) {
        return streamRecords(shard)
                .flatMap(record -> record.getOutcome().getReceiptsList().stream())
                .anyMatch(receipt -> receipt.getIdempotencyKey().equals(key)
                        && !receipt.getSubmitted()
                        && !receipt.hasChangeNotice());
    }

    private void verifyDeletedReturnIsReported(int shard, String key, long deadlineMs) {
        bank.returnPayout(key, "R06");
        waitUntil(
                () -> streamRecords(shard)
                        .anyMatch(record ->
                                record.getPayoutReturn().getIdempotencyKey().equals(key)),
                deadlineMs,
                "return-unread",
                key);
        bank.deleteReturn(key);
        waitUntil(() -> listKeysWithDeletedReturns(shard).contains(key), deadlineMs, "deleted-return-unreported", key);
    }

    private List<String> listKeysWithDeletedReturns(int shard) {
        return streamRecords(shard)
                .flatMap(record -> record.getOutcome().getConflictsList().stream())
                .filter(conflict -> conflict.getInvalidResult().equals(ReceiptConflicts.DELETED_RESULT))
                .map(ConflictingReceipt::getIdempotencyKey)
                .toList();
    }

    private void waitUntil(BooleanSupplier isReported, long deadlineMs, String rule, String key) {
        while (!isReported.getAsBoolean()) {
            verify(getNowMs() < deadlineMs, rule, "key=%s, after %s ms", key, REPORT_TIMEOUT_MS);
            cluster.runFor(CHECK_INTERVAL_MS);
        }
    }

    private List<String> listMissingKeys(int shard) {
        return streamRecords(shard)
                .map(LogRecord::getUnexplainedReceipt)
                .filter(finding -> finding.getKind() == UnexplainedReceipt.Kind.MISSING)
                .map(finding -> finding.getReceipt().getIdempotencyKey())
                .toList();
    }

    private Stream<LogRecord> streamRecords(int shard) {
        return cluster.getMonitor().getHistory(shard).getRecords().stream().map(CommittedRecord::content);
    }

    private long getNowMs() {
        return cluster.getWorld().scheduler().getNowMs();
    }
}
