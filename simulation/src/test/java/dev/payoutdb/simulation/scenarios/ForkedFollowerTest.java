package dev.payoutdb.simulation.scenarios;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;

/** A replica has records that a forced failover has lost, and reaches only its own router. */
class ForkedFollowerTest extends ForcedScenario {
    private Session lostSession;
    private PayoutRequest lostRequest;
    private PacketFilter isolation;

    private void forceFailoverPastReplica(long seed, int shardCount) {
        startWithOneRegion(seed, shardCount);
        setBankConnected(false);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        lostSession = createEastSession();
        lostRequest = clients.createRequest(shardCount - 1, 0);
        write(lostSession, lostRequest);
        cluster.runFor(1_000);
        List<Machine> survivors = List.of(eastReplica, getMachine("router-east"));
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> !survivors.contains(machine))
                .forEach(Machine::destroy);
        network.removeAllFilters();
        isolation = network.dropPackets(
                packet -> packet.involves(eastReplica.getName()) && !packet.involves("router-east"));
        forceFailover();
        setBankConnected(true);
        confirmAndSignOff();
    }

    private Session createEastSession() {
        Session session = createSession();
        session.setRouter(getMachine("router-east"));
        return session;
    }

    @SeededTest
    void reportsALostToken(long seed) {
        forceFailoverPastReplica(seed, 1);
        cluster.runFor(2_000);

        assertError(tryRead(lostSession, lostRequest.getIdempotencyKey(), NO_BUDGET), ErrorCode.TOKEN_LOST);
        isolation.remove();
    }

    @SeededTest
    void deniesNoKeyByALostClaim(long seed) {
        forceFailoverPastReplica(seed, 2);
        String key = write(
                createSession(), lostRequest.toBuilder().setAccountId("other").build());
        // The router then has no hint, and knows the claim's shard only from the replica.
        PacketFilter cut = network.dropPackets(packet -> packet.involves("router-east")
                && packet.envelope().getShard() == 0
                && !packet.involves(eastReplica.getName()));
        restart(getMachine("router-east"));
        cluster.runFor(2_000);

        assertRefused(tryRead(createEastSession(), key, ZERO_BUDGET));
        cut.remove();
        isolation.remove();
    }
}
