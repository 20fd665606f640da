package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** Decides which operations a shard's applied state permits. It depends on that state alone, so transitions may use it. */
final class ShardAdmission {
    private static final Set<Blocker> UNRECONCILED_ROWS = EnumSet.of(Blocker.RECONCILIATION_PENDING);
    private static final Set<Blocker> KNOWN_DATA_LOSS =
            EnumSet.of(Blocker.RESTORE_EPOCH_PENDING, Blocker.CLAIM_REBUILD_PENDING);
    private static final Set<Blocker> POSSIBLE_DATA_LOSS =
            EnumSet.of(Blocker.RESTORE_EPOCH_PENDING, Blocker.CLAIM_REBUILD_PENDING, Blocker.RESTORE_CHECK_PENDING);
    private static final Set<Blocker> ALL_BLOCKERS = EnumSet.allOf(Blocker.class);

    /** A new shard has sent nothing, so its first read only {@linkplain ShardState#defersCancellations defers} a cancellation. */
    private static final Set<Blocker> UNKNOWN_OWN_SENDS = EnumSet.complementOf(EnumSet.of(Blocker.FIRST_READ_PENDING));

    private ShardAdmission() {}

    static Optional<Blocker> findBlocker(ShardState state, ShardOperation operation) {
        if (state.isReloading()
                || ((state.repairing || state.getHeader().hasPartlyApplied()) && needsIntactStore(operation))) {
            return Optional.of(Blocker.STATE_UNAVAILABLE);
        }
        LedgerTable ledgers = state.getLedgers();
        return switch (operation) {
            case READ_ROWS ->
                state.getHeader().getFirstBodilessPosition() != 0
                        ? Optional.of(Blocker.RECONCILIATION_PENDING)
                        : findLedgerBlocker(ledgers, UNRECONCILED_ROWS);
            case TRUST_ROWS -> findLedgerBlocker(ledgers, KNOWN_DATA_LOSS);
            case PROVE_ABSENCE -> findLedgerBlocker(ledgers, POSSIBLE_DATA_LOSS);
            case WRITE_NEW_KEY ->
                findLedgerBlocker(ledgers, ledgers.awaitsRestoreCheck() ? POSSIBLE_DATA_LOSS : KNOWN_DATA_LOSS);
            case CANCEL -> findLedgerBlocker(ledgers, UNKNOWN_OWN_SENDS);
            case PROVE_UNSENT -> findLedgerBlocker(ledgers, ALL_BLOCKERS);
            case SEND -> findSendBlocker(state);
        };
    }

    /** Damage and a partly applied chunk are local to one node, so they must not affect the operations that transitions ask about. */
    private static boolean needsIntactStore(ShardOperation operation) {
        return switch (operation) {
            case READ_ROWS, TRUST_ROWS, WRITE_NEW_KEY -> true;
            case PROVE_ABSENCE, CANCEL, PROVE_UNSENT, SEND -> false;
        };
    }

    private static Optional<Blocker> findSendBlocker(ShardState state) {
        if (!state.getLedgers().areAllSignedOff()) {
            return Optional.of(
                    findLedgerBlocker(state.getLedgers(), ALL_BLOCKERS).orElse(Blocker.SIGN_OFF_PENDING));
        }
        return state.getHeader().getOutboxPaused() ? Optional.of(Blocker.OUTBOX_PAUSED) : Optional.empty();
    }

    private static Optional<Blocker> findLedgerBlocker(LedgerTable ledgers, Set<Blocker> relevantBlockers) {
        if (ledgers.areAllSignedOff()) {
            return Optional.empty();
        }
        for (Ledger ledger : ledgers.getOpen()) {
            for (Blocker blocker : ledger.getSignOffBlockers()) {
                if (relevantBlockers.contains(blocker)) {
                    return Optional.of(blocker);
                }
            }
        }
        return Optional.empty();
    }
}
