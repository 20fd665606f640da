package dev.payoutdb.testbed.chaos;

import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The faults of a chaos run. Each loses the data of at most one witness and one coordinator. */
public enum Fault {
    KILL_PRIMARY(3, Effect.FAILOVER),
    DESTROY_PRIMARY(4, Effect.FAILOVER),
    RESTART_PRIMARY(2, Effect.FAILOVER),
    PAUSE_PRIMARY(3, Effect.FAILOVER),
    RESUME_PRIMARY_DURING_FAILOVER(2, Effect.FAILOVER),
    ISOLATE_PRIMARY(2, Effect.FAILOVER),
    ISOLATE_PRIMARY_ONE_WAY(2, Effect.FAILOVER),
    KILL_PRIMARY_AND_STANDBY(1, Effect.FAILOVER),
    CHAINED_FAILOVER(4, Effect.FAILOVER),
    CHAINED_CRASH(2, Effect.FAILOVER),
    TERMINATE_PRIMARY(2, Effect.FAILOVER),
    OPERATOR_FAILOVER(1, Effect.FAILOVER),
    SWITCHOVER(1, Effect.FAILOVER),
    LOSE_WITNESS_AND_PRIMARY(2, Effect.FAILOVER),
    LOSE_COORDINATOR_AND_PRIMARY(1, Effect.FAILOVER),
    TERMINATE_GATEWAY_AND_KILL_PRIMARY(1, Effect.FAILOVER),
    ISOLATE_SITE(2, Effect.FAILOVER),
    OLD_DISK_AND_KILL_PRIMARY(3, Effect.FAILOVER),
    LONG_OUTAGE(1, Effect.FAILOVER),
    SLOW_PRIMARY(2, Effect.FAILOVER),
    CUT_PRIMARY(2, Effect.FAILOVER),
    SLOW_LINK(1, Effect.FAILOVER),
    OVERLAPPING_FAULTS(5, Effect.UNCERTAIN_PAYOUTS),
    DESTROY_SITE_AND_RESUBMIT(2, Effect.UNCERTAIN_PAYOUTS),
    LOSE_GATEWAY_AND_PRIMARY(2, Effect.UNCERTAIN_PAYOUTS),
    PAUSE_GATEWAY_AND_KILL_PRIMARY(1, Effect.UNCERTAIN_PAYOUTS),
    PROVIDER_FAULTS_AND_KILL_PRIMARY(2, Effect.UNCERTAIN_PAYOUTS),
    PAUSE_SITE(1, Effect.UNCERTAIN_PAYOUTS),
    KILL_SITE(1, Effect.UNCERTAIN_PAYOUTS),
    DESTROY_SITE(2, Effect.UNCERTAIN_PAYOUTS),
    DESTROY_SITE_WITHOUT_GATEWAYS(1, Effect.UNCERTAIN_PAYOUTS),
    KILL_ALL_SITES(1, Effect.UNCERTAIN_PAYOUTS),
    SHORT_PAUSE(2, Effect.NONE),
    PARTITION_REGIONS(1, Effect.NONE),
    STALL_REPLICATION(1, Effect.NONE),
    LOSE_FOLLOWER(1, Effect.NONE),
    SLOW_OTHER_PROCESS(1, Effect.NONE),
    KILL_ROUTER(1, Effect.NONE);

    /** The most that a fault may cause. */
    enum Effect {
        NONE,
        FAILOVER,
        /** Failovers, and payouts that stay uncertain because a gateway or the provider lost a request. */
        UNCERTAIN_PAYOUTS
    }

    private final int weight;
    private final Effect effect;

    Fault(int weight, Effect effect) {
        this.weight = weight;
        this.effect = effect;
    }

    int getWeight() {
        return weight;
    }

    Effect getEffect() {
        return effect;
    }

    /** Returns when the fault has lasted long enough. The caller repairs it. */
    void inject(Injection injection) {
        switch (this) {
            case KILL_PRIMARY -> failPrimaries(injection, injection::kill);
            case DESTROY_PRIMARY -> failPrimaries(injection, injection::destroy);
            case RESTART_PRIMARY ->
                failPrimaries(injection, primaries -> {
                    killOrDestroy(injection, primaries);
                    injection.startStoppedProcesses();
                });
            case PAUSE_PRIMARY -> failPrimaries(injection, injection::pause);
            case RESUME_PRIMARY_DURING_FAILOVER -> {
                List<Shard> shards = injection.pickShards();
                injection.createGap(shards);
                injection.pause(Injection.getPrimaries(shards));
                injection.sleepBetween(1300, 2200);
            }
            case ISOLATE_PRIMARY ->
                failPrimaries(
                        injection, primaries -> primaries.forEach(primary -> injection.isolate(primary, true, true)));
            case ISOLATE_PRIMARY_ONE_WAY ->
                failPrimaries(injection, primaries -> {
                    boolean outbound = injection.pickBoolean();
                    primaries.forEach(primary -> injection.isolate(primary, outbound, !outbound));
                });
            case KILL_PRIMARY_AND_STANDBY ->
                failShards(
                        injection,
                        injection.pickShards(),
                        shards -> injection.kill(Stream.concat(
                                        Injection.getPrimaries(shards).stream(), Injection.getStandbys(shards).stream())
                                .toList()));
            case CHAINED_FAILOVER ->
                failShards(injection, injection.pickShards(), shards -> {
                    killOrDestroy(injection, Injection.getPrimaries(shards));
                    // After a silent death, this falls in or just after the recovery of the standby.
                    injection.sleepBetween(1400, 2200);
                    killOrDestroy(injection, Injection.getStandbys(shards));
                    injection.sleepBetween(1500, 2500);
                });
            case CHAINED_CRASH ->
                failShards(injection, injection.pickShards(), shards -> {
                    injection.kill(Death.RESET, Injection.getPrimaries(shards));
                    injection.sleepBetween(0, 400);
                    killOrDestroy(injection, Injection.getStandbys(shards));
                    injection.sleepBetween(1500, 2500);
                });
            case TERMINATE_PRIMARY -> {
                List<Shard> shards = injection.pickShards();
                injection.terminate(Injection.getPrimaries(shards));
                injection.waitForFailover(shards);
            }
            case OPERATOR_FAILOVER ->
                failShards(
                        injection,
                        injection.pickShards(),
                        shards -> shards.forEach(shard -> injection.requestPromotion(shard, "failover")));
            case SWITCHOVER -> {
                List<Shard> shards = injection.pickShards();
                shards.forEach(shard -> injection.requestPromotion(shard, "switchover"));
                injection.waitForFailover(shards);
            }
            case LOSE_WITNESS_AND_PRIMARY -> failWithProcess(injection, ClusterProcess.WITNESS);
            case LOSE_COORDINATOR_AND_PRIMARY -> failWithProcess(injection, ClusterProcess.COORDINATOR);
            case LOSE_GATEWAY_AND_PRIMARY -> failWithProcess(injection, ClusterProcess.GATEWAY);
            case TERMINATE_GATEWAY_AND_KILL_PRIMARY ->
                failPrimaries(injection, primaries -> {
                    injection.kill(primaries);
                    injection.terminate(injection.pickProcess(ClusterProcess.GATEWAY));
                });
            case PAUSE_GATEWAY_AND_KILL_PRIMARY ->
                failPrimaries(injection, primaries -> {
                    injection.pause(injection.pickProcess(ClusterProcess.GATEWAY));
                    injection.kill(primaries);
                });
            case PROVIDER_FAULTS_AND_KILL_PRIMARY -> {
                injection.injectProviderFaults();
                failPrimaries(injection, primaries -> killOrDestroy(injection, primaries));
            }
            case ISOLATE_SITE -> failSite(injection, site -> injection.isolate(site, true, true));
            case PAUSE_SITE -> failSite(injection, site -> injection.pause(injection.getSiteProcesses(site)));
            case KILL_SITE -> failSite(injection, site -> injection.kill(injection.getSiteProcesses(site)));
            case DESTROY_SITE -> failSite(injection, site -> injection.destroy(injection.getSiteProcesses(site)));
            case DESTROY_SITE_WITHOUT_GATEWAYS ->
                failSite(injection, site -> {
                    injection.terminate(
                            injection.getProcesses(process -> process.kind().equals(ClusterProcess.GATEWAY)));
                    injection.destroy(injection.getSiteProcesses(site));
                    // A reconciliation may wait for a source of receipts, so the gateways return before the failover
                    // must end.
                    injection.sleepBetween(4000, 6000);
                    injection.repair();
                });
            case DESTROY_SITE_AND_RESUBMIT -> destroySiteAndResubmit(injection);
            case OLD_DISK_AND_KILL_PRIMARY -> restoreRolledBackDisk(injection);
            case OVERLAPPING_FAULTS -> overlapFaults(injection);
            case LONG_OUTAGE -> {
                // Routers hold writes through a short outage. A long one makes them answer not_committed.
                int shard = injection.pickShards().getFirst().shard();
                injection.kill(injection.getProcesses(process -> Objects.equals(process.shard(), shard)));
                injection.sleepBetween(15_000, 18_000);
            }
            case KILL_ALL_SITES -> {
                injection.createGap(injection.pickShards());
                injection.kill(injection.getProcesses(process -> process.site() != null));
            }
            case SLOW_PRIMARY -> degradePrimary(injection, new PartialFault(pickSlowness(injection), "primary", ""));
            case CUT_PRIMARY -> {
                String peers = injection.pickOne(List.of("routers", "gateways", "gateways"));
                degradePrimary(
                        injection,
                        injection.pickOne(List.of(
                                new PartialFault(PartialFault.Kind.CUT, "primary", peers),
                                new PartialFault(PartialFault.Kind.CUT_ONE_WAY, "primary", peers),
                                new PartialFault(PartialFault.Kind.CUT_ONE_WAY, peers, "primary"))));
            }
            case SLOW_LINK ->
                holdFault(
                        injection,
                        () -> injection.slowLink(
                                injection.pickOne(Injection.getPrimaries(injection.pickShards())),
                                injection.pickActiveProcess().getFirst()));
            case SLOW_OTHER_PROCESS -> {
                List<String> names = injection.pickBoolean()
                        ? injection.pickFollower()
                        : injection.pickProcess(injection.pickOne(
                                List.of(ClusterProcess.WITNESS, ClusterProcess.ROUTER, ClusterProcess.COORDINATOR)));
                injection.injectPartialFault(
                        new PartialFault(pickSlowness(injection), names.getFirst(), ""),
                        injection.pickShards().getFirst());
                injection.sleepBetween(6000, 7000);
            }
            case SHORT_PAUSE -> {
                injection.pause(
                        injection.pickBoolean()
                                ? Injection.getPrimaries(injection.pickShards())
                                : injection.getProcesses(
                                        process -> process.kind().equals(ClusterProcess.WITNESS)));
                injection.sleepBetween(200, 850);
            }
            case PARTITION_REGIONS ->
                holdFault(injection, () -> injection.partition(LocalCluster.EAST, LocalCluster.WEST));
            case STALL_REPLICATION -> holdFault(injection, () -> injection.stallReplication(ReplicationScope.ALL));
            case LOSE_FOLLOWER -> holdFault(injection, () -> killOrDestroy(injection, injection.pickFollower()));
            case KILL_ROUTER ->
                holdFault(injection, () -> injection.kill(injection.pickProcess(ClusterProcess.ROUTER)));
        }
    }

    private static void failShards(Injection injection, List<Shard> shards, Consumer<List<Shard>> action) {
        injection.createGap(shards);
        action.accept(shards);
        injection.waitForFailover(shards);
    }

    private static void failPrimaries(Injection injection, Consumer<List<String>> action) {
        failShards(injection, injection.pickShards(), shards -> action.accept(Injection.getPrimaries(shards)));
    }

    private static void failSite(Injection injection, Consumer<String> action) {
        failShards(
                injection,
                injection.pickShardsOfOneSite(),
                shards -> action.accept(injection.getPrimarySite(shards.getFirst())));
    }

    /** Stops one process of {@code kind}, in half of the cases restarts it, and then kills primaries. */
    private static void failWithProcess(Injection injection, String kind) {
        failPrimaries(injection, primaries -> {
            killOrDestroy(injection, injection.pickProcess(kind));
            if (injection.pickBoolean()) {
                injection.startStoppedProcesses();
            }
            injection.sleepBetween(0, 300);
            injection.kill(primaries);
        });
    }

    /** Resolves the unresolved entries by sending them again, and then loses those bodies in a second failover. */
    private static void destroySiteAndResubmit(Injection injection) {
        failSite(injection, site -> injection.destroy(injection.getSiteProcesses(site)));
        injection.repair();
        injection.waitForRedundancy();
        failShards(injection, injection.pickShards(), shards -> {
            injection.resubmitPayouts();
            killOrDestroy(injection, Injection.getPrimaries(shards));
        });
    }

    /** Copies a disk, lets the process take part in a failover, and then starts it from the copy. */
    private static void restoreRolledBackDisk(Injection injection) {
        List<String> names = injection.pickProcess(
                injection.pickOne(List.of(ClusterProcess.WITNESS, ClusterProcess.NODE, ClusterProcess.COORDINATOR)));
        injection.kill(names);
        injection.copyDisk(names.getFirst());
        injection.repair();
        injection.waitForRedundancy();
        failPrimaries(injection, injection::kill);
        injection.repair();
        injection.waitForRedundancy();
        failPrimaries(injection, primaries -> {
            injection.kill(names);
            injection.restoreDisk(names.getFirst());
            injection.startStoppedProcesses();
            injection.kill(primaries);
        });
    }

    /** Adds and ends faults that lose no data, without a wait for recovery between them. */
    private static void overlapFaults(Injection injection) {
        injection.createGap(injection.pickShards());
        for (int step = 0; step < 8; step++) {
            List<String> names = injection.pickActiveProcess();
            injection
                    .<Runnable>pickOne(List.of(
                            () -> injection.kill(names),
                            () -> injection.kill(names),
                            () -> injection.pause(names),
                            () -> injection.pause(names),
                            () -> injection.isolate(names.getFirst(), true, injection.pickBoolean()),
                            () -> injection.isolate(injection.pickOne(Injection.SITES), injection.pickBoolean(), true),
                            injection::repair))
                    .run();
            injection.sleepBetween(0, 2000);
        }
    }

    /** It does not wait for a promotion, which the backoff after an earlier one may prevent. */
    private static void degradePrimary(Injection injection, PartialFault fault) {
        Shard shard = injection.pickShards().getFirst();
        if (injection.pickBoolean()) {
            injection.createGap(List.of(shard));
        }
        injection.injectPartialFault(fault, shard);
        injection.sleepBetween(5000, 9000);
    }

    private static PartialFault.Kind pickSlowness(Injection injection) {
        return injection.pickOne(List.of(
                PartialFault.Kind.SLOW_DISK,
                PartialFault.Kind.SLOW_PROCESS,
                PartialFault.Kind.SLOW_NETWORK,
                PartialFault.Kind.LOSSY_NETWORK));
    }

    private static void holdFault(Injection injection, Runnable action) {
        action.run();
        injection.sleepBetween(2500, 4000);
    }

    private static void killOrDestroy(Injection injection, List<String> names) {
        if (injection.pickBoolean()) {
            injection.kill(names);
        } else {
            injection.destroy(names);
        }
    }
}
