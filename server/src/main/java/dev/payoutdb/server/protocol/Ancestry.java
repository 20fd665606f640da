package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;

/** How one history of a shard relates to another. See journal/epoch-ids.md. */
public enum Ancestry {
    /** The other history has every record of this one. That includes an equal history. */
    ANCESTOR,
    /** This history has every record of the other one, and more. */
    DESCENDANT,
    /** Each has a record that the other lacks. */
    FORK,
    /** One log ends before the other's base, in an earlier epoch, and neither describes the records in between. */
    UNKNOWN;

    /** Returns how the history that ends with {@code point} relates to that of {@code other}. */
    public static Ancestry compare(LogPoint point, LogSummary other) {
        return LogSummaries.contains(other, point) ? ANCESTOR : compare(LogSummaries.describePoint(point), other);
    }

    /** Returns how the history that ends with {@code log} relates to that of {@code other}. Uncommitted records count too. */
    public static Ancestry compare(LogSummary log, LogSummary other) {
        boolean isLonger = log.getEndPosition() > other.getEndPosition();
        LogSummary longer = isLonger ? log : other;
        LogPoint shorterEnd = LogSummaries.getEnd(isLonger ? other : log);
        // A record identifies all before it, so the shorter log's end decides.
        LogPoint counterpart = LogSummaries.getPointAt(
                longer, Math.max(shorterEnd.getPosition(), longer.getBase().getPosition()));
        if (shorterEnd.getPosition() == 0 || Epoch.of(shorterEnd).equals(Epoch.of(counterpart))) {
            return isLonger ? DESCENDANT : ANCESTOR;
        }
        boolean mayPrecede =
                shorterEnd.getPosition() < counterpart.getPosition() && shorterEnd.getEpoch() < counterpart.getEpoch();
        return mayPrecede ? UNKNOWN : FORK;
    }
}
