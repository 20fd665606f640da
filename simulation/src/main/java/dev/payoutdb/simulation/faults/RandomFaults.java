package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.NetworkNoise;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.simulation.workload.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Injects overlapping faults at random times. Each seed enables its own subset of the kinds, so that some runs
 * concentrate on a few, and some have no fault that could excuse an uncertain payout.
 */
public final class RandomFaults {
    /** With {@link #MAX_VISIBILITY_DELAY_MS} and the link's delay, this stays below {@link #PROVIDER_BOUND_MS}. */
    private static final long MAX_BOUNDED_HOLD_MS = 3_000;

    private static final long MAX_VISIBILITY_DELAY_MS = 1_500;
    private static final long MAX_UNBOUNDED_HOLD_MS = 20_000;
    private static final long MAX_REPLAY_DELAY_MS = 2_000;
    public static final long PROVIDER_BOUND_MS = 4_600;

    /** Messages that mark a step of a recovery, a reload or a send. */
    private static final List<MessageCase> TRIGGER_MESSAGES = List.of(
            MessageCase.COORDINATOR_REQUEST,
            MessageCase.COORDINATOR_REPLY,
            MessageCase.SEAL,
            MessageCase.CHUNK_READ,
            MessageCase.CHUNK_PAGE,
            MessageCase.BATCH_QUERY,
            MessageCase.RECEIPT_READ,
            MessageCase.SNAPSHOT_PAGE,
            MessageCase.SWITCHOVER_OFFER,
            MessageCase.PROMISE_REPLY,
            MessageCase.WRITE_REPLY,
            MessageCase.CLAIM_REPLY,
            MessageCase.GRANT_REQUEST,
            MessageCase.GRANT_REPLY,
            MessageCase.GRANT_QUERY,
            MessageCase.BATCH_REPORT);

    private static final List<LogRecord.KindCase> TRIGGER_RECORDS = List.of(
            LogRecord.KindCase.EPOCH_START, LogRecord.KindCase.RECOVERED_BODY, LogRecord.KindCase.LEDGER_UPDATE);

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final World world;
    private final SeededRandom random;
    private final FaultClock clock;
    private final DataLossBudget budget;
    private final MachineFaults machineFaults;
    private final List<MachineFaults.Kind> machineKinds;
    private final List<Runnable> faults = new ArrayList<>();
    private final Set<Enum<?>> armedTriggers = new HashSet<>();
    private final PacketSample packetSample;
    private final long maxIntervalMs;
    private final boolean sparesGateways;
    private Cancellable nextFault = () -> {};
    private boolean active;

    public RandomFaults(SimulatedCluster cluster, Operator operator) {
        this.cluster = cluster;
        this.operator = operator;
        world = cluster.getWorld();
        cluster.getBank().disturbProbes();
        random = world.random().split();
        clock = new FaultClock(cluster, random);
        budget = new DataLossBudget(cluster);
        machineFaults = new MachineFaults(cluster, clock, random, budget);
        machineKinds = drawSubset(List.of(MachineFaults.Kind.values()));
        packetSample = new PacketSample(random.split());
        cluster.getNetwork().addSendObserver(packetSample::offer);
        maxIntervalMs = random.drawLogUniform(300, 4_000);
        sparesGateways = random.drawChance(0.3);
        faults.addAll(List.of(this::injectIntoPrimary, this::injectIntoAnyMachine, this::stallReplication));
        StoreFaults storeFaults = new StoreFaults(cluster, clock, random, budget);
        PartialFaults partialFaults = new PartialFaults(cluster, clock, random);
        faults.addAll(drawSubset(List.of(
                this::injectIntoPrimary,
                this::injectIntoWitness,
                this::injectIntoGateway,
                this::disturbRecorder,
                this::armTrigger,
                this::armTrigger,
                this::armTrigger,
                storeFaults::installForeignDisk,
                storeFaults::damageStore,
                storeFaults::damageStore,
                partialFaults::slowDisk,
                partialFaults::slowProcess,
                partialFaults::slowLink,
                partialFaults::cutPrimary,
                partialFaults::cutFromOtherShards,
                () -> disturbRelay(partialFaults),
                this::partitionSites,
                this::partitionAtRandom,
                this::loseSite,
                this::cutAllPower,
                this::addNetworkNoise,
                this::dropMessageKind,
                this::blockLinks,
                this::replayPackets,
                this::disturbBank,
                this::disconnectBank,
                this::switchOver,
                () -> operator.setPrimaryPinned(drawShard(), random.drawChance(0.2)),
                this::failOver)));
        cluster.getMachines().forEach(machineFaults::saveDisk);
        cluster.getNetwork().addSendObserver(packet -> {
            if (!armedTriggers.isEmpty()) {
                fireTrigger(
                        packet.getKind(),
                        () -> cluster.getMachine(random.nextBoolean() ? packet.source() : packet.destination()));
            }
        });
        for (int shard : cluster.getShards()) {
            cluster.getMonitor()
                    .getHistory(shard)
                    .addCommitObserver(
                            record -> fireTrigger(record.content().getKindCase(), () -> cluster.getPrimary(shard)));
        }
    }

    public DataLossBudget getBudget() {
        return budget;
    }

    public void start() {
        active = true;
        nextFault = world.scheduler().schedule(random.nextLong(maxIntervalMs), () -> {
            start();
            for (int copyCount = 0; copyCount < 2; copyCount++) {
                machineFaults.saveDisk(random.drawElement(cluster.getMachines()));
            }
            random.drawElement(faults).run();
        });
    }

    /** Injects nothing further, and leaves the present faults in place. */
    public void stop() {
        active = false;
        nextFault.cancel();
        armedTriggers.clear();
        clock.cancelUndos();
    }

    private <T> List<T> drawSubset(List<T> candidates) {
        double probability = random.nextDouble(0.15, 0.8);
        List<T> subset =
                candidates.stream().filter(_ -> random.drawChance(probability)).toList();
        return subset.isEmpty() ? List.of(random.drawElement(candidates)) : subset;
    }

    private int drawShard() {
        return random.drawElement(cluster.getShards());
    }

    private void injectInto(Machine machine) {
        boolean isSpared = sparesGateways && machine.getSpec().kind() == ProcessKind.GATEWAY;
        machineFaults.inject(isSpared ? MachineFaults.Kind.ORDERLY_STOP : random.drawElement(machineKinds), machine);
    }

    private void injectIntoPrimary() {
        injectInto(cluster.getPrimary(drawShard()));
    }

    private void injectIntoWitness() {
        injectInto(random.drawElement(cluster.getMachines(ProcessKind.WITNESS)));
    }

    private void injectIntoGateway() {
        injectInto(random.drawElement(cluster.getMachines(ProcessKind.GATEWAY)));
    }

    /** Loses one kind of a recorder's messages, and soon afterwards hits the gateway of its site, the recorder, or both. */
    private void disturbRecorder() {
        Machine recorder = random.drawElement(cluster.getMachines(ProcessKind.WITNESS));
        MessageCase kind = random.drawElement(List.of(
                MessageCase.RECORDER_PROBE_REPLY,
                MessageCase.GRANT_REQUEST,
                MessageCase.GRANT_REPLY,
                MessageCase.GRANT_REPORT));
        clock.blockPackets(
                "recorder-messages-blocked",
                List.of(recorder.getName(), kind),
                packet -> packet.hasKind(kind) && packet.involves(recorder.getName()));
        for (Machine machine : cluster.getMachines(recorder.getSite())) {
            if ((machine.equals(recorder) || machine.getSpec().kind() == ProcessKind.GATEWAY)
                    && random.drawChance(0.6)) {
                world.scheduler().schedule(random.drawLogUniform(20, 2_000), () -> {
                    if (active) {
                        injectInto(machine);
                    }
                });
            }
        }
    }

    /** Makes routers relay, and aims a fault at one end of a relayed message. */
    private void disturbRelay(PartialFaults partialFaults) {
        partialFaults.cutPrimary();
        armedTriggers.add(MessageCase.RELAY);
    }

    private void injectIntoAnyMachine() {
        injectInto(random.drawElement(cluster.getMachines()));
    }

    /** Aims a fault at a step of the protocol, and often starts the failover that leads there. */
    private void armTrigger() {
        armedTriggers.add(
                random.drawChance(0.3) ? random.drawElement(TRIGGER_RECORDS) : random.drawElement(TRIGGER_MESSAGES));
        if (random.nextBoolean()) {
            injectIntoPrimary();
        }
    }

    private void fireTrigger(Enum<?> trigger, Supplier<Machine> target) {
        if (armedTriggers.contains(trigger) && random.nextBoolean()) {
            armedTriggers.remove(trigger);
            Machine machine = target.get();
            world.scheduler().schedule(random.drawLogUniform(1, 200) - 1, () -> {
                if (active) {
                    world.trace()
                            .recordEvent(
                                    "fault.aimed-at." + trigger.name().toLowerCase(Locale.ROOT), machine.getName());
                    injectInto(machine);
                }
            });
        }
    }

    private void stallReplication() {
        int shard = drawShard();
        Set<String> followers = cluster.getNodes(shard).stream()
                .filter(_ -> random.drawChance(0.8))
                .map(Machine::getName)
                .collect(Collectors.toCollection(TreeSet::new));
        boolean sparesWitnesses = random.drawChance(0.4);
        Set<String> nodes =
                cluster.getNodes(shard).stream().map(Machine::getName).collect(Collectors.toSet());
        clock.blockPackets(
                sparesWitnesses ? "node-stream-stall" : "replication-stall",
                followers,
                packet -> packet.isReplication()
                        && followers.contains(packet.destination())
                        && (!sparesWitnesses || nodes.contains(packet.source())));
    }

    private void partitionSites() {
        List<Site> sites = new ArrayList<>(List.of(Site.values()));
        Collections.shuffle(sites, random);
        List<Machine> side = cluster.getMachines(sites.getFirst());
        boolean isComplete = random.nextBoolean();
        List<Machine> otherSide = isComplete ? cluster.getOtherMachines(side) : cluster.getMachines(sites.getLast());
        injectPartition(sites.getFirst() + " | " + (isComplete ? "others" : sites.getLast()), side, otherSide);
    }

    private void partitionAtRandom() {
        List<Machine> side = cluster.findMachines(_ -> random.drawChance(0.35));
        injectPartition(side.stream().map(Machine::getName).toList(), side, cluster.getOtherMachines(side));
    }

    private void injectPartition(Object description, List<Machine> side, List<Machine> otherSide) {
        switch (random.nextInt(5)) {
            case 0 ->
                clock.blockPackets("outbound-partition", description, SimulatedCluster.matchDirection(side, otherSide));
            case 1 ->
                clock.blockPackets("inbound-partition", description, SimulatedCluster.matchDirection(otherSide, side));
            default -> clock.blockPackets("partition", description, SimulatedCluster.matchPartition(side, otherSide));
        }
    }

    private void loseSite() {
        Site site = random.drawElement(List.of(Site.values()));
        List<Machine> machines = cluster.getMachines(site);
        boolean destroys = random.nextBoolean() && budget.tryAcquire(machines);
        world.trace().recordEvent(destroys ? "fault.site-destroyed" : "fault.site-power-cut", site);
        machines.forEach(destroys ? Machine::destroy : Machine::cutPower);
        clock.undoLater(() -> machines.forEach(Machine::start));
    }

    private void cutAllPower() {
        world.trace().recordEvent("fault.cluster-power-cut");
        for (Machine machine : cluster.getMachines()) {
            machine.cutPower();
            world.scheduler().schedule(random.nextLong(1_500), () -> {
                if (active) {
                    machine.start();
                }
            });
        }
    }

    private void addNetworkNoise() {
        NetworkNoise noise = new NetworkNoise(
                drawProbability(0.2), drawProbability(0.2), drawProbability(0.3), random.drawLogUniform(5, 5_000));
        clock.switchOn("network-noise", noise, on -> cluster.getNetwork().setNoise(on ? noise : NetworkNoise.NONE));
    }

    private void dropMessageKind() {
        MessageCase kind = random.drawElement(List.of(MessageCase.values()));
        if (kind != MessageCase.MESSAGE_NOT_SET) {
            clock.blockPackets("message-kind-blocked", kind, packet -> packet.hasKind(kind));
        }
    }

    /** Blocks a few directed links between a shard's nodes and the witnesses, which splits their logs and promises. */
    private void blockLinks() {
        List<Machine> nodes = cluster.getNodes(drawShard());
        for (Machine witness : cluster.getMachines(ProcessKind.WITNESS)) {
            List<Machine> side =
                    nodes.stream().filter(_ -> random.nextBoolean()).toList();
            if (random.nextBoolean()) {
                injectPartition(
                        witness.getName() + " | "
                                + side.stream().map(Machine::getName).toList(),
                        List.of(witness),
                        side);
            }
        }
    }

    /** A disk from before the restore of a backup would not be a rolled-back disk of the restored history, but a foreign one. */
    public void forgetRolledBackDisks() {
        machineFaults.resetSavedDisks();
    }

    public void savePreRestoreDisks() {
        machineFaults.savePreRestoreDisks();
    }

    /** Starts one machine on its disk from {@link #savePreRestoreDisks}, if it may lose its data. */
    public void returnPreRestoreDisk() {
        // The processes of the lost history have ended, so nothing can deliver their messages to that disk's process.
        packetSample.clear();
        machineFaults.returnPreRestoreDisk();
    }

    /** No connection outlasts the restart of both its ends, and an undeclared restore uses the lost epochs again. */
    public void forgetOldPackets() {
        packetSample.clear();
    }

    /** Delivers a sample of old packets again, which may reach later epochs and later incarnations. */
    private void replayPackets() {
        world.trace().recordEvent("fault.old-packets");
        packetSample
                .getPackets()
                .forEach(packet -> world.scheduler().schedule(random.nextLong(MAX_REPLAY_DELAY_MS), () -> {
                    if (active) {
                        cluster.getNetwork().route(packet);
                    }
                }));
    }

    private void disturbBank() {
        boolean isBounded = cluster.getTopology().getSetting(Setting.PROVIDER_REQUEST_BOUND_MS) > 0;
        BankFaults bankFaults = new BankFaults(
                drawProbability(0.6),
                drawProbability(0.2),
                drawProbability(0.3),
                drawProbability(0.3),
                drawProbability(0.3),
                random.drawLogUniform(100, isBounded ? MAX_BOUNDED_HOLD_MS : MAX_UNBOUNDED_HOLD_MS),
                random.nextBoolean() ? 0 : random.nextLong(MAX_VISIBILITY_DELAY_MS),
                drawProbability(0.2),
                drawProbability(0.1));
        clock.switchOn("bank", bankFaults, on -> cluster.getBank().setFaults(on ? bankFaults : BankFaults.NONE));
    }

    private void disconnectBank() {
        String gateway =
                random.drawElement(cluster.getMachines(ProcessKind.GATEWAY)).getName();
        clock.switchOn("bank-disconnected", gateway, on -> cluster.getBank().setConnected(gateway, !on));
    }

    private void switchOver() {
        int shard = drawShard();
        operator.switchOver(
                shard,
                random.nextBoolean()
                        ? ""
                        : random.drawElement(cluster.getNodes(shard)).getName());
    }

    /** Asks one or two nodes to start a candidacy at the same time. */
    private void failOver() {
        List<Machine> nodes = cluster.getNodes(drawShard());
        operator.failOver(random.drawElement(nodes));
        if (random.nextBoolean()) {
            operator.failOver(random.drawElement(nodes));
        }
    }

    private double drawProbability(double maximum) {
        return random.nextBoolean() ? 0 : random.nextDouble(maximum);
    }
}
