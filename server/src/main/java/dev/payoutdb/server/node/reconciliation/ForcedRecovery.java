package dev.payoutdb.server.node.reconciliation;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The extra steps after a forced failover or a restore, whose unknown range may hold any payout, send or claim. It reads the
 * provider's log at once, to show the operator what it can, and again once the operator has confirmed that nothing
 * more can arrive and the bank's {@link ReceiptLag} has passed. Then it rebuilds the key claims from every shard.
 */
final class ForcedRecovery {
    private static final long CHECK_INTERVAL_MS = 250;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final ReceiptLogScans scans;

    /** When this primary first saw each ledger's fence confirmation, by the ledger's epoch. */
    private final Map<Long, Long> confirmedAtMs = new TreeMap<>();

    /** The last page of each provider's last scan, which tells its lag bound. */
    private final Map<String, ReceiptPage> lastPages = new TreeMap<>();

    private boolean running;
    private boolean previewed;

    ForcedRecovery(
            ShardContext context, Scope scope, CommitLog commitLog, PayoutAppender appender, ReceiptLogScans scans) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.scans = scans;
    }

    void start() {
        if (!getForcedLedgers().isEmpty()) {
            scope.repeat(CHECK_INTERVAL_MS, this::runNextStep);
            scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
        }
    }

    private List<Ledger> getForcedLedgers() {
        return context.getState().getLedgers().getOpen().stream()
                .filter(Ledger::isForced)
                .toList();
    }

    private void runNextStep() {
        List<Ledger> ledgers = getForcedLedgers();
        long nowMs = context.getMonotonicMs();
        List<Ledger> confirmed = listConfirmedUnread();
        confirmed.forEach(ledger -> confirmedAtMs.putIfAbsent(ledger.getEpoch(), nowMs));
        if (running
                || ledgers.isEmpty()
                || !context.getState()
                        .getConfiguration()
                        .isPolledAfter(context.getState().getLedgers().getForcedEpoch())
                || !context.getState().getLedgers().areAllReconciled()) {
            return;
        }
        List<String> banks = listBanks(ledgers);
        List<Ledger> unread = selectPastLag(confirmed, banks, nowMs);
        List<Ledger> unclaimed = ledgers.stream()
                .filter(ledger -> ledger.areReceiptsRead() && !ledger.areClaimsRebuilt())
                .toList();
        if (!unread.isEmpty() || (!previewed && !ledgers.stream().allMatch(Ledger::areReceiptsRead))) {
            running = true;
            // A scan that began too early only previews, and must not delay the one that counts by a whole pass.
            BooleanSupplier isObsolete =
                    () -> selectPastLag(unread, banks, nowMs).isEmpty()
                            && !selectPastLag(listConfirmedUnread(), banks, context.getMonotonicMs())
                                    .isEmpty();
            scanBanks(banks, isObsolete, isComplete -> {
                previewed |= isComplete;
                finishStep(
                        isComplete && banks.containsAll(listBanks(ledgers))
                                ? selectPastLag(unread, banks, nowMs)
                                : List.of(),
                        Step.RECEIPTS_READ);
            });
        } else if (!unclaimed.isEmpty()) {
            running = true;
            new ClaimRebuild(context, scope, commitLog, appender, () -> finishStep(unclaimed, Step.CLAIMS_REBUILT))
                    .start();
        }
    }

    private List<Ledger> listConfirmedUnread() {
        return getForcedLedgers().stream()
                .filter(ledger -> ledger.isFenceConfirmed() && !ledger.areReceiptsRead())
                .toList();
    }

    /** Selects the ledgers for which a scan from {@code startedAtMs} shows every request that preceded their confirmation. */
    private List<Ledger> selectPastLag(List<Ledger> confirmed, List<String> banks, long startedAtMs) {
        long boundMs = banks.stream()
                .filter(lastPages::containsKey)
                .mapToLong(bank -> ReceiptLag.getBoundMs(context, requireNonNull(lastPages.get(bank))))
                .max()
                .orElse(0);
        return confirmed.stream()
                .filter(ledger -> startedAtMs >= getConfirmedAtMs(ledger) + boundMs)
                .toList();
    }

    private long getConfirmedAtMs(Ledger confirmed) {
        return confirmedAtMs.getOrDefault(confirmed.getEpoch(), context.getMonotonicMs());
    }

    private void reportConditions(Conditions.Sink sink) {
        listConfirmedUnread().stream()
                .mapToLong(this::getConfirmedAtMs)
                .max()
                .ifPresent(sinceMs -> lastPages.forEach(
                        (provider, page) -> ReceiptLag.reportWait(sink, context, provider, page, sinceMs)));
    }

    /** The unknown range may have changed the provider, so the one in effect is not enough. */
    private List<String> listBanks(List<Ledger> ledgers) {
        return context.getState()
                .getConfiguration()
                .listBanksSince(ledgers.getFirst().getEndPosition());
    }

    private void finishStep(List<Ledger> ledgers, Step step) {
        ledgers.forEach(ledger -> commitLog.append(Reconciler.createStep(ledger, step, LedgerUpdate.newBuilder())));
        commitLog.awaitAllApplied(() -> {
            running = false;
            // A failed scan is retried only by the timer.
            if (!ledgers.isEmpty()) {
                runNextStep();
            }
        });
    }

    /** Scans the log of each of {@code banks} in turn, and stops at the first that does not answer. */
    private void scanBanks(List<String> banks, BooleanSupplier isObsolete, Consumer<Boolean> onFinished) {
        Consumer<Optional<ReceiptPage>> onScanned = lastPage -> {
            lastPage.ifPresent(page -> lastPages.put(banks.getFirst(), page));
            if (lastPage.isPresent() && banks.size() > 1) {
                scanBanks(banks.subList(1, banks.size()), isObsolete, onFinished);
            } else {
                onFinished.accept(lastPage.isPresent());
            }
        };
        if (getForcedLedgers().stream().allMatch(ledger -> ledger.getStart().hasRestore())) {
            scans.scanNewReceipts(banks.getFirst(), false, onScanned);
        } else {
            scans.scanAllReceipts(
                    banks.getFirst(),
                    page -> {
                        lastPages.put(banks.getFirst(), page);
                        return isObsolete.getAsBoolean();
                    },
                    onScanned);
        }
    }
}
