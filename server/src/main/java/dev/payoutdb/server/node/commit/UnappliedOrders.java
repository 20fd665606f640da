package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.server.node.state.ShardState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The write-offs and the cancellations of pay runs that are appended and not yet applied. The state does not show them yet. */
public final class UnappliedOrders {
    private final ShardState state;

    // The position of the last order, oldest first.
    private final SequencedMap<String, Long> writeOffsByKey = new LinkedHashMap<>();
    private final SequencedMap<String, Long> cancellationsByPayRunId = new LinkedHashMap<>();

    UnappliedOrders(ShardState state) {
        this.state = state;
    }

    void addAction(OperatorAction action, long position) {
        if (action.hasWriteOffIdempotencyKey()) {
            removeApplied(writeOffsByKey).putLast(action.getWriteOffIdempotencyKey(), position);
        } else if (action.hasCancelPayRunId()) {
            removeApplied(cancellationsByPayRunId).putLast(action.getCancelPayRunId(), position);
        }
    }

    public boolean hasWriteOff(String idempotencyKey) {
        return removeApplied(writeOffsByKey).containsKey(idempotencyKey);
    }

    public boolean hasCancellation(String payRunId) {
        return removeApplied(cancellationsByPayRunId).containsKey(payRunId);
    }

    private SequencedMap<String, Long> removeApplied(SequencedMap<String, Long> positions) {
        while (!positions.isEmpty()
                && positions.firstEntry().getValue() <= state.getApplied().getPosition()) {
            positions.pollFirstEntry();
        }
        return positions;
    }
}
