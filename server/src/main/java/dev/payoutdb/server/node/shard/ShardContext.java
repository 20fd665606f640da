package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.apply.StateMachine;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Messenger;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Comparator;
import java.util.List;

/** What every role of a node works with. */
public record ShardContext(
        Environment environment,
        int shard,
        Messenger messenger,
        LogStore logStore,
        StateMachine stateMachine,
        HistoryGuard historyGuard,
        ForkDetector forkDetector,
        ObserverTable observers,
        LoadCounter loadCounter,
        ProgressSamples progress,
        RefusalTimes refusalTimes,
        OutageSignClock outageSignClock) {

    /** A time on the monotonic clock that lies before every timeout, and does not overflow in a subtraction. */
    public static final long NEVER_MS = Long.MIN_VALUE / 2;

    public String getName() {
        return environment.processName();
    }

    public ShardLog getLog() {
        return logStore.getLog(shard);
    }

    public ReplayPoint getReplayPoint() {
        return new ReplayPoint(getLog(), getState());
    }

    public ShardState getState() {
        return stateMachine.getState();
    }

    public LogPoint getCommitted() {
        return getLogPoint(getLog().getCommittedPosition());
    }

    /** Returns this node's committed history. It reaches back to the first epoch, unless the state is being replaced. */
    public LogSummary describeHistory() {
        LogSummary log = getLog().getSummary();
        LogSummary committed = LogSummaries.sliceLog(log, log.getBase().getPosition(), getLog().getCommittedPosition());
        return LogSummaries.extendBackward(
                committed, getState().getLedgers().describeHistory(getState().getApplied()));
    }

    /** Returns what another node needs to compare histories. Without {@code includesLog}, that one must know the later epochs itself. */
    public EpochHistory createEpochHistory(boolean includesLog) {
        EpochHistory history = getState().getLedgers().getEpochHistory();
        return includesLog ? history.toBuilder().setLog(describeHistory()).build() : history;
    }

    public LogPoint getLogPoint(long position) {
        return getLog().getPointAt(position);
    }

    /** Returns this node's topology, with the shard's committed values in place of those of its file. */
    public Topology getTopology() {
        return getState().getConfiguration().overrideTopology(environment.getTopology(), shard);
    }

    public long getSetting(Setting setting) {
        return getTopology().getSetting(setting);
    }

    /** Returns whether new chunks go to every witness with their bodies. Older chunks may be of either kind. */
    public boolean areRemoteBodiesEnabled() {
        return getSetting(Setting.REMOTE_BODIES_ENABLED) == 1;
    }

    public int getPageBytes() {
        return Math.toIntExact(getSetting(Setting.PAGE_BYTES));
    }

    /** Fsyncs the log even if nothing is pending, and then runs {@code onSynced}. */
    public void forceSync(Runnable onSynced) {
        // Without a change, a sync does not touch the disk.
        getLog().setMetadata(getLog().getMetadata());
        logStore().sync(onSynced);
    }

    public long getMonotonicMs() {
        return environment.loop().monotonicMillis();
    }

    public long getWallClockMs() {
        return environment.loop().currentTimeMillis();
    }

    /** Returns the site of {@code process}, or an empty string if the topology no longer has it. */
    public String getSite(String process) {
        return getTopology().findProcess(process).map(ProcessSpec::site).orElse("");
    }

    public boolean isInOwnSite(String process) {
        return getSite(process).equals(getSite(getName()));
    }

    /** Returns the site to which the primary role returns, which is that of the shard's first node. */
    public String getPreferredSite() {
        return getTopology().getNodes(shard).getFirst().site();
    }

    public boolean isInPreferredSite(String process) {
        return getSite(process).equals(getPreferredSite());
    }

    /** Returns the shard's other nodes. */
    public List<String> getPeerNodes() {
        return getTopology().getNodes(shard).stream()
                .map(ProcessSpec::name)
                .filter(name -> !name.equals(getName()))
                .toList();
    }

    public List<String> getProcessNames(ProcessKind kind) {
        return getTopology().getProcesses(kind).stream().map(ProcessSpec::name).toList();
    }

    /** Returns the witnesses of {@code witnessGroup}, or of the shard's initial group if it is empty. */
    public List<String> getWitnesses(String witnessGroup) {
        return getTopology().getWitnesses(resolveWitnessGroup(witnessGroup)).stream()
                .map(ProcessSpec::name)
                .toList();
    }

    public List<String> listWitnessGroups() {
        return getTopology().getProcesses(ProcessKind.WITNESS).stream()
                .map(ProcessSpec::witnessGroup)
                .distinct()
                .toList();
    }

    public String resolveWitnessGroup(String witnessGroup) {
        return witnessGroup.isEmpty() ? getTopology().getInitialWitnessGroup(shard) : witnessGroup;
    }

    /** Returns the nodes that may succeed {@code primary}, in order: the other region's, and then its own. */
    public List<String> getSuccessors(String primary) {
        String primarySite = getSite(primary);
        return getTopology().getNodes(shard).stream()
                .filter(node -> !node.name().equals(primary))
                .sorted(Comparator.comparing(node -> node.site().equals(primarySite)))
                .map(ProcessSpec::name)
                .toList();
    }

    public Envelope.Builder createMessage() {
        return Envelope.newBuilder().setShard(shard);
    }

    public void send(String peer, Envelope.Builder message) {
        messenger.send(peer, message);
    }

    public Scope createScope() {
        return new Scope(environment.loop(), messenger);
    }

    /** Registers {@code listener} until {@code scope} closes. */
    public void listen(Scope scope, StateListener listener) {
        getState().addListener(listener);
        scope.onClose(() -> getState().removeListener(listener));
    }
}
