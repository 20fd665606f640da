package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.ReportStatement;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Scope;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The set of statements that the acknowledgements have made about the entries of one file, to which one further report adds its own.
 * An entry is known by its offset from the file's first ordinal.
 */
final class FileStatements {
    /** Two lines with the same key say the same about an entry. */
    record Key(Status status, Scope scope, String settlementDate) {}

    private final long fileNumber;
    private final Map<Key, BitSet> offsetsByKey = new HashMap<>();
    private final Map<Key, BitSet> newOffsetsByKey = new LinkedHashMap<>();
    private final Map<Status, BitSet> offsetsByStatus = new EnumMap<>(Status.class);
    private final Map<Scope, BitSet> heldOffsetsByScope = new EnumMap<>(Scope.class);
    private final int[] rejectingReportNumbers;
    private int reportNumber = 1;

    /** {@code earlierReports} has the statements of each earlier acknowledgement. */
    FileStatements(long fileNumber, int entryCount, List<List<ReportStatement>> earlierReports) {
        this.fileNumber = fileNumber;
        rejectingReportNumbers = new int[entryCount];
        for (List<ReportStatement> statements : earlierReports) {
            statements.forEach(this::addStatement);
            reportNumber++;
        }
        newOffsetsByKey.clear();
    }

    private void addStatement(ReportStatement statement) {
        Key key = new Key(
                Status.valueOf(statement.getStatus()),
                Scope.valueOf(statement.getScope()),
                statement.getSettlementDate());
        int offset = 0;
        for (int index = 0; index < statement.getRunLengthsCount(); index += 2) {
            offset += statement.getRunLengths(index);
            for (int end = offset + statement.getRunLengths(index + 1); offset < end; offset++) {
                boolean _ = addEntry(key, offset);
            }
        }
    }

    /** Adds a statement about one entry, and returns whether it is new. A report's statements come in the order of {@link Status}. */
    boolean addEntry(Key key, int offset) {
        BitSet offsets = getOffsets(offsetsByKey, key);
        if (offsets.get(offset)) {
            return false;
        }
        offsets.set(offset);
        getOffsets(newOffsetsByKey, key).set(offset);
        getOffsets(offsetsByStatus, key.status()).set(offset);
        if (key.status() == Status.REJECTED && rejectingReportNumbers[offset] == 0) {
            rejectingReportNumbers[offset] = reportNumber;
        } else if (key.status() == Status.PENDED) {
            getOffsets(heldOffsetsByScope, key.scope()).set(offset);
        } else if (key.status() == Status.ACCEPTED) {
            // A file may be accepted although one of its batches is held.
            heldOffsetsByScope.forEach((scope, heldOffsets) -> {
                if (key.scope().compareTo(scope) <= 0) {
                    heldOffsets.clear(offset);
                }
            });
        }
        return true;
    }

    private static <K> BitSet getOffsets(Map<K, BitSet> map, K key) {
        return map.computeIfAbsent(key, _ -> new BitSet());
    }

    boolean hasStatus(int offset, Status status) {
        return getOffsets(offsetsByStatus, status).get(offset);
    }

    /** Returns a number that the entries share which one report was the first to reject, or 0. */
    int getRejectingReportNumber(int offset) {
        return rejectingReportNumbers[offset];
    }

    /** Returns whether the entry was pended, and no later report has accepted it as specifically. */
    boolean isHeld(int offset) {
        for (BitSet offsets : heldOffsetsByScope.values()) {
            if (offsets.get(offset)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the statements that no earlier report has made. */
    List<ReportStatement> listNewStatements() {
        List<ReportStatement> statements = new ArrayList<>();
        newOffsetsByKey.forEach((key, offsets) -> {
            ReportStatement.Builder statement = ReportStatement.newBuilder()
                    .setFileNumber(fileNumber)
                    .setStatus(key.status().name())
                    .setScope(key.scope().name())
                    .setSettlementDate(key.settlementDate());
            for (int end = 0, start = offsets.nextSetBit(0); start >= 0; start = offsets.nextSetBit(end)) {
                statement.addRunLengths(start - end);
                end = offsets.nextClearBit(start);
                statement.addRunLengths(end - start);
            }
            statements.add(statement.build());
        });
        return statements;
    }
}
