package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EmployerReceipts;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.version.VersionGate;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/**
 * Claims the unsent payouts of release 0.7.0 again, which adds them to the {@link PaymentIndex}. Another shard may still run that
 * release, so a pass before the finalization is repeated after it. A shard without such payouts reads one page.
 */
final class PaymentIndexBackfill {
    private static final long RETRY_DELAY_MS = 1_000;
    private static final long PAGE_PAUSE_MS = 10;

    private final Homes homes;
    private final Scope scope;
    private final ShardState state;
    private boolean isFinalPass;

    PaymentIndexBackfill(Homes homes, Scope scope) {
        this.homes = homes;
        this.scope = scope;
        state = homes.context.getState();
    }

    void start() {
        if (state.getLedgers().getAll().stream().anyMatch(PaymentIndexBackfill::isUnindexed)) {
            isFinalPass = isFinalized();
            claimPage(0);
        }
    }

    private static boolean isUnindexed(Ledger ledger) {
        return !VersionGate.PAYMENT_INDEX.isOpen(ledger.getStart().getRulesVersion());
    }

    private boolean isFinalized() {
        return VersionGate.PAYMENT_INDEX.isOpen(state.getHeader().getRulesVersion());
    }

    private void claimPage(long afterPosition) {
        Runnable retry = () -> scope.schedule(RETRY_DELAY_MS, () -> claimPage(afterPosition));
        // Reading a damaged row would stop this primary before it has switched over.
        if (!state.permits(ShardOperation.TRUST_ROWS)
                || !state.getLedgers().areAllSignedOff()
                || homes.context.stateMachine().findDamage().isPresent()) {
            retry.run();
            return;
        }
        List<IndexEntry> entries = state.scanPendingOrHeld(afterPosition, WageClaims.PAGE_ROW_COUNT);
        List<String> keys = Lists.transform(entries, IndexEntry::idempotencyKey);
        ReadAhead.runWithPayouts(homes.context.environment().loop(), state, keys, scope.guard(() -> {
            if (keys.isEmpty() || !isOfUnindexedEpoch(keys.getFirst())) {
                repeatAfterFinalization();
                return;
            }
            List<WageClaim> payments = keys.stream()
                    .filter(key -> !EmployerReceipts.lacksPrefix(key))
                    .map(key -> state.getPayoutView(key).getBody())
                    .filter(body -> !body.isEmpty())
                    .map(body -> WageClaims.create(Protos.parse(PayoutRequest.parser(), body), ""))
                    .toList();
            Runnable next = () -> scope.schedule(
                    PAGE_PAUSE_MS, () -> claimPage(entries.getLast().position()));
            if (payments.isEmpty()) {
                next.run();
            } else {
                homes.shards.claimStoppedPayments(payments, _ -> next.run(), _ -> retry.run());
            }
        }));
    }

    private boolean isOfUnindexedEpoch(String key) {
        Ledger ledger = state.getLedgers().find(state.getPayoutView(key).getCommitEpoch());
        return ledger == null || isUnindexed(ledger);
    }

    private void repeatAfterFinalization() {
        if (isFinalPass) {
            return;
        }
        if (isFinalized()) {
            start();
        } else {
            scope.schedule(RETRY_DELAY_MS, this::repeatAfterFinalization);
        }
    }
}
