package dev.payoutdb.testbed.chaos;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.SlowLink;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps from which one {@link Fault} is built. It starts from a cluster with full redundancy. */
final class Injection {
    static final List<String> SITES = List.of(LocalCluster.EAST, LocalCluster.WEST, LocalCluster.CENTRAL);

    private static final int MAX_BURST_PAYOUTS = 3000;
    private static final int HOLD_MS = 3000;
    private static final List<String> PROVIDER_FAULTS = List.of(
            "throttle_probability",
            "lost_request_probability",
            "lost_reply_probability",
            "error_after_acceptance_probability",
            "hold_probability");

    private final LocalCluster cluster;
    private final LoadGenerator generator;
    private final ChaosOperator operator;
    private final ApiClient api;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final Set<String> stopped = new LinkedHashSet<>();
    private final Set<String> paused = new LinkedHashSet<>();
    private final List<Runnable> partialFaultRepairs = new ArrayList<>();
    private final int firstPayoutIndex;
    private List<Shard> shards;
    private long deliveryFaultStartMicros;
    private boolean providerFaulty;

    Injection(
            LocalCluster cluster,
            LoadGenerator generator,
            ChaosOperator operator,
            List<Shard> shards,
            RandomGenerator random,
            Consumer<String> log) {
        this.cluster = cluster;
        this.generator = generator;
        this.operator = operator;
        this.api = new ApiClient(generator.getEndpoints());
        this.shards = shards;
        this.firstPayoutIndex = generator.getHistory().getPayoutCount();
        this.random = random;
        this.log = log;
    }

    /** Returns one shard, or all of them. */
    List<Shard> pickShards() {
        return random.nextBoolean() ? shards : List.of(pickOne(shards));
    }

    /** Returns the shards whose primary is in the same site as that of a random shard. */
    List<Shard> pickShardsOfOneSite() {
        String site = getPrimarySite(pickOne(shards));
        return shards.stream()
                .filter(shard -> getPrimarySite(shard).equals(site))
                .toList();
    }

    String getPrimarySite(Shard shard) {
        return requireNonNull(cluster.getClusterFile()
                .getProcess(requireNonNull(shard.primary()))
                .site());
    }

    static List<String> getPrimaries(List<Shard> shards) {
        return shards.stream().map(shard -> requireNonNull(shard.primary())).toList();
    }

    static List<String> getStandbys(List<Shard> shards) {
        return shards.stream().map(shard -> requireNonNull(shard.standby())).toList();
    }

    List<String> getProcesses(Predicate<ClusterProcess> filter) {
        return cluster.getClusterFile().getProcessNames(filter);
    }

    List<String> getSiteProcesses(String site) {
        return getProcesses(process -> site.equals(process.site()));
    }

    List<String> pickProcess(String kind) {
        return List.of(pickOne(getProcesses(process -> process.kind().equals(kind))));
    }

    List<String> pickFollower() {
        return List.of(pickOne(getProcesses(process -> process.kind().equals(ClusterProcess.NODE)
                && !getPrimaries(shards).contains(process.name()))));
    }

    /** Returns a process of the product that is neither stopped nor paused, in half of the calls a primary or standby. */
    List<String> pickActiveProcess() {
        List<String> active = getProcesses(process ->
                process.site() != null && !stopped.contains(process.name()) && !paused.contains(process.name()));
        List<String> leaders = Stream.concat(getPrimaries(shards).stream(), getStandbys(shards).stream())
                .filter(active::contains)
                .toList();
        return List.of(pickOne(random.nextBoolean() && !leaders.isEmpty() ? leaders : active));
    }

    <T> T pickOne(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    boolean pickBoolean() {
        return random.nextBoolean();
    }

    void sleepBetween(int minimumMs, int maximumMs) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(minimumMs, maximumMs)));
    }

    /** Stalls the standbys or all followers, and submits a burst. One call in five leaves the natural gap. */
    void createGap(List<Shard> targets) {
        if (random.nextInt(5) == 0) {
            return;
        }
        for (Shard shard : targets) {
            stallReplication(
                    random.nextInt(3) == 0
                            ? ReplicationScope.ofFollower(requireNonNull(shard.standby()))
                            : ReplicationScope.ofShard(shard.shard()));
        }
        sleepBetween(100, 1000);
        int payoutCount = random.nextInt(1, MAX_BURST_PAYOUTS);
        log.accept("submit %d payouts".formatted(payoutCount));
        generator.submitPayroll(generator.createPayroll(
                payoutCount,
                targets.size() == 1 ? OptionalInt.of(targets.getFirst().shard()) : OptionalInt.empty()));
    }

    /** Sends every payout since the start of this injection again. */
    void resubmitPayouts() {
        Payroll payroll = new Payroll(firstPayoutIndex, generator.getHistory().getPayoutCount() - firstPayoutIndex);
        log.accept("resubmit: " + generator.submitPayroll(payroll));
    }

    /** Copies the disk of the stopped process {@code name}. */
    void copyDisk(String name) {
        log.accept("copy the disk of " + name);
        Path source = cluster.getClusterFile().getProcess(name).dataDirectory();
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, getDiskCopy().resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces the disk of the stopped process {@code name} with the copy. */
    void restoreDisk(String name) {
        log.accept("restore the old disk of " + name);
        Path directory = cluster.getClusterFile().getProcess(name).dataDirectory();
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(getDiskCopy(), directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Also waits for the coordinators' quorum, so that the next fault stays within the assumptions. */
    @CanIgnoreReturnValue
    List<Shard> waitForRedundancy() {
        operator.waitForRedundancy();
        cluster.awaitReady();
        shards = operator.waitForRedundancy();
        return shards;
    }

    void stallReplication(ReplicationScope scope) {
        log.accept("stall " + scope);
        cluster.stallReplication(scope);
    }

    void kill(List<String> names) {
        kill(pickOne(List.of(Death.values())), names);
    }

    void kill(Death death, List<String> names) {
        log.accept("kill " + names + " " + death);
        stopped.addAll(names);
        cluster.kill(death, names.toArray(String[]::new));
    }

    void destroy(List<String> names) {
        Death death = pickOne(List.of(Death.values()));
        log.accept("destroy " + names + " " + death);
        stopped.addAll(names);
        cluster.destroy(death, names.toArray(String[]::new));
    }

    void terminate(List<String> names) {
        log.accept("terminate " + names);
        stopped.addAll(names);
        cluster.terminate(names.toArray(String[]::new));
    }

    void pause(List<String> names) {
        log.accept("pause " + names);
        if (!Collections.disjoint(names, getProcesses(process -> process.kind().equals(ClusterProcess.GATEWAY)))) {
            beginDeliveryFault();
        }
        paused.addAll(names);
        cluster.pause(names.toArray(String[]::new));
    }

    /** Blocks what {@code target} sends to the sites, what it receives from them, or both. A site still reaches itself. */
    void isolate(String target, boolean outbound, boolean inbound) {
        log.accept("isolate %s outbound=%b inbound=%b".formatted(target, outbound, inbound));
        for (String site : SITES) {
            if (outbound && !site.equals(target)) {
                cluster.partitionOneWay(target, site);
            }
            if (inbound && !site.equals(target)) {
                cluster.partitionOneWay(site, target);
            }
        }
    }

    void partition(String first, String second) {
        log.accept("partition " + first + " " + second);
        cluster.partition(first, second);
    }

    void injectPartialFault(PartialFault fault, Shard shard) {
        log.accept(fault + " in shard " + shard.shard());
        partialFaultRepairs.add(fault.inject(cluster, requireNonNull(shard.primary())));
    }

    void slowLink(String source, String destination) {
        SlowLink link = new SlowLink(source, destination, random.nextInt(500), random.nextInt(30));
        log.accept(link.toString());
        cluster.slowLink(link);
    }

    void injectProviderFaults() {
        Map<String, Number> settings =
                new TreeMap<>(Map.of("hold_ms", HOLD_MS, "visibility_delay_ms", random.nextInt(3) * 1000));
        PROVIDER_FAULTS.forEach(name -> settings.put(name, random.nextInt(3) * 0.05));
        log.accept("provider " + settings);
        beginDeliveryFault();
        providerFaulty = true;
        api.updateProviderSettings(settings);
    }

    /** Requests a {@code failover} or a {@code switchover} through the operator API. */
    void requestPromotion(Shard shard, String action) {
        log.accept(action + " of shard " + shard.shard());
        api.postAction(
                "/v1/shards/%d/%s".formatted(shard.shard(), action),
                Map.of("expected_epoch", shard.epoch(), "reason", "fault test"));
    }

    /** After pinning, it waits for a return that has already begun. */
    void setPrimariesPinned(boolean pinned) {
        shards.forEach(shard -> api.postAction(
                "/v1/shards/%d/%s".formatted(shard.shard(), pinned ? "pin" : "unpin"), Map.of("reason", "fault test")));
        if (pinned) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            waitForRedundancy();
        }
    }

    void waitForFailover(List<Shard> targets) {
        operator.waitForFailover(targets);
        log.accept("failed over");
        sleepBetween(0, 500);
    }

    void startStoppedProcesses() {
        if (!stopped.isEmpty()) {
            log.accept("start " + stopped);
            cluster.start(stopped.toArray(String[]::new));
            stopped.clear();
        }
    }

    /** Returns the processes that have exited though no step stopped them. */
    List<String> findCrashedProcesses() {
        return getProcesses(process -> !stopped.contains(process.name()) && !cluster.isRunning(process.name()));
    }

    /** Ends every fault of this injection. */
    void repair() {
        if (!paused.isEmpty()) {
            cluster.resume(paused.toArray(String[]::new));
        }
        log.accept("repair");
        partialFaultRepairs.forEach(Runnable::run);
        partialFaultRepairs.clear();
        cluster.heal();
        cluster.resumeReplication(ReplicationScope.ALL);
        if (providerFaulty) {
            api.updateProviderSettings(Stream.concat(PROVIDER_FAULTS.stream(), Stream.of("visibility_delay_ms"))
                    .collect(Collectors.toMap(name -> name, _ -> 0)));
        }
        if (deliveryFaultStartMicros != 0) {
            generator
                    .getHistory()
                    .recordDeliveryFault(
                            deliveryFaultStartMicros,
                            generator.getHistory().getTimeMicros() + (providerFaulty ? HOLD_MS * 1000L : 0));
        }
        paused.clear();
        providerFaulty = false;
        deliveryFaultStartMicros = 0;
        startStoppedProcesses();
    }

    private Path getDiskCopy() {
        return cluster.getDirectory().resolve("old-disk-" + firstPayoutIndex);
    }

    private void beginDeliveryFault() {
        if (deliveryFaultStartMicros == 0) {
            deliveryFaultStartMicros = generator.getHistory().getTimeMicros();
        }
    }
}
