package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayoutState;
import org.jspecify.annotations.Nullable;

/**
 * What operators and clients have decided about a payout.
 *
 * @param wasTooLate whether a cancellation of its pay run may have reported the wage as too late. A corrected file omits such a
 *     wage, so that cancellation never ends its debt.
 */
public record Decisions(
        @Nullable Resolution resolution, Cancellation cancellation, WriteOff writeOff, boolean wasTooLate) {
    public static final Decisions NONE = new Decisions(null, Cancellation.None.INSTANCE, WriteOff.None.INSTANCE, false);

    /** An operator's record of what the bank confirmed. {@code state} is paid, declined or cancelled. */
    public record Resolution(PayoutState state, Attribution operator, String bankConfirmation) {}

    public sealed interface Cancellation {
        enum None implements Cancellation {
            INSTANCE
        }

        /** The payout is never sent from now on, but is not yet proven unpaid. */
        record Deferred(Attribution requester) implements Cancellation {}

        record ByKey(Attribution requester) implements Cancellation {}

        /** The cancellation of its pay run, or the write-off of its chain, has stopped the payout. */
        record Indirect(Attribution requester) implements Cancellation {}
    }

    public sealed interface WriteOff {
        enum None implements WriteOff {
            INSTANCE
        }

        /** The wage is paid in another way, or is not owed. */
        record ByOperator(Attribution operator) implements WriteOff {}

        /** The cancellation of its pay run has ended the debt of a resolved payout. Nothing else has paid the wage. */
        record WithPayRun(Attribution requester) implements WriteOff {}
    }

    public boolean isResolvedAs(PayoutState state) {
        return resolution != null && resolution.state() == state;
    }

    /** Returns whether a cancellation or a write-off says that the wage is no longer owed. */
    boolean endsDebt() {
        return !(writeOff instanceof WriteOff.None)
                || switch (cancellation) {
                    case Cancellation.None _, Cancellation.Deferred _ -> false;
                    case Cancellation.ByKey _, Cancellation.Indirect _ -> !wasTooLate;
                };
    }

    /** Returns whether a cancellation of the pay run has ended the debt, or one that a restore has lost could. */
    boolean isClosableByPayRun() {
        return switch (cancellation) {
            case Cancellation.Indirect _ -> true;
            case Cancellation.ByKey _ -> false;
            case Cancellation.None _, Cancellation.Deferred _ -> resolution != null;
        };
    }

    /**
     * Returns the decisions that also concern a new replacement. With {@code mayRepeatLostRequest}, it may repeat one for which the
     * lost cancellation of its pay run was too late.
     */
    public Decisions selectInherited(boolean mayRepeatLostRequest) {
        return new Decisions(
                null,
                Cancellation.None.INSTANCE,
                writeOff instanceof WriteOff.ByOperator ? writeOff : WriteOff.None.INSTANCE,
                wasTooLate && mayRepeatLostRequest);
    }

    Decisions withResolution(@Nullable Resolution newResolution) {
        return new Decisions(newResolution, cancellation, writeOff, wasTooLate);
    }

    /** A cancellation by key ends the debt, whatever its pay run has reported. */
    Decisions withCancellation(Cancellation newCancellation) {
        return new Decisions(
                resolution, newCancellation, writeOff, wasTooLate && !(newCancellation instanceof Cancellation.ByKey));
    }

    Decisions withWriteOff(WriteOff newWriteOff) {
        return new Decisions(resolution, cancellation, newWriteOff, wasTooLate);
    }

    Decisions markTooLate() {
        return new Decisions(
                resolution,
                cancellation,
                writeOff instanceof WriteOff.WithPayRun ? WriteOff.None.INSTANCE : writeOff,
                true);
    }
}
