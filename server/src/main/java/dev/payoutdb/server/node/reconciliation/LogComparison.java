package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptComparison;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/** Compares the provider's whole receipt log with the shard after a failover or the upgrade, and attaches the result to the ledgers. */
final class LogComparison {
    /** Leaves the first seconds after a promotion to the backlog, and lets the shards of one incident scan together. */
    private static final long CHECK_INTERVAL_MS = 5_000;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;

    LogComparison(
            ShardContext context, Scope scope, CommitLog commitLog, ReceiptReader reader, ReceiptVerifier verifier) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.reader = reader;
        this.verifier = verifier;
    }

    void start() {
        scope.schedule(CHECK_INTERVAL_MS, this::compareIfNeeded);
    }

    private static boolean needsComparison(Ledger ledger) {
        return switch (ledger.getStart().getCause()) {
            case NEW_CLUSTER, RESTART, SWITCHOVER -> !ledger.isCompared() && !ledger.isEmpty();
            default -> !ledger.isCompared();
        };
    }

    private void compareIfNeeded() {
        LedgerTable book = context.getState().getLedgers();
        List<Ledger> ledgers = book.getAll().stream()
                .filter(ledger -> needsComparison(ledger) || (!ledger.isCompared() && book.followsEarlierRules(ledger)))
                .toList();
        boolean concernsLedger = ledgers.stream().anyMatch(LogComparison::needsComparison);
        if (ledgers.isEmpty()) {
            return;
        }
        if (!book.areAllReconciled()
                || book.findOpenForced().isPresent()
                || book.getOpen().stream().anyMatch(Ledger::hasOpenAssumption)) {
            start();
            return;
        }
        ReceiptComparison.Builder result = ReceiptComparison.newBuilder();
        String provider = context.getState().getConfiguration().getProvider();
        List<Receipt> keylessReturns = new ArrayList<>();
        reader.scanProvider(
                provider,
                ReceiptRead.newBuilder()
                        .setScan(ReceiptScan.getDefaultInstance())
                        .setIncludeBodies(true)
                        .build(),
                receipts -> {
                    result.setReceiptCount(result.getReceiptCount() + receipts.size());
                    // The committed cursor may be past one that the rules before version 4 took for an invalid entry.
                    receipts.stream().filter(PayoutReturns::isKeyless).forEach(keylessReturns::add);
                    if (concernsLedger) {
                        result.setMismatchCount(
                                result.getMismatchCount() + verifier.verify(receipts, ReceiptVerifier.PROVIDER_SOURCE));
                    } else {
                        verifier.verifyLogPage(receipts);
                    }
                },
                (page, continueScan) -> {
                    if (!ReturnedPayoutSearch.isDue(keylessReturns, page)) {
                        continueScan.run();
                        return;
                    }
                    List<Receipt> returns = List.copyOf(keylessReturns);
                    keylessReturns.clear();
                    new ReturnedPayoutSearch(context, scope, reader, provider, returns).start(found -> {
                        if (found.isEmpty()) {
                            start();
                            return;
                        }
                        verifier.verifyNotice(found.orElseThrow());
                        continueScan.run();
                    });
                },
                isComplete -> {
                    if (!isComplete) {
                        start();
                        return;
                    }
                    result.setCompletedAtMs(context.getWallClockMs());
                    ledgers.forEach(ledger -> commitLog.append(LogRecord.newBuilder()
                            .setLedgerUpdate(LedgerUpdate.newBuilder()
                                    .setLedgerEpoch(ledger.getEpoch())
                                    .setComparison(result))));
                });
    }
}
