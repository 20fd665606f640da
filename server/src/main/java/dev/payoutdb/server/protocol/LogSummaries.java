package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.Comparator;
import java.util.List;

/** Compares logs by their summaries. Two logs that share a record, with its epoch ID, share everything before it. */
public final class LogSummaries {
    /** Orders logs as recovery selects them: by the last record's epoch, and then by its position. */
    public static final Comparator<LogSummary> BY_END = Comparator.<LogSummary>comparingLong(
                    log -> getEpochAt(log, log.getEndPosition()))
            .thenComparingLong(LogSummary::getEndPosition);

    /** The result of {@link #findCommonPosition} for logs whose retained parts share no record. */
    public static final long NO_COMMON_POSITION = -1;

    private LogSummaries() {}

    /** Returns the epoch number at {@code position}, which lies between the log's base and its end. */
    public static long getEpochAt(LogSummary log, long position) {
        return getRunStart(log, position).getEpoch();
    }

    /** Returns the record at {@code position}, which lies between the log's base and its end. */
    public static LogPoint getPointAt(LogSummary log, long position) {
        return Epoch.of(getRunStart(log, position)).createPoint(position);
    }

    /** Returns the last record, or the base of an empty log. */
    public static LogPoint getEnd(LogSummary log) {
        return getPointAt(log, log.getEndPosition());
    }

    /** Returns the summary of a log that is trimmed through its last record {@code end}. */
    public static LogSummary describePoint(LogPoint end) {
        return LogSummary.newBuilder()
                .setBase(end)
                .setEndPosition(end.getPosition())
                .build();
    }

    /** Returns a token's {@code entry} with the epoch ID that {@code history} has for it, if the entry has none. */
    public static LogPoint resolveEpochId(LogSummary history, LogPoint entry) {
        if (entry.getEpochId() != Epoch.NO_ID) {
            return entry;
        }
        Epoch epoch = Epoch.of(getRunStart(history, entry.getPosition()));
        return epoch.matchesToken(entry) ? epoch.createPoint(entry.getPosition()) : entry;
    }

    /** Returns the last position at which both logs, their bases included, have the same epoch. */
    public static long findCommonPosition(LogSummary first, LogSummary second) {
        long lowestPosition =
                Math.max(first.getBase().getPosition(), second.getBase().getPosition());
        long position = Math.min(first.getEndPosition(), second.getEndPosition());
        while (position >= lowestPosition) {
            LogPoint firstRun = getRunStart(first, position);
            LogPoint secondRun = getRunStart(second, position);
            if (Epoch.of(firstRun).equals(Epoch.of(secondRun))) {
                return position;
            }
            position = Math.max(firstRun.getPosition(), secondRun.getPosition()) - 1;
        }
        return NO_COMMON_POSITION;
    }

    /** Returns whether {@code point} is the log's base or one of its retained records. */
    public static boolean contains(LogSummary log, LogPoint point) {
        return point.getPosition() >= log.getBase().getPosition()
                && point.getPosition() <= log.getEndPosition()
                && Epoch.of(getRunStart(log, point.getPosition())).equals(Epoch.of(point));
    }

    /** Returns {@code log} preceded by the older records of {@code other}, if that log continues into it. */
    public static LogSummary extendBackward(LogSummary log, LogSummary other) {
        LogPoint base = log.getBase();
        if (!contains(other, base)) {
            return log;
        }
        LogSummary.Builder extended = log.toBuilder().setBase(other.getBase()).clearEpochStarts();
        other.getEpochStartsList().stream()
                .filter(start -> start.getPosition() <= base.getPosition())
                .forEach(extended::addEpochStarts);
        log.getEpochStartsList().stream()
                .filter(start ->
                        start.getEpoch() > base.getEpoch() || other.getBase().equals(base))
                .forEach(extended::addEpochStarts);
        return extended.build();
    }

    /** Returns {@code selected} with the earlier records that {@code logs} have without a gap. */
    public static LogSummary extendBackward(LogSummary selected, List<LogSummary> logs) {
        LogSummary extended = selected;
        for (LogSummary log : logs.stream()
                .sorted(Comparator.comparingLong(log -> -log.getBase().getPosition()))
                .toList()) {
            extended = extendBackward(extended, log);
        }
        return extended;
    }

    /** Returns the summary of the positions {@code (afterPosition, endPosition]}, which {@code log} retains. */
    public static LogSummary sliceLog(LogSummary log, long afterPosition, long endPosition) {
        LogSummary.Builder slice =
                LogSummary.newBuilder().setBase(getPointAt(log, afterPosition)).setEndPosition(endPosition);
        long position = endPosition;
        while (position > afterPosition) {
            LogPoint start = getRunStart(log, position);
            position = Math.max(afterPosition, start.getPosition() - 1);
            slice.addEpochStarts(0, Epoch.of(start).createPoint(position + 1));
        }
        return slice.build();
    }

    private static LogPoint getRunStart(LogSummary log, long position) {
        int low = 0;
        int high = log.getEpochStartsCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (log.getEpochStarts(middle).getPosition() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? log.getBase() : log.getEpochStarts(low - 1);
    }
}
