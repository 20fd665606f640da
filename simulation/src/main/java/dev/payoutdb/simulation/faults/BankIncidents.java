package dev.payoutdb.simulation.faults;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.RandomWorkload;
import java.util.List;

/** Outages and wrong routes of the bank, with restarts and failovers in between. Each begins in a healthy cluster under traffic. */
public final class BankIncidents {
    private static final long TIMEOUT_MS = 60_000;

    /** Covers the requests and the batches that were under way. */
    private static final long SETTLING_MS = 4_000;

    private static final int MAX_MANUAL_PAYMENTS = 20;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final RandomWorkload workload;
    private final SimulatedBank bank;
    private final SeededRandom random;

    public BankIncidents(SimulatedCluster cluster, Operator operator, RandomWorkload workload) {
        this.cluster = cluster;
        this.operator = operator;
        this.workload = workload;
        bank = cluster.getBank();
        random = cluster.getWorld().random().split();
    }

    /** An operator delivers pending payouts by other means until the outage ends. The bank fails the run at a second arrival. */
    public void payManuallyDuringOutage() {
        cluster.getWorld().trace().recordEvent("fault.bank-outage");
        setBankConnected(false);
        cluster.runFor(SETTLING_MS);
        workload.stop();
        cluster.runFor(SETTLING_MS);
        disturbProcesses();
        long lagBoundMs = cluster.getTopology().getSetting(Setting.RECEIPT_LAG_BOUND_MS);
        for (int shard : cluster.getShards()) {
            for (PayoutRequest payout : listUnsentPayouts(shard)) {
                cluster.getProviderByKey()
                        .put(payout.getIdempotencyKey(), getConfiguration(shard).getProvider());
                bank.addForeignReceipt(payout);
                bank.hideReceipts(payout.getIdempotencyKey(), random.nextLong(lagBoundMs + 1));
            }
        }
        setBankConnected(true);
        disturbProcesses();
    }

    private List<PayoutRequest> listUnsentPayouts(int shard) {
        if (!cluster.getPrimary(shard).isRunning()) {
            return List.of();
        }
        ShardState state = cluster.getPrimary(shard).getNode().getState();
        // A primary that has just restarted answers no read before it has applied its log.
        if (state.getApplied().getPosition()
                < cluster.getMonitor().getHistory(shard).getCommittedPosition()) {
            return List.of();
        }
        return state.scanPending(0, MAX_MANUAL_PAYMENTS).stream()
                .map(entry -> state.getPayout(entry.idempotencyKey()))
                .filter(payout -> payout.getState() == PayoutState.PENDING
                        && payout.getBatchPosition() == 0
                        && !payout.getBody().isEmpty()
                        && payout.getEvidence().getPayRunId().isEmpty())
                .map(StoredPayout::getBody)
                .map(body -> Protos.parse(PayoutRequest.parser(), body))
                .toList();
    }

    /** The bank's URL leads to its sandbox for a while.  If it takes over during an outage, it must get no payout. */
    public void routeToSandbox() {
        if (cluster.getShards().stream()
                .anyMatch(shard -> getConfiguration(shard).listBanksSince(0).size() > 1)) {
            // The sandbox would also answer for a retired bank, whose identity a shard may never have learned.
            return;
        }
        boolean namesAccount = random.nextBoolean();
        if (namesAccount) {
            bank.setAccountId("live");
        }
        cluster.runUntil(
                "every shard knows the bank's identity",
                TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .map(shard -> cluster.getPrimary(shard).getNode().getState())
                        .map(state -> BankState.getIdentity(
                                state, state.getConfiguration().getProvider()))
                        .allMatch(identity -> namesAccount
                                ? !identity.getBankAccountId().isEmpty()
                                : identity.getAnchorsCount() > 0));
        boolean followsOutage = random.nextBoolean();
        if (followsOutage) {
            setBankConnected(false);
            cluster.runFor(2 * SETTLING_MS);
        }
        bank.setRoutedToSandbox(true);
        setBankConnected(true);
        cluster.runFor(SETTLING_MS);
        disturbProcesses();
        verify(
                !followsOutage || bank.getSandbox().getReceipts().isEmpty(),
                "sent-to-sandbox",
                "The sandbox got %s",
                bank.getSandbox().getReceipts());
        bank.setRoutedToSandbox(false);
    }

    private Configuration getConfiguration(int shard) {
        return cluster.getPrimary(shard).getNode().getState().getConfiguration();
    }

    private void setBankConnected(boolean connected) {
        cluster.getMachines(ProcessKind.GATEWAY).forEach(gateway -> bank.setConnected(gateway.getName(), connected));
    }

    private void disturbProcesses() {
        for (int count = random.nextInt(4); count > 0; count--) {
            int shard = random.drawElement(cluster.getShards());
            switch (random.nextInt(4)) {
                case 0 -> operator.switchOver(shard, "");
                case 1 -> restartMachine(cluster.getPrimary(shard));
                case 2 -> restartMachine(random.drawElement(cluster.getMachines(ProcessKind.GATEWAY)));
                default -> cluster.getMachines(ProcessKind.GATEWAY).forEach(BankIncidents::restartMachine);
            }
            cluster.runFor(random.drawLogUniform(20, SETTLING_MS));
        }
    }

    private static void restartMachine(Machine machine) {
        machine.crash();
        machine.start();
    }
}
