package dev.payoutdb.server.witness;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.GrantQuery;
import dev.payoutdb.core.proto.GrantReply;
import dev.payoutdb.core.proto.GrantReport;
import dev.payoutdb.core.proto.GrantRequest;
import dev.payoutdb.core.proto.GrantStatus;
import dev.payoutdb.core.proto.RecordedPull;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.core.proto.RecorderProbeReply;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Records which pulls a gateway was permitted to write, so that the others can be attested after the gateway's death.
 * See journal/write-grants.md.
 *
 * <p>Its tables are in memory only, because a table from a rolled-back disk would deny a grant that it had given. Each table
 * serves one gateway incarnation and has a random incarnation of its own, which pulls name. So a table that was evicted,
 * or lost in a restart, is never mistaken for an empty one.
 */
final class Recorder {
    /** A table takes about 1 KiB for each shard. */
    static final int MAX_TABLES = 64;

    private static final class Table {
        final long incarnation;
        RecorderProbe lastProbe = RecorderProbe.getDefaultInstance();
        private final Map<Integer, GrantWindow> windowsByShard = new HashMap<>();

        Table(long incarnation) {
            this.incarnation = incarnation;
        }

        GrantWindow getWindow(int shard) {
            return windowsByShard.computeIfAbsent(shard, _ -> new GrantWindow());
        }
    }

    private final int shardCount;
    private final LongSupplier incarnationSource;

    /** By gateway incarnation, from the least to the most recently probed. */
    private final SequencedMap<Long, Table> tables = new LinkedHashMap<>();

    Recorder(int shardCount, LongSupplier incarnationSource) {
        this.shardCount = shardCount;
        this.incarnationSource = incarnationSource;
    }

    /** Returns the reply to {@code request}. */
    Envelope.Builder handleRequest(Envelope request) {
        Envelope.Builder reply = Protos.createReply(request);
        return switch (request.getMessageCase()) {
            case RECORDER_PROBE -> reply.setRecorderProbeReply(registerGateway(request.getRecorderProbe()));
            case GRANT_REQUEST -> reply.setGrantReply(grantPulls(request.getGrantRequest()));
            case GRANT_QUERY -> reply.setGrantReport(attestPulls(request.getShard(), request.getGrantQuery()));
            default -> throw new IllegalArgumentException("Not a recorder's message=" + request.getMessageCase());
        };
    }

    RecorderProbeReply registerGateway(RecorderProbe probe) {
        List<RecorderProbe> peerProbes = tables.containsKey(probe.getGatewayIncarnation())
                ? tables.sequencedValues().reversed().stream()
                        .map(other -> other.lastProbe)
                        .takeWhile(other -> other.getGatewayIncarnation() != probe.getGatewayIncarnation())
                        .filter(other -> other.getRateUsagesCount() > 0)
                        .toList()
                : List.of();
        Table table =
                tables.computeIfAbsent(probe.getGatewayIncarnation(), _ -> new Table(incarnationSource.getAsLong()));
        table.lastProbe = probe;
        tables.putLast(probe.getGatewayIncarnation(), table);
        if (tables.size() > MAX_TABLES) {
            tables.pollFirstEntry();
        }
        return RecorderProbeReply.newBuilder()
                .setProbe(probe)
                .addAllPeerProbes(peerProbes)
                .setRecorderIncarnation(table.incarnation)
                .build();
    }

    GrantReply grantPulls(GrantRequest request) {
        boolean granted = findTable(request.getGatewayIncarnation(), request.getRecorderIncarnation())
                .filter(table -> grantAll(table, request.getMembersList()))
                .isPresent();
        return GrantReply.newBuilder().setGranted(granted).build();
    }

    /** The first pass keeps every member of a refused request attestable. */
    private boolean grantAll(Table table, List<GrantRequest.Member> members) {
        return members.stream()
                        .allMatch(member -> member.getShard() >= 0
                                && member.getShard() < shardCount
                                && table.getWindow(member.getShard()).canGrant(member.getSequence()))
                && members.stream()
                        .allMatch(member -> table.getWindow(member.getShard()).grant(member.getSequence()));
    }

    GrantReport attestPulls(int shard, GrantQuery query) {
        GrantReport.Builder report = GrantReport.newBuilder();
        for (RecordedPull pull : query.getPullsList()) {
            GrantStatus.State state = findTable(pull.getPull().getGatewayIncarnation(), pull.getRecorderIncarnation())
                    .map(table -> table.getWindow(shard).attest(pull.getPull().getSequence()))
                    .orElse(GrantStatus.State.NOT_ATTESTED);
            report.addStatuses(GrantStatus.newBuilder().setPull(pull).setState(state));
        }
        return report.build();
    }

    private Optional<Table> findTable(long gatewayIncarnation, long recorderIncarnation) {
        return Optional.ofNullable(tables.get(gatewayIncarnation))
                .filter(table -> table.incarnation == recorderIncarnation);
    }
}
