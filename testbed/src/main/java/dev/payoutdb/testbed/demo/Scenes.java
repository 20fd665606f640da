package dev.payoutdb.testbed.demo;

import static dev.payoutdb.testbed.scenario.Scenario.checkExpectation;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import dev.payoutdb.testbed.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The demo's four faults. Each scene starts with every process running, and throws if the outcome is not as it says. */
final class Scenes {

    private static final int SENT_PAYOUT_COUNT = 3_000;
    private static final int UNSENT_PAYOUT_COUNT = 2_000;

    private final LocalCluster cluster;
    private final Scenario scenario;
    private final DemoOutput output;

    /** A payroll that no follower has received. The bank has taken {@code sent}, and refuses {@code unsent}. */
    private record Gap(int shard, long epoch, String primary, Payroll sent, Payroll unsent) {
        List<Payroll> getParts() {
            return List.of(sent, unsent);
        }
    }

    Scenes(LocalCluster cluster, Scenario scenario, DemoOutput output) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.output = output;
    }

    void destroyPrimary() {
        output.printHeading("Scene 1 of 4: a primary dies, and its disk is lost");
        Gap gap = createGap(0);
        output.printStep("Destroying %s and its disk. No connection reset warns its peers.", gap.primary());
        Instant deathTime = Instant.now();
        cluster.destroy(Death.SILENT, gap.primary());
        awaitFailover(gap, deathTime);
        awaitRecoveredAndPaid(gap);

        cluster.resumeReplication(ReplicationScope.ALL);
        cluster.start(gap.primary());
        restoreCluster(gap);
    }

    void pausePrimary() {
        output.printHeading("Scene 2 of 4: a primary is paused through a failover, and then resumes");
        Gap gap = createGap(1);
        output.printStep(
                "Pausing %s, to which those %,d payouts are still unpaid.", gap.primary(), UNSENT_PAYOUT_COUNT);
        Instant pauseTime = Instant.now();
        cluster.pause(gap.primary());
        awaitFailover(gap, pauseTime);
        gap.getParts().forEach(scenario::awaitPaidOnce);
        Ledger ledger = awaitLedgerPaid(gap);
        output.printLedger(ledger);

        output.printStep("Resuming %s. It is still the primary of the old epoch.", gap.primary());
        cluster.resume(gap.primary());
        cluster.resumeReplication(ReplicationScope.ALL);
        scenario.awaitRole(gap.shard(), gap.primary(), "standby");
        scenario.awaitReplication(gap.shard());
        long lateCount = scenario.countAcknowledgementsAfter(gap.shard(), gap.epoch(), ledger.endPosition());
        checkExpectation(
                lateCount == 0, "the old primary acknowledges nothing, but it acknowledged %d payouts", lateCount);
        long duplicateCount = scenario.countDuplicateArrivals();
        checkExpectation(
                duplicateCount == 0, "the old primary sends nothing, but %d payouts arrived twice", duplicateCount);
        output.printStep("It was fenced: it acknowledged nothing, and the bank received nothing twice.");
        restoreCluster(gap);
    }

    void destroyRegion() {
        output.printHeading("Scene 3 of 4: the whole primary region is destroyed");
        Gap gap = createGap(0);
        output.printStep("Destroying every process and disk in east.");
        destroyEast(gap);
        awaitRecoveredAndPaid(gap);
        output.printStep("No client sent anything again, and no operator acted.");
        cluster.resumeReplication(ReplicationScope.ALL);
    }

    /** Needs a cluster in evidence-only mode. */
    void destroyRegionWithAllBodies() {
        output.printHeading("Scene 4 of 4: the same loss with remote_bodies_enabled=false");
        Gap gap = createGap(0);
        output.printStep("Destroying every process and disk in east, and with them every copy of the payouts' bodies.");
        Ledger ledger = destroyEast(gap);
        output.printLedger(ledger);
        if (cluster.getRail() == Rail.NACHA) {
            // The archive has the whole payroll, and its file needs no shard.
            gap.getParts().forEach(scenario::awaitPaidOnce);
        }
        checkStatuses(gap, ledger);
        output.printStep(
                "Every lost payout is named by key: reconstructed if it reached the bank, and otherwise unresolved.");

        cluster.resumeReplication(ReplicationScope.ALL);
        int arrivalCount = countArrivals(gap);
        output.printStep("Running the same payroll again.");
        for (Payroll part : gap.getParts()) {
            long createdCount = scenario.submitPayroll(part).createdCount();
            checkExpectation(createdCount == 0, "the re-run creates no payout, but it created %d", createdCount);
        }
        gap.getParts().forEach(scenario::awaitPaidOnce);
        int paidCount = countArrivals(gap) - arrivalCount;
        if (paidCount == 0) {
            output.printStep("The re-run paid nothing, because the bank already had all %,d payouts.", arrivalCount);
        } else {
            output.printStep(
                    "The re-run paid just the %,d unpaid payouts, and not the %,d that the bank already had.",
                    paidCount, arrivalCount);
        }
        output.printLedger(scenario.awaitSignedOffLedger(gap.shard(), gap.epoch()));
        output.printStep("What stays unresolved is background load, which waits for its own client's re-run.");
    }

    private Gap createGap(int shard) {
        cluster.stallReplication(ReplicationScope.ALL);
        output.printStep(
                "Replication is stalled. A payroll of %,d payouts starts on shard %d.",
                SENT_PAYOUT_COUNT + UNSENT_PAYOUT_COUNT, shard);
        Payroll sent = scenario.submitNewPayroll(SENT_PAYOUT_COUNT, shard);
        scenario.awaitPaidOnce(sent);
        scenario.setProviderThrottled(true);
        Payroll unsent = scenario.submitNewPayroll(UNSENT_PAYOUT_COUNT, shard);
        if (cluster.getRail() == Rail.NACHA) {
            Scenario.waitUntil(
                    "the archive has the payroll",
                    () -> scenario.lookUpPayouts(unsent).stream()
                            .allMatch(payout -> payout.state().equals("submitted")));
        }
        output.printStep(
                "All are acknowledged, and no follower has any. The bank paid %,d, and %s the other %,d.",
                SENT_PAYOUT_COUNT,
                cluster.getRail() == Rail.NACHA ? "does not collect the file of" : "answers 429 to",
                UNSENT_PAYOUT_COUNT);
        return new Gap(shard, scenario.getShard(shard).epoch(), scenario.getPrimary(shard), sent, unsent);
    }

    /** Measures with a new payout, which the router holds until the shard has a primary again. */
    private Ledger awaitFailover(Gap gap, Instant faultTime) {
        scenario.setProviderThrottled(false);
        Payroll probe = scenario.submitNewPayroll(1, gap.shard());
        Ledger ledger = scenario.awaitSignedOffLedger(gap.shard(), gap.epoch());
        scenario.awaitPaidOnce(probe);
        ApiModel.Receipt receipt =
                scenario.getClient().lookUpReceipts(scenario.getKeys(probe)).getFirst();
        output.printStep(
                "%s took over. After the fault: ledger signed off in %.2f s, paying again in %.2f s.",
                scenario.getPrimary(gap.shard()),
                computeSeconds(faultTime, requireNonNull(ledger.signedOffAt())),
                computeSeconds(faultTime, receipt.receivedAt()));
        Set<String> listedKeys = scenario.readEntries(ledger).keySet();
        for (Payroll part : gap.getParts()) {
            checkExpectation(
                    listedKeys.containsAll(scenario.getKeys(part)), "ledger %s lists the whole payroll", ledger.id());
        }
        return ledger;
    }

    private Ledger destroyEast(Gap gap) {
        Instant deathTime = Instant.now();
        cluster.destroy(Death.SILENT, LocalCluster.EAST);
        return awaitFailover(gap, deathTime);
    }

    private void awaitRecoveredAndPaid(Gap gap) {
        gap.getParts().forEach(scenario::awaitPaidOnce);
        Ledger ledger = awaitLedgerPaid(gap);
        output.printLedger(ledger);
        checkExpectation(
                ledger.getCount("recovered") == ledger.getEntryCount(),
                "every entry is recovered, but counts=%s",
                ledger.counts());
        output.printStep("Every lost payout is recovered, none is uncertain, and the bank received each once.");
    }

    private Ledger awaitLedgerPaid(Gap gap) {
        return scenario.awaitLedger(
                gap.shard(),
                gap.epoch(),
                "has only paid entries",
                ledger -> ledger.totals()
                        .valueStream()
                        .allMatch(total -> total.path("state").asText().equals("paid")));
    }

    /** A body can also survive outside east, on a witness that stood in for a slow one. Its entry is recovered. */
    private void checkStatuses(Gap gap, Ledger ledger) {
        // The background load repeats requests, which can recover and pay an entry between the two reads.
        Set<String> arrivedKeys = gap.getParts().stream()
                .flatMap(part -> scenario.listArrivals(part).stream())
                .collect(Collectors.toSet());
        Map<String, Payout> entries = scenario.readEntries(ledger);
        for (Payroll part : gap.getParts()) {
            for (String key : scenario.getKeys(part)) {
                String status =
                        requireNonNull(requireNonNull(entries.get(key)).gap()).status();
                String expectedStatus = arrivedKeys.contains(key) ? "reconstructed" : "unresolved";
                checkExpectation(
                        status.equals(expectedStatus) || status.equals("recovered"),
                        "key=%s has status=%s, but it has status=%s",
                        key,
                        expectedStatus,
                        status);
            }
        }
        checkExpectation(
                ledger.getCount("reconstructed") > 0 && ledger.getCount("unresolved") > 0,
                "the ledger has reconstructed and unresolved entries, but counts=%s",
                ledger.counts());
    }

    private void restoreCluster(Gap gap) {
        scenario.awaitRole(gap.shard(), gap.primary(), "standby");
        scenario.awaitReplication(gap.shard());
        cluster.failBack();
        output.printStep(
                "%s rejoined as the standby, and a planned switchover moved the primary back to east.", gap.primary());
    }

    private int countArrivals(Gap gap) {
        return gap.getParts().stream()
                .mapToInt(part -> scenario.listArrivals(part).size())
                .sum();
    }

    private static double computeSeconds(Instant start, String endTime) {
        return Duration.between(start, Instant.parse(endTime)).toMillis() / 1e3;
    }
}
