package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.GrantQuery;
import dev.payoutdb.core.proto.GrantReport;
import dev.payoutdb.core.proto.GrantStatus;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.RecordedPull;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Asks the recorders of late batches for an attestation, and tracks those that can still give one. */
final class RecorderQueries {
    private final ShardContext context;
    /** By batch position, in the order in which the gateway asks them for grants. */
    private final Map<Long, List<RecorderId>> undecidedRecorders = new HashMap<>();

    RecorderQueries(ShardContext context) {
        this.context = context;
    }

    boolean mayAttest(long position, OutboxBatch batch) {
        return !getUndecided(position, batch).isEmpty();
    }

    void sendQueries(Map<Long, OutboxBatch> lateBatches) {
        undecidedRecorders
                .keySet()
                .retainAll(context.getState().getOpenBatches().keySet());
        Map<String, GrantQuery.Builder> queries = new TreeMap<>();
        lateBatches.forEach((position, batch) -> {
            for (RecorderId recorder : getUndecided(position, batch)) {
                queries.computeIfAbsent(recorder.getName(), _ -> GrantQuery.newBuilder())
                        .addPulls(RecordedPull.newBuilder()
                                .setPull(batch.getPull())
                                .setRecorderIncarnation(recorder.getIncarnation()));
            }
        });
        queries.forEach((witness, query) ->
                context.send(witness, context.createMessage().setGrantQuery(query)));
    }

    /** Returns the open batches that {@code report} proves unsent, by position. */
    Map<Long, OutboxBatch> receiveReport(String witness, GrantReport report) {
        Map<Long, OutboxBatch> abandonedBatches = new TreeMap<>();
        for (GrantStatus status : report.getStatusesList()) {
            RecorderId recorder = RecorderId.newBuilder()
                    .setName(witness)
                    .setIncarnation(status.getPull().getRecorderIncarnation())
                    .build();
            context.getState().getOpenBatches().forEach((position, stored) -> {
                OutboxBatch batch = stored.getBatch();
                int index = batch.getRecordersList().indexOf(recorder);
                if (index < 0 || !batch.getPull().equals(status.getPull().getPull())) {
                    return;
                }
                switch (status.getState()) {
                    case ABANDONED -> abandonedBatches.put(position, batch);
                    // The gateway asked this recorder only after the grants of those before it.
                    case GRANTED ->
                        getUndecided(position, batch)
                                .removeAll(batch.getRecordersList().subList(0, index + 1));
                    case NOT_ATTESTED, UNRECOGNIZED ->
                        getUndecided(position, batch).remove(recorder);
                }
            });
        }
        return abandonedBatches;
    }

    private List<RecorderId> getUndecided(long position, OutboxBatch batch) {
        List<RecorderId> recorders =
                undecidedRecorders.computeIfAbsent(position, _ -> new ArrayList<>(batch.getRecordersList()));
        recorders.removeIf(recorder ->
                context.getTopology().findProcess(recorder.getName()).isEmpty());
        return recorders;
    }
}
