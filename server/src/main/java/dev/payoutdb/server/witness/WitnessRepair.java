package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.ChunkRead.Content;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.LogRepair;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Repairs a witness's log of one shard from the other witnesses and the shard's nodes. It needs no primary. */
final class WitnessRepair {
    /** After this many attempts, the evidence alone is accepted although a silent source may have the bodies. */
    private static final int MAX_ATTEMPTS_FOR_BODIES = 2;

    private final Environment environment;
    private final LogRepair.Target target;
    private boolean running;
    private int failedAttemptCount;

    WitnessRepair(Environment environment, LogRepair.Target target) {
        this.environment = environment;
        this.target = target;
    }

    void repairIfDamaged() {
        if (running) {
            return;
        }
        running = target.log().get().hasDamage();
        if (!running) {
            failedAttemptCount = 0;
            return;
        }
        List<String> bodySources = listSources(environment.getSetting(Setting.REMOTE_BODIES_ENABLED) == 1);
        LogRepair.startAttempt(target, bodySources, Content.RECORDS, failedAttemptCount, allAnswered -> {
            if (allAnswered || failedAttemptCount + 1 >= MAX_ATTEMPTS_FOR_BODIES) {
                LogRepair.startAttempt(
                        target, listSources(true), Content.EVIDENCE, failedAttemptCount, _ -> finishAttempt());
            } else {
                finishAttempt();
            }
        });
    }

    private void finishAttempt() {
        running = false;
        failedAttemptCount++;
    }

    /** Lists the sources, those in this witness's site first. */
    private List<String> listSources(boolean includesOtherSites) {
        Topology topology = environment.getTopology();
        ProcessSpec self = topology.getProcess(environment.processName());
        return Stream.concat(
                        topology.getWitnesses(self.witnessGroup()).stream(), topology.getNodes(target.shard()).stream())
                .filter(peer ->
                        !peer.equals(self) && (includesOtherSites || peer.site().equals(self.site())))
                .sorted(Comparator.comparing(peer -> !peer.site().equals(self.site())))
                .map(ProcessSpec::name)
                .toList();
    }
}
