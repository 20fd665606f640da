package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** However many runs are cancelled at once, a chunk changes few enough rows for a heap. */
class ConcurrentSweepTest extends HoldScenario {
    private static final int RUN_COUNT = 16;

    @Test
    void boundsTheRowsThatOneChunkSweeps() {
        startPayroll(1);
        List<String> runIds =
                IntStream.range(0, RUN_COUNT).mapToObj(index -> "run" + index).toList();
        runIds.forEach(runId -> payRows(createRows(runId, createSchedule(DAY_MS), createWages(runId + "-", 500))));
        List<Packet> appends = recordPackets(packet -> packet.envelope().hasWitnessAppend());
        List<Optional<StoredPayRun>> results = new ArrayList<>();

        // The sweeps then begin in one turn.
        PacketFilter replies = network.holdPackets(packet -> packet.envelope().hasWitnessAppendReply());
        runIds.forEach(runId -> cancellations.cancelPayRun(OTHER_SHARD, runId, results::add));
        cluster.runFor(150);
        replies.remove();
        runUntil("every cancellation is answered", () -> results.size() == RUN_COUNT);

        assertThat(results).allMatch(Optional::isPresent);
        assertThat(appends.stream()
                        .flatMap(packet -> packet.envelope().getWitnessAppend().getChunksList().stream())
                        .mapToInt(ConcurrentSweepTest::countSweptKeys)
                        .max()
                        .orElseThrow())
                .isBetween(1, 1_999);
    }

    private static int countSweptKeys(LogChunk chunk) {
        return Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList().stream()
                .mapToInt(record -> record.getPayRunSweep().getIdempotencyKeysCount())
                .sum();
    }
}
