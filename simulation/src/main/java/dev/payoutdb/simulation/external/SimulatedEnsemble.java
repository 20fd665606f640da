package dev.payoutdb.simulation.external;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.server.coordinator.CoordinationStore;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.SimulatedNetwork;
import dev.payoutdb.simulation.runtime.World;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of three ZooKeeper members. Two members in contact form a quorum, which continues from the newer of their
 * states. A member may lag, an empty member does not vote until it has synced, and a member with a rolled-back disk does vote.
 * So a rolled-back disk and a partition together can roll the ensemble back and issue an epoch twice.
 */
public final class SimulatedEnsemble {
    private static final long SYNC_INTERVAL_MS = 500;
    private static final int MEMBER_COUNT = 3;
    private static final long MAX_ONE_WAY_MS = 40;

    private final World world;
    private final SimulatedNetwork network;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private long lastTransactionId;
    private long writeDelayMs;

    /** The immutable contents of a member's disk. */
    public record State(long transactionId, CoordinatorReply data) {}

    public SimulatedEnsemble(World world, SimulatedNetwork network, List<String> memberNames) {
        this.world = world;
        this.network = network;
        memberNames.forEach(name -> members.put(name, new Member(name)));
        world.scheduler().schedule(SYNC_INTERVAL_MS, this::syncMembers);
    }

    /** Starts the member that the coordinator {@code name} embeds. */
    public CoordinationStore connect(String name, SimulatedEventLoop loop) {
        Member member = getMember(name);
        member.loop = loop;
        member.continuous = false;
        return new Connection(member, loop);
    }

    /** Returns the member's disk, which is null if it is empty. */
    public @Nullable State getState(String name) {
        return getMember(name).state;
    }

    public void setState(String name, @Nullable State state) {
        getMember(name).state = state;
    }

    /** Delays every quorum write, as slow disks do. */
    public void setWriteDelayMs(long delayMs) {
        writeDelayMs = delayMs;
    }

    public boolean isContinuous(String name) {
        return getMember(name).isRunning() && getMember(name).continuous;
    }

    private Member getMember(String name) {
        return requireNonNull(members.get(name), name);
    }

    private void syncMembers() {
        world.scheduler().schedule(SYNC_INTERVAL_MS, this::syncMembers);
        for (Member member : members.values()) {
            List<Member> quorum = findQuorum(member);
            if (!quorum.isEmpty()) {
                State newest = getNewestState(quorum);
                quorum.forEach(peer -> peer.state = newest);
                member.continuous |= quorum.size() == MEMBER_COUNT;
            }
        }
    }

    /** Returns the members in contact with {@code member}, itself included, or none if fewer than two can vote. */
    private List<Member> findQuorum(Member member) {
        List<Member> contacts = members.values().stream()
                .filter(peer -> peer.isRunning()
                        && network.isReachable(member.name, peer.name)
                        && network.isReachable(peer.name, member.name))
                .toList();
        boolean hasQuorum = member.isRunning()
                && contacts.stream().filter(peer -> peer.state != null).count() > MEMBER_COUNT / 2;
        return hasQuorum ? contacts : List.of();
    }

    private static State getNewestState(List<Member> quorum) {
        return quorum.stream()
                .map(member -> member.state)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(State::transactionId))
                .orElseThrow();
    }

    private static final class Member {
        private final String name;
        private @Nullable State state = new State(0, CoordinatorReply.getDefaultInstance());
        private @Nullable SimulatedEventLoop loop;
        private boolean continuous;

        Member(String name) {
            this.name = name;
        }

        boolean isRunning() {
            return loop != null && !loop.isTerminated() && !loop.isPaused();
        }
    }

    private final class Connection implements CoordinationStore {
        private final Member member;
        private final SimulatedEventLoop loop;

        Connection(Member member, SimulatedEventLoop loop) {
            this.member = member;
            this.loop = loop;
        }

        @Override
        public void takeEpoch(int shard, ShardRecord record, Consumer<ShardRecord> onResult) {
            writeQuorum(
                    data -> {
                        ShardRecord stored = data.getShardsOrDefault(shard, ShardRecord.getDefaultInstance());
                        if (CoordinationStore.supersedes(record, stored)) {
                            data.putShards(shard, record);
                        }
                    },
                    data -> onResult.accept(data.getShardsOrThrow(shard)));
        }

        @Override
        public void declareSite(DeclareSite declaration, Runnable onStored) {
            writeQuorum(
                    data -> {
                        DeclareSite stored =
                                data.getSiteRecordsOrDefault(declaration.getSite(), DeclareSite.getDefaultInstance());
                        if (CoordinationStore.supersedes(declaration, stored.getVersion())) {
                            data.putSiteRecords(declaration.getSite(), declaration);
                        }
                    },
                    _ -> onStored.run());
        }

        @Override
        public void readCluster(boolean throughQuorumWrite, Consumer<CoordinatorReply> onResult) {
            State local = member.state;
            if (throughQuorumWrite) {
                writeQuorum(_ -> {}, onResult);
            } else if (local != null && !findQuorum(member).isEmpty()) {
                loop.schedule(1, () -> onResult.accept(local.data()));
            }
        }

        @Override
        public boolean isContinuous() {
            return member.continuous;
        }

        /** Stores the change on this member and one other. The third learns of it later. */
        private void writeQuorum(Consumer<CoordinatorReply.Builder> change, Consumer<CoordinatorReply> onCommitted) {
            loop.schedule(writeDelayMs + world.random().nextLong(MAX_ONE_WAY_MS), () -> {
                List<Member> quorum = findQuorum(member);
                if (quorum.isEmpty()) {
                    return;
                }
                CoordinatorReply.Builder data = getNewestState(quorum).data().toBuilder();
                change.accept(data);
                State committed = new State(++lastTransactionId, data.build());
                List<Member> peers =
                        quorum.stream().filter(peer -> !peer.equals(member)).toList();
                member.state = committed;
                world.random().drawElement(peers).state = committed;
                loop.schedule(world.random().nextLong(MAX_ONE_WAY_MS), () -> onCommitted.accept(committed.data()));
            });
        }
    }
}
