package dev.payoutdb.simulation;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.simulation.audit.BankLogAudit;
import dev.payoutdb.simulation.audit.FinalAudit;
import dev.payoutdb.simulation.audit.ShardListing;
import dev.payoutdb.simulation.audit.WholeRecordAudit;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.external.SettlementBehavior;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.faults.BankIncidents;
import dev.payoutdb.simulation.faults.DifferingFiles;
import dev.payoutdb.simulation.faults.RandomFaults;
import dev.payoutdb.simulation.faults.RollingUpgrade;
import dev.payoutdb.simulation.faults.WitnessContents;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.OperatorRoutine;
import dev.payoutdb.simulation.workload.PayRunWorkload;
import dev.payoutdb.simulation.workload.PaydayWorkload;
import dev.payoutdb.simulation.workload.PayrollWorkload;
import dev.payoutdb.simulation.workload.RandomWorkload;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run, determined by its seed: a random cluster, traffic under random faults, and then the final audit. */
public final class Simulation {
    private static final long MIN_FAULT_PHASE_MS = 5_000;
    private static final long MAX_FAULT_PHASE_MS = 20_000;
    private static final long STEP_TIMEOUT_MS = 60_000;
    private static final long RETRY_INTERVAL_MS = 3_000;
    private static final long MAX_SETTLEMENT_DELAY_MS = 15_000;
    private static final int RECENT_RECEIPT_COUNT = 20;

    private final Mode mode;
    private final WitnessContents contents;
    private final SeededRandom random;
    private final SimulatedCluster cluster;
    private final Clients clients;
    private final Operator operator;
    private final RandomWorkload workload;
    private final OperatorRoutine routine;
    private final RandomFaults faults;
    private final @Nullable RollingUpgrade upgrade;
    private final FinalAudit audit;
    private final PayRunWorkload payRuns;
    private @Nullable UndetectedRollback rollback;
    private final PayrollWorkload payrolls;
    private final PaydayWorkload paydays;

    /** What a run adds to the random faults. The seed's last decimal digit selects it. */
    public enum Mode {
        STANDARD,
        /** At the end, an operator pays by other means during an outage of the bank. */
        BANK_OUTAGE,
        /** At the end, the bank's URL leads to its sandbox for a while. */
        SANDBOX,
        /** The provider's contract bounds a request's lifetime, so no payout may stay uncertain. */
        PROVIDER_BOUND,
        /** At the end, one site is destroyed permanently under load. */
        SITE_LOSS,
        /** All witnesses are in east. East is lost, and an operator forces a failover. */
        FORCED_FAILOVER,
        /** Every disk is lost, and the cluster is restored from backups that its shards took at different times. */
        RESTORE,
        /** Every disk is replaced by a cold copy, and nobody tells the cluster. */
        UNDECLARED_RESTORE,
        /** Rolled-back disks are put back while nothing is sent, and some stopped nodes return with the lost history. */
        UNDETECTED_ROLLBACK;

        public static Mode forSeed(long seed) {
            return switch (Math.floorMod(seed, 10)) {
                case 4 -> Math.floorMod(seed, 20) < 10 ? BANK_OUTAGE : SANDBOX;
                case 5 -> UNDETECTED_ROLLBACK;
                case 6 -> Math.floorMod(seed, 20) < 10 ? RESTORE : UNDECLARED_RESTORE;
                case 7 -> PROVIDER_BOUND;
                case 8 -> SITE_LOSS;
                case 9 -> FORCED_FAILOVER;
                default -> STANDARD;
            };
        }
    }

    /**
     * The result of one run.
     *
     * @param violation null if every check passed
     */
    public record Outcome(
            long seed, @Nullable Violation violation, long simulatedMs, long eventCount, Map<String, Long> coverage) {}

    /** The bank of every fourth block of 20 seeds settles later, so that every mode meets it. */
    private static boolean settlesLater(long seed) {
        return Math.floorMod(seed, 80) >= 60;
    }

    /** Two of seven blocks of 10 seeds have a rolling upgrade, so that every mode and every bank meets it. */
    private static boolean hasUpgrade(long seed) {
        return Math.floorMod(seed, 70) >= 50;
    }

    private Simulation(World world, Mode mode, boolean settlesLater, boolean hasUpgrade) {
        this.mode = mode;
        random = world.random().split();
        ClusterConfig config = ClusterConfig.drawRandom(random);
        if (mode == Mode.PROVIDER_BOUND) {
            config.set(Setting.PROVIDER_REQUEST_BOUND_MS, RandomFaults.PROVIDER_BOUND_MS);
        } else if (mode == Mode.FORCED_FAILOVER) {
            config.setOneRegionWitnesses();
        }
        if (settlesLater) {
            config.set(Setting.SETTLEMENT_TIMEOUT_MS, random.nextLong(1_000, MAX_SETTLEMENT_DELAY_MS));
        }
        contents = WitnessContents.drawContents(random, config);
        cluster = new SimulatedCluster(world, config);
        contents.applyTo(cluster, config);
        if (settlesLater) {
            cluster.getBank()
                    .settleLater(new SettlementBehavior(
                            random.drawChance(0.3)
                                    ? BankCapabilities.ReceiptList.CHANGING
                                    : BankCapabilities.ReceiptList.APPEND_ONLY,
                            MAX_SETTLEMENT_DELAY_MS,
                            true));
        }
        DifferingFiles.scheduleEdits(cluster, world.random().split());
        upgrade = hasUpgrade ? new RollingUpgrade(cluster) : null;
        clients = new Clients(cluster);
        operator = new Operator(cluster);
        workload = new RandomWorkload(clients);
        routine = new OperatorRoutine(operator, clients);
        faults = new RandomFaults(cluster, operator);
        audit = new FinalAudit(cluster, clients, operator);
        payRuns = new PayRunWorkload(clients, operator);
        routine.setCancellations(payRuns.getCancellations());
        payrolls = new PayrollWorkload(clients, operator, payRuns.getCancellations());
        paydays = new PaydayWorkload(clients, operator, payRuns.getCancellations());
    }

    public static Outcome runSeed(long seed) {
        return runSeed(seed, Trace.Level.OFF, _ -> {});
    }

    public static Outcome runSeed(long seed, Trace.Level traceLevel, Consumer<String> traceOutput) {
        World world = World.create(seed, traceLevel, traceOutput);
        Violation violation = null;
        try {
            new Simulation(world, Mode.forSeed(seed), settlesLater(seed), hasUpgrade(seed)).run();
        } catch (Violation e) {
            violation = e;
        } catch (RuntimeException e) {
            violation = new Violation("harness-exception", e.toString(), e);
        }
        Scheduler scheduler = world.scheduler();
        return new Outcome(
                seed,
                violation,
                scheduler.getNowMs(),
                scheduler.getEventCount(),
                world.trace().getCoverage());
    }

    private void run() {
        if (random.nextBoolean()) {
            cluster.getBank().stateOriginEcho(true);
        } else {
            cluster.getBank().omitReturnsFromLookups();
        }
        cluster.healAll();
        routine.setResolving(random.drawChance(0.3));
        routine.start();
        BooleanSupplier keepsRecords = () -> workload.isRunning() && (rollback == null || !rollback.isInLostHistory());
        payRuns.startInSomeRuns(keepsRecords);
        payrolls.startInSomeRuns(keepsRecords);
        paydays.startInSomeRuns(
                keepsRecords,
                EnumSet.of(Mode.FORCED_FAILOVER, Mode.RESTORE, Mode.UNDECLARED_RESTORE, Mode.UNDETECTED_ROLLBACK)
                        .contains(mode));
        workload.start();
        if (random.drawChance(0.9)) {
            cluster.runFor(random.nextLong(1_000, 2_000));
        }
        long faultPhaseMs = random.nextLong(MIN_FAULT_PHASE_MS, MAX_FAULT_PHASE_MS);
        if (upgrade != null) {
            upgrade.start(faultPhaseMs);
        }
        runFaultPhase(faultPhaseMs);
        switch (mode) {
            case STANDARD, PROVIDER_BOUND -> {}
            case BANK_OUTAGE -> prepareBankIncidents().payManuallyDuringOutage();
            case SANDBOX -> prepareBankIncidents().routeToSandbox();
            case SITE_LOSS -> destroySite();
            case FORCED_FAILOVER -> forceFailover();
            case RESTORE -> restoreBackups();
            case UNDECLARED_RESTORE -> restoreColdCopy();
            case UNDETECTED_ROLLBACK -> rollBackUndetected();
        }
        workload.stop();
        routine.setResolving(false);
        audit.verifyShardsPay();
        if (upgrade != null) {
            upgrade.verifyCompletion();
        }
        payrolls.finishPayrolls();
        paydays.finishRuns();
        List<ShardListing> listings = audit.verifyConvergence();
        payrolls.verifyNetPayments();
        for (int shard : cluster.getShards()) {
            listings.get(shard).payouts().forEach(payRuns.getCancellations()::verifyFinalRow);
            payRuns.getFeed(shard).verifyComplete(listings.get(shard).payouts());
        }
        if (contents == WitnessContents.WHOLE_RECORDS
                && cluster.getShards().stream()
                        .allMatch(shard -> findForcedLedger(shard).isEmpty())) {
            WholeRecordAudit.verifyEntriesRecovered(listings, clients.getWrites());
        }
        BankLogAudit bankLog = new BankLogAudit(cluster, audit);
        bankLog.verifyNoFalseAlarm();
        if (mode == Mode.STANDARD && random.drawChance(0.2)) {
            bankLog.verifyFaultsAreReported(random.drawElement(cluster.getShards()));
        }
    }

    private void runFaultPhase(long durationMs) {
        faults.start();
        cluster.runFor(durationMs);
        faults.stop();
        cluster.healAll();
        // An orderly stop that a pause or a drain has delayed is still a fault.
        cluster.runUntil(
                "every orderly stop ends",
                STEP_TIMEOUT_MS,
                () -> cluster.findMachines(Machine::isStopping).isEmpty());
        cluster.healAll();
        cluster.runUntil(
                "every damaged store is repaired",
                STEP_TIMEOUT_MS,
                () -> cluster.findMachines(machine -> machine.getStore().hasDamage())
                        .isEmpty());
    }

    /** Lets the cluster regain full redundancy, and then builds up a gap under traffic. Returns the stall. */
    private PacketFilter prepareGap() {
        regainRedundancy();
        boolean stallsAll = random.nextBoolean();
        PacketFilter stall = cluster.getNetwork()
                .dropPackets(packet -> packet.isReplication()
                        && (stallsAll
                                || cluster.getMachine(packet.destination()).getSite() == Site.WEST));
        cluster.runFor(random.drawLogUniform(50, 3_000));
        return stall;
    }

    private BankIncidents prepareBankIncidents() {
        regainRedundancy();
        return new BankIncidents(cluster, operator, workload);
    }

    private void regainRedundancy() {
        workload.stop();
        routine.setResolving(false);
        audit.verifyShardsPay();
        audit.verifyConvergence();
        workload.start();
    }

    private void restoreBackups() {
        regainRedundancy();
        List<ShardBackup> backups = new ArrayList<>();
        for (int shard : cluster.getShards()) {
            cluster.runFor(random.nextLong(1_000));
            backups.add(ShardBackup.create(random.drawElement(cluster.getNodes(shard))));
        }
        runLostHistory();
        faults.savePreRestoreDisks();
        ShardBackup.restoreCluster(cluster, backups);
        faults.forgetRolledBackDisks();
        faults.getBudget().recordLoss(cluster.getMachines());
        cluster.healAll();
        cluster.runUntil(
                "every shard starts a restore epoch",
                STEP_TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .allMatch(shard -> findForcedLedger(shard).isPresent()));
        runFaultPhase(random.nextLong(MIN_FAULT_PHASE_MS));
        confirmFences();
        regainRedundancy();
        faults.returnPreRestoreDisk();
        runFaultPhase(random.nextLong(MIN_FAULT_PHASE_MS, MAX_FAULT_PHASE_MS));
    }

    private void restoreColdCopy() {
        regainRedundancy();
        cluster.runFor(random.nextLong(1_000));
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        cluster.healAll();
        // A shard that has sent nothing since the copy has no evidence of the restore.
        audit.verifyShardsPay();
        runLostHistory();
        workload.stop();
        image.restoreDisks();
        faults.forgetOldPackets();
        cluster.healAll();
        runFaultPhase(random.nextLong(MIN_FAULT_PHASE_MS));
        cluster.runUntil(
                "every shard detects the restore",
                STEP_TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .allMatch(shard -> findForcedLedger(shard).isPresent()));
        workload.start();
        confirmFences();
        cluster.runFor(random.nextLong(MIN_FAULT_PHASE_MS));
    }

    private void rollBackUndetected() {
        regainRedundancy();
        rollback = new UndetectedRollback(
                cluster,
                clients,
                operator,
                workload,
                faults,
                new UndetectedRollback.Steps(
                        this::runFaultPhase,
                        this::confirmFences,
                        shard -> payRuns.getFeed(shard).readPage(Integer.MAX_VALUE, _ -> {})));
        rollback.run();
    }

    private void runLostHistory() {
        for (int count = random.nextInt(3); count > 0; count--) {
            operator.switchOver(random.drawElement(cluster.getShards()), "");
            cluster.runFor(random.nextLong(2_000));
        }
        cluster.runFor(random.drawLogUniform(50, 3_000));
    }

    private void destroySite() {
        PacketFilter stall = prepareGap();
        Site site =
                random.drawChance(0.7) ? cluster.getPrimary(0).getSite() : random.drawElement(List.of(Site.values()));
        cluster.getWorld().trace().recordEvent("fault.site-lost-for-good", site);
        cluster.getMachines(site).forEach(Machine::destroy);
        stall.remove();
        cluster.runFor(random.nextLong(4_000));
        declareLost(site);
    }

    /** Witnesses keep everything for a region until it is declared lost. Large ones can do without the declaration. */
    private void declareLost(Site site) {
        if (cluster.getTopology().getSetting(Setting.WITNESS_CAPACITY_BYTES)
                        < Setting.WITNESS_CAPACITY_BYTES.getDefaultValue()
                || random.nextBoolean()) {
            operator.declareSite(site, true);
        }
    }

    private void forceFailover() {
        PacketFilter stall = prepareGap();
        if (random.drawChance(0.3)) {
            createReplacementChains();
        }
        if (random.drawChance(0.3)) {
            invalidateRecentReceipts();
        }
        List<Machine> east = cluster.getMachines(Site.EAST);
        // Each machine that keeps its disk returns later, as a waived witness or a forked node.
        double diskSurvivalProbability = random.drawElement(List.of(0.0, 0.3, 1.0, 1.0));
        // Lost payouts that the bank has are rebuilt from its receipts, and need no salvage.
        PacketFilter pulls =
                cluster.getNetwork().dropPackets(packet -> packet.envelope().hasPull());
        cluster.runFor(random.nextBoolean() ? 0 : random.drawLogUniform(200, 2_000));
        pulls.remove();
        // The forced failover retires the witnesses of east, so no primary will ever readmit them.
        faults.getBudget()
                .recordLoss(east.stream()
                        .filter(machine -> machine.getSpec().kind() != ProcessKind.WITNESS)
                        .toList());
        // The spare witnesses are empty until the forced primaries have admitted them.
        faults.getBudget()
                .recordLoss(cluster.findMachines(
                        machine -> machine.getSpec().witnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP)));
        for (Machine machine : east) {
            if (random.drawChance(diskSurvivalProbability)) {
                machine.cutPower();
            } else {
                machine.destroy();
            }
        }
        stall.remove();
        cluster.runFor(random.nextLong(3_000));
        for (int shard : cluster.getShards()) {
            // A node that returns meanwhile may have the longest log, and the refusal then names it as the target.
            repeatUntil(
                    "a forced epoch starts",
                    () -> findForcedLedger(shard).isPresent(),
                    () -> operator.forceFailoverAsAdvised(
                            random.drawElement(cluster.getNodes(shard).stream()
                                    .filter(Machine::isRunning)
                                    .toList()),
                            ClusterConfig.SPARE_WITNESS_GROUP));
        }
        if (random.nextBoolean()) {
            runFaultPhase(random.nextLong(MIN_FAULT_PHASE_MS));
        }
        confirmFences();
        if (random.nextBoolean()) {
            cluster.healAll();
            runFaultPhase(random.nextLong(MIN_FAULT_PHASE_MS));
        } else {
            declareLost(Site.EAST);
        }
    }

    /** Loses half of the requests to the bank, while an operator cancels and replaces their payouts. */
    private void createReplacementChains() {
        cluster.getBank().setFaults(BankFaults.createLostRequests(0.5));
        routine.setResolving(true);
        cluster.runFor(random.nextLong(MIN_FAULT_PHASE_MS, MAX_FAULT_PHASE_MS));
        routine.setResolving(false);
        cluster.getBank().clearFaults();
    }

    /** Makes some of the newest receipts unreadable, in some runs with their keys. Their sends probably lie in the unknown range. */
    private void invalidateRecentReceipts() {
        SimulatedBank bank = cluster.getBank();
        Consumer<String> invalidate = random.drawChance(0.3) ? bank::invalidateReceiptAndKey : bank::invalidateReceipt;
        bank.getReceipts().reversed().stream()
                .limit(RECENT_RECEIPT_COUNT)
                .filter(_ -> random.nextBoolean())
                .forEach(receipt -> invalidate.accept(receipt.getIdempotencyKey()));
    }

    /** Does what the operator's confirmation states: no old gateway runs, and the bank holds no request. */
    private void confirmFences() {
        for (Machine gateway : cluster.getMachines(ProcessKind.GATEWAY)) {
            if (gateway.isRunning()) {
                gateway.crash();
                gateway.start();
            }
        }
        cluster.runUntil("the bank has logged every held request", STEP_TIMEOUT_MS, cluster.getBank()::isSettled);
        routine.keepConfirmingFences();
        for (int shard : cluster.getShards()) {
            for (LedgerModel ledger :
                    List.copyOf(cluster.getModel(shard).getLedgers().values())) {
                repeatUntil(
                        "the fence is confirmed",
                        () -> !ledger.isForced() || ledger.isFenceConfirmed(),
                        () -> operator.confirmFence(shard, ledger.getEpoch()));
            }
        }
    }

    private Optional<LedgerModel> findForcedLedger(int shard) {
        return cluster.getModel(shard).getLedgers().descendingMap().values().stream()
                .filter(LedgerModel::isForced)
                .findFirst();
    }

    private void repeatUntil(String description, BooleanSupplier condition, Runnable request) {
        for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += RETRY_INTERVAL_MS) {
            verify(elapsedMs < STEP_TIMEOUT_MS, "no-progress", "Not within %s ms: %s", STEP_TIMEOUT_MS, description);
            request.run();
            cluster.tryRunUntil(condition, RETRY_INTERVAL_MS);
        }
    }
}
