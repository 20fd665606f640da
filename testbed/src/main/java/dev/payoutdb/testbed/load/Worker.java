package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.vertx.core.VerticleBase;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One event loop of the generator. Writes and reads have separate pools, so that reads cannot delay writes here. */
final class Worker extends VerticleBase {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private final RouterClient writeClient;
    private final RouterClient readClient;

    Worker(Vertx vertx, ClusterEndpoints endpoints, int maxConnections) {
        this.writeClient = new RouterClient(vertx, endpoints, maxConnections, WRITE_TIMEOUT);
        this.readClient = new RouterClient(vertx, endpoints, maxConnections, READ_TIMEOUT);
    }

    RouterClient getWriteClient() {
        return writeClient;
    }

    RouterClient getReadClient() {
        return readClient;
    }

    void execute(Runnable task) {
        context.runOnContext(_ -> task.run());
    }

    /** Must be called on this worker's event loop. */
    void schedule(long delayMicros, Runnable task) {
        if (delayMicros <= 0) {
            execute(task);
        } else {
            vertx.timer(delayMicros, TimeUnit.MICROSECONDS).onSuccess(_ -> task.run());
        }
    }
}
