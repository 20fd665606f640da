package dev.payoutdb.simulation;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.faults.RandomFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.RandomWorkload;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Puts back rolled-back disks on every machine except a few stopped nodes, which return. The outboxes are paused meanwhile, so no receipt
 * reveals the rollback, and the shards use the lost epoch numbers again.
 */
final class UndetectedRollback {
    private static final long STEP_TIMEOUT_MS = 60_000;

    /** Outlasts the delay of a failover after a restart of all witnesses. */
    private static final long PROMOTION_TIMEOUT_MS = 20_000;

    private static final long SETTLING_MS = 1_000;
    private static final long MAX_FAULT_PHASE_MS = 15_000;
    private static final long MAX_READ_INTERVAL_MS = 100;

    /**
     * The steps that this one shares with the other modes.
     *
     * @param runFaultPhase injects random faults for the given milliseconds, and then starts every machine
     * @param readChangeFeed reads a page of the given shard's change feed
     */
    record Steps(LongConsumer runFaultPhase, Runnable confirmFences, IntConsumer readChangeFeed) {}

    private record LostWrite(PayoutRequest request, SessionToken token) {}

    private final SimulatedCluster cluster;
    private final Clients clients;
    private final Operator operator;
    private final RandomWorkload workload;
    private final RandomFaults faults;
    private final Steps steps;
    private final SeededRandom random;

    /** The nodes that keep their disks, and what each had applied when it stopped. */
    private final Map<Machine, LogPoint> sparedNodes = new LinkedHashMap<>();

    private final List<LostWrite> lostWrites = new ArrayList<>();
    private final List<PacketFilter> isolations = new ArrayList<>();
    private boolean isInLostHistory;
    private boolean readsLostWrites;

    UndetectedRollback(
            SimulatedCluster cluster,
            Clients clients,
            Operator operator,
            RandomWorkload workload,
            RandomFaults faults,
            Steps steps) {
        this.cluster = cluster;
        this.clients = clients;
        this.operator = operator;
        this.workload = workload;
        this.faults = faults;
        this.steps = steps;
        random = cluster.getWorld().random().split();
    }

    /** Returns whether an order would be lost now, without a ledger that makes an operator repeat it. */
    boolean isInLostHistory() {
        return isInLostHistory;
    }

    /** Runs the rollback on a cluster with full redundancy. */
    void run() {
        isInLostHistory = true;
        setOutboxesPaused(true);
        cluster.runFor(SETTLING_MS + random.nextLong(SETTLING_MS));
        List<Machine> spared = drawSparedNodes();
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(spared));
        startAndAwaitSignOff(cluster.getMachines());
        boolean returnsAtOnce = random.drawChance(0.25);
        boolean keepsRunning = !returnsAtOnce && random.drawChance(0.3);
        runLostHistory(spared, keepsRunning);
        Machine witness = random.drawElement(cluster.getMachines(ProcessKind.WITNESS));
        Machine.DiskImage abandonedWitnessDisk = witness.copyDisk();
        image.restoreDisks();
        faults.forgetOldPackets();
        if (returnsAtOnce) {
            returnNodesAtOnce();
        } else {
            startAndAwaitSignOff(cluster.getOtherMachines(spared));
            clients.getReadChecker().forbidRolledBackTokens();
            readsLostWrites = true;
            readLostWrite();
            workload.start();
            runEpochs();
            if (random.drawChance(0.3)) {
                returnWitness(witness, abandonedWitnessDisk);
            }
            returnNodesLater(spared);
        }
        isInLostHistory = false;
        faults.forgetRolledBackDisks();
        steps.runFaultPhase().accept(random.nextLong(MAX_FAULT_PHASE_MS));
        readsLostWrites = false;
        // A fork that returns while a seal's assumption is open starts a restore.
        steps.confirmFences().run();
        // With a few receipts in each page, a restoring shard reads the log barely faster than another shard would
        // extend it.
        workload.stop();
        setOutboxesPaused(false);
    }

    private List<Machine> drawSparedNodes() {
        List<Machine> spared = new ArrayList<>();
        for (int shard : cluster.getShards()) {
            List<Machine> nodes = new ArrayList<>(cluster.getNodes(shard));
            // The primary stops with the copy, which fixes the committed position of the rolled-back disks.
            nodes.remove(cluster.getPrimary(shard));
            Collections.shuffle(nodes, random);
            spared.addAll(nodes.subList(0, random.nextInt(Math.min(2, nodes.size() - 1) + 1)));
        }
        return spared;
    }

    private void setOutboxesPaused(boolean paused) {
        for (int shard : cluster.getShards()) {
            long deadlineMs = cluster.getWorld().scheduler().getNowMs() + STEP_TIMEOUT_MS;
            while (!hasOutboxState(shard, paused)) {
                verify(
                        cluster.getWorld().scheduler().getNowMs() < deadlineMs,
                        "no-progress",
                        "shard=%s does not reach outbox_paused=%s",
                        shard,
                        paused);
                // The pause after a forced ledger's sign-off ends only once the lost operator actions are repeated.
                if (cluster.getModel(shard).areLedgersSignedOff()
                        && !cluster.getModel(shard).awaitsLostActions()) {
                    operator.setOutboxPaused(shard, paused);
                }
                cluster.runFor(SETTLING_MS);
            }
        }
    }

    private boolean hasOutboxState(int shard, boolean paused) {
        Machine primary = cluster.getPrimary(shard);
        return primary.isRunning()
                && primary.getNode().isPrimary()
                && primary.getNode().getState().getHeader().getOutboxPaused() == paused;
    }

    private void startAndAwaitSignOff(List<Machine> machines) {
        List<Long> epochs = listEpochs();
        machines.forEach(Machine::start);
        cluster.runUntil(
                "every shard signs off a new epoch",
                STEP_TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .allMatch(shard -> cluster.getModel(shard).getEpoch() > epochs.get(shard)
                                && cluster.getModel(shard).areLedgersSignedOff()));
    }

    private List<Long> listEpochs() {
        return cluster.getShards().stream()
                .map(shard -> cluster.getModel(shard).getEpoch())
                .toList();
    }

    /** Stops the spared nodes at different times, or cuts them off if each {@code keepsRunning}. It also stops the workload. */
    private void runLostHistory(List<Machine> spared, boolean keepsRunning) {
        runEpochs();
        for (int shard : cluster.getShards()) {
            Session session = clients.createSession(Site.EAST);
            PayoutRequest request = clients.createRequest(random.drawElement(cluster.getShards()), shard);
            session.writePayouts(List.of(request), _ -> lostWrites.add(new LostWrite(request, session.getToken())));
            steps.readChangeFeed().accept(shard);
        }
        for (Machine node : spared) {
            cluster.runFor(random.drawLogUniform(10, 2_000));
            LogPoint applied = node.getNode().getState().getApplied();
            // That record is then durable.
            cluster.runFor(SETTLING_MS);
            if (keepsRunning) {
                isolations.add(cluster.getNetwork().dropPackets(packet -> packet.involves(node.getName())));
            } else {
                node.cutPower();
            }
            sparedNodes.put(node, applied);
        }
        cluster.runFor(random.drawLogUniform(10, 2_000));
        workload.stop();
    }

    private void runEpochs() {
        for (int count = random.nextInt(4); count > 0; count--) {
            cluster.runFor(random.nextLong(2_000));
            operator.switchOver(random.drawElement(cluster.getShards()), "");
        }
        cluster.runFor(random.drawLogUniform(500, 3_000));
    }

    /** The spared nodes continue the rolled-back disks' history. So no older node may be promoted, and a forced failover keeps their records. */
    private void returnNodesAtOnce() {
        cluster.getWorld().trace().recordEvent("fault.rollback-with-descendants");
        List<Long> epochs = listEpochs();
        cluster.healAll();
        cluster.runFor(PROMOTION_TIMEOUT_MS);
        for (int shard : cluster.getShards()) {
            sparedNodes.entrySet().stream()
                    .filter(entry -> entry.getKey().getSpec().shard() == shard)
                    .max(Comparator.comparingLong(entry ->
                            entry.getKey().getNode().getState().getApplied().getPosition()))
                    .ifPresent(entry -> forceFailoverIfBlocked(entry.getKey(), epochs.get(shard)));
        }
        sparedNodes.forEach((node, applied) -> verify(
                cluster.getMonitor().getHistory(node.getSpec().shard()).isCommitted(applied),
                "descendant-discarded",
                "%s returned with the old disks, but its record %s is lost",
                node.getName(),
                applied));
        steps.confirmFences().run();
        workload.start();
        cluster.runFor(PROMOTION_TIMEOUT_MS);
    }

    private void forceFailoverIfBlocked(Machine node, long oldEpoch) {
        int shard = node.getSpec().shard();
        if (cluster.getModel(shard).getEpoch() == oldEpoch) {
            operator.forceFailover(node, ClusterConfig.MAIN_WITNESS_GROUP);
            cluster.runUntil(
                    "a forced epoch starts",
                    STEP_TIMEOUT_MS,
                    () -> cluster.getModel(shard).getEpoch() > oldEpoch);
            // The rollback took records from the other region's nodes, and no witness has them either.
            faults.getBudget()
                    .recordLoss(cluster.getNodes(shard).stream()
                            .filter(other -> other.getSite() != node.getSite() && !sparedNodes.containsKey(other))
                            .toList());
        }
    }

    /** The witness has trimmed, or promised, what only the abandoned history had. */
    private void returnWitness(Machine witness, Machine.DiskImage abandonedDisk) {
        cluster.runFor(PROMOTION_TIMEOUT_MS / 4);
        if (faults.getBudget().tryAcquire(List.of(witness))) {
            cluster.getWorld().trace().recordEvent("fault.forked-witness-returns", witness.getName());
            witness.restoreDisk(abandonedDisk);
            witness.start();
            cluster.runFor(PROMOTION_TIMEOUT_MS);
        }
    }

    /** The nodes find a running shard, one without its primary, or one that starts after a power cut. */
    private void returnNodesLater(List<Machine> spared) {
        faults.getBudget().recordLoss(spared);
        switch (random.nextInt(3)) {
            case 0 ->
                cluster.getShards().forEach(shard -> cluster.getPrimary(shard).cutPower());
            case 1 -> cluster.getMachines().forEach(Machine::cutPower);
            default -> {}
        }
        for (Machine node : spared) {
            cluster.getWorld().trace().recordEvent("fault.forked-node-returns", node.getName());
            node.start();
        }
        cluster.runFor(random.drawLogUniform(1, 3_000));
        if (!isolations.isEmpty()) {
            // Until it hears a witness or the primary, a node that has kept running has no evidence, and accepts a lost
            // token.
            cluster.getWorld().trace().recordEvent("fault.running-fork-returns");
            cluster.getNetwork()
                    .dropPackets(packet -> packet.hasKind(MessageCase.READ_REQUEST)
                            && spared.contains(cluster.getMachine(packet.destination())));
            isolations.forEach(PacketFilter::remove);
            cluster.runFor(PROMOTION_TIMEOUT_MS / 4);
        }
        cluster.healAll();
    }

    /** Keeps presenting the tokens of the lost history. The session checks each answer. */
    private void readLostWrite() {
        if (readsLostWrites && !lostWrites.isEmpty()) {
            cluster.getWorld().scheduler().schedule(random.nextLong(MAX_READ_INTERVAL_MS), this::readLostWrite);
            LostWrite write = random.drawElement(lostWrites);
            Session session = clients.createSession(random.nextBoolean() ? Site.EAST : Site.WEST);
            session.setToken(write.token());
            session.readPayout(
                    write.request().getIdempotencyKey(),
                    random.nextBoolean() ? null : write.request().getAccountId(),
                    OptionalLong.empty(),
                    _ -> {});
        }
    }
}
