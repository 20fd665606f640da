package dev.payoutdb.simulation.workload;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Open-loop traffic from several sessions: new payouts, replays, conflicts, and every kind of read. */
public final class RandomWorkload {
    private static final int SESSION_COUNT = 4;
    private static final int MAX_BATCH_SIZE = 8;
    private static final int RECENT_KEY_COUNT = 30;

    private final Clients clients;
    private final World world;
    private final SeededRandom random;
    private final List<Session> sessions = new ArrayList<>();
    private final List<Machine> routers;
    private final int accountCount;
    private final long meanIntervalMs;
    private final double writeFraction;
    private Cancellable nextRequest = () -> {};
    private boolean running;

    public RandomWorkload(Clients clients) {
        this.clients = clients;
        world = clients.cluster.getWorld();
        random = world.random().split();
        routers = clients.cluster.getMachines(ProcessKind.ROUTER);
        accountCount = (int) random.drawLogUniform(3, 60);
        meanIntervalMs = random.drawLogUniform(15, 120);
        writeFraction = random.nextDouble(0.15, 0.5);
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(clients.createSession(index % 2 == 0 ? Site.EAST : Site.WEST));
        }
    }

    public boolean isRunning() {
        return running;
    }

    public void start() {
        running = true;
        nextRequest = world.scheduler().schedule(random.nextLong(2 * meanIntervalMs), this::start);
        Session session = random.drawElement(sessions);
        if (random.drawChance(0.1)) {
            session.setRouter(random.drawElement(routers));
        }
        if (random.drawChance(clients.readChecker.isLost(session.getToken()) ? 0.1 : 0.02)) {
            session.clearToken();
        }
        if (clients.writes.getFirstRequests().isEmpty() || random.drawChance(writeFraction)) {
            int batchSize = (int) random.drawLogUniform(1, MAX_BATCH_SIZE);
            session.writePayouts(
                    Stream.generate(this::drawWrite).limit(batchSize).toList(), _ -> {});
        } else {
            sendRead(
                    random.drawChance(0.25)
                            ? clients.createSession(random.nextBoolean() ? Site.EAST : Site.WEST)
                            : session);
        }
    }

    public void stop() {
        running = false;
        nextRequest.cancel();
    }

    private PayoutRequest drawWrite() {
        if (clients.writes.getFirstRequests().isEmpty() || random.drawChance(0.75)) {
            return clients.createRequest(drawAccountId());
        }
        PayoutRequest earlier = drawEarlierRequest();
        return switch (random.nextInt(5)) {
            case 0 -> earlier.toBuilder().setAccountId(drawAccountId()).build();
            case 1 -> earlier.toBuilder().setReference("changed").build();
            default -> earlier;
        };
    }

    private void sendRead(Session session) {
        PayoutRequest subject = drawEarlierRequest();
        OptionalLong budgetMs =
                random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(random.drawLogUniform(1, 10_000) - 1);
        switch (random.nextInt(6)) {
            case 0 -> session.readAccount(subject.getAccountId(), budgetMs, _ -> {});
            case 1 -> session.listAccountPayouts(subject.getAccountId(), random.nextInt(1, 6), budgetMs, _ -> {});
            case 2 ->
                session.readPayouts(
                        Stream.generate(() -> drawEarlierRequest().getIdempotencyKey())
                                .limit(4)
                                .toList(),
                        budgetMs,
                        _ -> {});
            case 3 -> session.readPayout(subject.getIdempotencyKey(), subject.getAccountId(), budgetMs, _ -> {});
            default -> session.readPayout(subject.getIdempotencyKey(), null, budgetMs, _ -> {});
        }
    }

    /** Prefers the newest keys, whose state differs most between nodes. */
    private PayoutRequest drawEarlierRequest() {
        List<PayoutRequest> requests = clients.writes.getFirstRequests();
        int range = random.drawChance(0.7) ? Math.min(requests.size(), RECENT_KEY_COUNT) : requests.size();
        return requests.get(requests.size() - 1 - random.nextInt(range));
    }

    private String drawAccountId() {
        return "a" + random.drawLogUniform(1, accountCount);
    }
}
