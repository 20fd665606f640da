package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Payout;
import org.jspecify.annotations.Nullable;

/**
 * What one reply showed of one payout or one account. Times are on the history's clock.
 *
 * @param subject the payout's index, or the account's number
 * @param version the payout's {@code version} or the account's {@code payout_count}; {@link #ABSENT} for a 404
 * @param state the payout's state, or empty
 */
public record Observation(
        Exchange exchange, Kind kind, int subject, long version, String state, boolean hasDestination) {
    public static final long ABSENT = -1;
    public static final long NO_SESSION = -1;
    public static final long NO_BUDGET = -1;

    public enum Kind {
        /** An acknowledgement. It raises what later reads must show, and is itself checked as a session's reply. */
        WRITE,
        PAYOUT,
        ACCOUNT,
        /** A list of an account's payouts that ended on its first page, so that its length is the payout count. */
        COMPLETE_LIST
    }

    /**
     * One request and its reply.
     *
     * @param session the session, which has one request in flight at a time, or {@link #NO_SESSION}
     * @param budgetMs the effective staleness budget, or {@link #NO_BUDGET} if only the session token binds
     */
    public record Exchange(long session, long sentMicros, long receivedMicros, long budgetMs, String servedBy) {}

    /** The payout or the account that an observation shows. */
    record Subject(boolean account, int number) {
        static Subject fromObservation(Observation observation) {
            return new Subject(observation.showsAccount(), observation.subject());
        }
    }

    public static Observation fromPayout(Exchange exchange, Kind kind, int index, @Nullable Payout payout) {
        return payout == null
                ? new Observation(exchange, kind, index, ABSENT, "", false)
                : new Observation(
                        exchange,
                        kind,
                        index,
                        payout.version(),
                        payout.getBankState().intern(),
                        payout.destination() != null);
    }

    public static Observation fromAccount(Exchange exchange, Kind kind, int account, long payoutCount) {
        return new Observation(exchange, kind, account, payoutCount == 0 ? ABSENT : payoutCount, "", false);
    }

    boolean showsAccount() {
        return kind == Kind.ACCOUNT || kind == Kind.COMPLETE_LIST;
    }
}
