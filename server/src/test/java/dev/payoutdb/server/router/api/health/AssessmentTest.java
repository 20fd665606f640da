package dev.payoutdb.server.router.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.api.operator.ShardView;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test changes one thing in a healthy cluster of one shard. */
class AssessmentTest {
    private final Map<String, ProcessSpec> processes = new LinkedHashMap<>();
    private final Map<String, HealthReport.Builder> reports = new HashMap<>();
    private final Map<String, NodeStatus.Builder> nodes = new LinkedHashMap<>();
    private final PrimaryStatus.Builder primary;
    private boolean confirmed = true;

    AssessmentTest() {
        addProcess("router", ProcessKind.ROUTER, "west");
        addProcess("other-router", ProcessKind.ROUTER, "east");
        primary = addNode("primary", "east", NodeStatus.Role.PRIMARY)
                .getPrimaryStatusBuilder()
                .setState(NodeStatus.ShardState.SERVING)
                .setStandby("standby");
        addNode("standby", "west", NodeStatus.Role.STANDBY);
        addNode("replica", "east", NodeStatus.Role.REPLICA);
        for (String site : List.of("east", "west", "central")) {
            addProcess("coordinator-" + site, ProcessKind.COORDINATOR, site);
            addProcess("witness-" + site, ProcessKind.WITNESS, site);
            addProcess("gateway-" + site, ProcessKind.GATEWAY, site);
            primary.addWitnessesBuilder()
                    .setName("witness-" + site)
                    .setReachable(true)
                    .setReadmitted(true);
            primary.addGatewaysBuilder().setName("gateway-" + site).setReachable(true);
        }
    }

    @Test
    void reportsNothingForAHealthyCluster() {
        assertThat(listConditions()).isEmpty();
        assertThat(assessCluster().owed().formatSummary()).isEqualTo("0 payouts.");
    }

    @Test
    void isNeverHealthyWhileAnyProcessIsUnreachable() {
        for (String name : processes.keySet()) {
            HealthReport.Builder report = reports.remove(name);
            assertThat(listConditions()).contains("WARNING process_unreachable " + name);
            reports.put(name, report);
        }
    }

    @Test
    void assessesAClusterInWhichNoProcessAnswers() {
        reports.clear();

        assertThat(assessCluster().getSeverity()).isEqualTo(Severity.CRITICAL);
    }

    @Test
    void treatsAnUnknownLagAsAWarning() {
        nodes.values().forEach(NodeStatus.Builder::clearStalenessMs);
        primary.setPayoutsAtRisk(739_715);

        assertThat(listConditions())
                .containsExactly("WARNING standby_lag_unknown Shard 0", "WARNING replica_lagging replica");
        assertThat(getFirstCondition().getMessage()).contains("739,715 payouts");

        primary.setLacksStandbyReport(true);
        assertThat(getFirstCondition().getMessage()).doesNotContain("payouts");
    }

    @Test
    void doesNotCountAStandbyInThePrimarysSite() {
        primary.setStandby("replica");

        assertThat(listConditions()).containsExactly("WARNING no_standby Shard 0");
    }

    @Test
    void findsALostQuorumAmongCoordinatorsThatAnswer() {
        reports.remove("coordinator-east");
        assertThat(assessCluster().getSeverity()).isEqualTo(Severity.WARNING);

        addCondition("coordinator-west", ConditionCodes.COORDINATOR_WITHOUT_QUORUM, "coordinator-west")
                .setSeverity(Severity.WARNING);
        assertThat(listConditions()).startsWith("CRITICAL no_coordinator_quorum coordinators");
    }

    @Test
    void countsNoProcessWithAStalledDiskForAFailover() {
        for (String name : List.of("standby", "coordinator-east", "coordinator-west")) {
            addCondition(name, ConditionCodes.DISK_STALLED, name).setSeverity(Severity.WARNING);
        }

        assertThat(listConditions())
                .contains("CRITICAL no_coordinator_quorum coordinators", "WARNING no_standby Shard 0");
    }

    @Test
    void requestsNoSignOffDuringTheFirstRead() {
        primary.setState(NodeStatus.ShardState.AWAITING_SIGN_OFF).setAwaitsFirstRead(true);

        assertThat(listConditions()).containsExactly("CRITICAL receipt_log_unread Shard 0");
    }

    @Test
    void isCriticalWhileAServingPrimaryRefusesWrites() {
        primary.getWriteRefusalBuilder().setCode("witnesses_full");

        assertThat(listConditions()).containsExactly("CRITICAL witnesses_full Shard 0");
    }

    @Test
    void givesNoTotalWhileARestoreIsUnfinished() {
        primary.getWriteRefusalBuilder().setCode(ConditionCodes.HISTORY_INCOMPLETE);

        assertThat(assessCluster().owed().formatSummary()).startsWith("Unknown");
    }

    @Test
    void givesNoTotalFromAnUnconfirmedPrimary() {
        confirmed = false;

        assertThat(listConditions()).containsExactly("CRITICAL primary_unconfirmed Shard 0");
        assertThat(assessCluster().owed().formatSummary()).startsWith("Unknown");
        MeterRegistry registry = new SimpleMeterRegistry();
        new HealthMetrics(registry).publish(assessCluster());
        assertThat(registry.get("payoutdb.health.owed.payouts").gauges())
                .allMatch(gauge -> Double.isNaN(gauge.value()));
    }

    @Test
    void statesThatARestartedWitnessNeedsBothOthers() {
        confirmed = false;
        reports.remove("primary");
        nodes.values().forEach(node -> node.setStalenessMs(60_000));

        assertThat(getFirstCondition().getRemedy()).contains("all three witnesses");
    }

    @Test
    void distinguishesADeadPrimaryFromOneThatOnlyTheRouterCannotReach() {
        confirmed = false;
        reports.remove("primary");
        assertThat(listConditions()).startsWith("CRITICAL primary_unreachable Shard 0");

        nodes.values().forEach(node -> node.setStalenessMs(60_000));
        assertThat(listConditions()).startsWith("CRITICAL no_primary Shard 0");

        reports.keySet().removeIf(name -> !processes.get(name).site().equals("west"));
        assertThat(listConditions())
                .containsExactly("CRITICAL router_isolated router", "CRITICAL shard_unknown Shard 0");
        assertThat(getFirstCondition().getRemedy()).contains("other-router in east");
    }

    @Test
    void mergesEqualReportsAndTreatsAnUnknownSeverityAsCritical() {
        addCondition("gateway-east", "bank_down", "bank");
        addCondition("gateway-west", "bank_down", "bank");

        assertThat(listConditions()).containsExactly("CRITICAL bank_down bank");
    }

    @Test
    void namesTheMinorityAndItsField() {
        reports.values()
                .forEach(report ->
                        report.putProperties("provider.url", "https://bank").setPropertiesHash(1));
        reports.get("gateway-west")
                .putProperties("provider.url", "https://sandbox")
                .setPropertiesHash(2);
        reports.get("replica").setVersion("2");

        assertThat(listConditions())
                .containsExactly("WARNING version_differs replica", "WARNING configuration_differs gateway-west");
        assertThat(assessCluster().conditions().getLast().condition().getMessage())
                .contains("provider.url=https://sandbox");
    }

    @Test
    void namesAWrongClockAndSitesThatShareAMachine() {
        reports.get("primary").setWallTimeMs(600_000).setMachineId("first");
        reports.get("replica").setMachineId("first");
        reports.get("witness-east").setMachineId("second");
        reports.get("witness-central").setMachineId("second");

        assertThat(listConditions())
                .containsExactly(
                        "WARNING clock_differs primary", "WARNING shared_machine witness-east, witness-central");
    }

    @Test
    void sumsWhatIsOwedBeyond64Bits() {
        primary.addOwedTotalsBuilder()
                .setState(PayoutState.PENDING)
                .setCurrency("USD")
                .setCount(3_000)
                .setAmountHigh(1);
        primary.addOwedTotalsBuilder()
                .setState(PayoutState.UNCERTAIN)
                .setCurrency("JPY")
                .setCount(1)
                .setAmountLow(500);

        assertThat(assessCluster().owed().formatSummary())
                .isEqualTo("3,001 payouts (500 JPY, 184,467,440,737,095,516.16 USD): 3,000 pending, 1 uncertain.");
        assertThat(listConditions()).containsExactly("CRITICAL uncertain_payouts Shard 0");
    }

    @Test
    void reportsOnlyUncertainPayoutsThatAwaitNoResend() {
        primary.addOwedTotalsBuilder()
                .setState(PayoutState.UNCERTAIN)
                .setCurrency("USD")
                .setCount(2)
                .setAmountLow(500);

        primary.setDelayedUncertainCount(2);
        assertThat(listConditions()).isEmpty();

        primary.setDelayedUncertainCount(1);
        assertThat(listConditions()).containsExactly("CRITICAL uncertain_payouts Shard 0");
    }

    @Test
    void detectsNoStallWhileRefusedPayoutsAwaitTheLagBound() {
        PaymentProgress progress = new PaymentProgress();
        nodes.get("primary").setAppliedPayoutCount(9);
        primary.setPendingCount(9)
                .setDelayedPayoutCount(9)
                .addOwedTotalsBuilder()
                .setState(PayoutState.PENDING)
                .setCount(9);

        assertThat(progress.observeShards(createShards(), 0)).isEmpty();
        assertThat(progress.observeShards(createShards(), PaymentProgress.SHARD_TIMEOUT_MS))
                .isEmpty();
    }

    @Test
    void detectsAStallOnlyWhilePayoutsCouldBeSent() {
        PaymentProgress progress = new PaymentProgress();
        long timeoutMs = PaymentProgress.CLUSTER_TIMEOUT_MS;
        assertThat(progress.observeShards(createShards(), 0)).isEmpty();
        nodes.get("primary").setAppliedPayoutCount(9);
        primary.setPendingCount(9)
                .addOwedTotalsBuilder()
                .setState(PayoutState.PENDING)
                .setCount(9);

        assertThat(progress.observeShards(createShards(), timeoutMs)).isEmpty();
        assertThat(progress.observeShards(createShards(), 2 * timeoutMs)).containsExactly(0);
        primary.setPendingCount(8);
        assertThat(progress.observeShards(createShards(), 3 * timeoutMs)).isEmpty();
        primary.setOutboxPaused(true);
        assertThat(progress.observeShards(createShards(), 9 * timeoutMs)).isEmpty();
    }

    @Test
    void namesWhoCannotConnectOnlyWhileThePeerRuns() {
        addCondition("replica", "link_cut", "witness-west");
        addCondition("standby", "link_cut", "witness-west");
        assertThat(listConditions()).containsExactly("WARNING link_cut witness-west");
        assertThat(getFirstCondition().getMessage()).isEqualTo("It runs, but replica, standby cannot connect to it.");

        reports.remove("witness-west");
        assertThat(listConditions()).containsExactly("WARNING process_unreachable witness-west");
    }

    @Test
    void saysWhyADegradedPrimaryKeepsItsRole() {
        for (String follower : List.of("replica", "standby")) {
            nodes.get(follower)
                    .getDegradationBuilder()
                    .setFinding("It is slow.")
                    .setFollowerBlocker("is quarantined");
        }
        assertThat(listConditions()).containsExactly("WARNING primary_degraded primary");
        assertThat(getFirstCondition().getMessage())
                .isEqualTo(
                        "It is slow. It keeps the role, because no follower can take it (replica, standby: is quarantined).");

        nodes.get("standby").getDegradationBuilder().clearFollowerBlocker().setOutage(true);
        assertThat(listConditions()).containsExactly("CRITICAL primary_degraded primary");
        assertThat(getFirstCondition().getMessage()).endsWith("A follower is about to take the role.");
    }

    private void addProcess(String name, ProcessKind kind, String site) {
        processes.put(name, new ProcessSpec(name, kind, site, kind == ProcessKind.NODE ? 0 : ProcessSpec.NO_SHARD, ""));
        reports.put(name, HealthReport.newBuilder().setVersion("1"));
    }

    private NodeStatus.Builder addNode(String name, String site, NodeStatus.Role role) {
        addProcess(name, ProcessKind.NODE, site);
        nodes.put(
                name,
                NodeStatus.newBuilder()
                        .setRole(role)
                        .setEpoch(1)
                        .setPrimary("primary")
                        .setStalenessMs(50));
        return nodes.get(name);
    }

    private Condition.Builder addCondition(String reporter, String code, String subject) {
        return reports.get(reporter).addConditionsBuilder().setCode(code).setSubject(subject);
    }

    private List<ShardView> createShards() {
        List<NodeReport> nodeReports = new ArrayList<>();
        nodes.forEach((name, status) -> nodeReports.add(new NodeReport(
                processes.get(name),
                status.build(),
                reports.containsKey(name),
                reports.containsKey(name) ? 0 : 60_000,
                1)));
        return List.of(new ShardView(
                0, nodeReports, Optional.of(nodes.get("primary").build()).filter(_ -> confirmed)));
    }

    private Assessment assessCluster() {
        List<ProcessView> views = processes.values().stream()
                .map(process -> new ProcessView(
                        process,
                        Optional.ofNullable(reports.get(process.name())).map(HealthReport.Builder::build),
                        reports.getOrDefault(process.name(), HealthReport.newBuilder())
                                .getPropertiesMap()))
                .toList();
        return Assessment.create(processes.get("router"), createShards(), views, Set.of());
    }

    private Condition getFirstCondition() {
        return assessCluster().conditions().getFirst().condition();
    }

    private List<String> listConditions() {
        return assessCluster().conditions().stream()
                .map(merged -> merged.condition().getSeverity() + " "
                        + merged.condition().getCode() + " " + merged.formatSubjects())
                .toList();
    }
}
