package dev.payoutdb.postgres;

import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;

/** The process of the HTTP service and the outbox dispatcher. It exits when its standard input closes. */
public final class ServiceMain {
    private ServiceMain() {}

    /** The arguments are the API's port, the primary's port, the provider's port, loopCount and groupIntervalMs. */
    public static void main(String[] arguments) throws IOException {
        int[] values = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
        int primaryPort = values[1];
        int loopCount = values[3];
        // payoutdb also reads from the two followers in the primary's region.
        List<Integer> standbyPorts = List.of(primaryPort + 1, primaryPort + 2);
        Vertx vertx = Vertx.vertx(
                new VertxOptions().setEventLoopPoolSize(loopCount + 1).setPreferNativeTransport(true));
        vertx.deployVerticle(
                        () -> new ApiVerticle(vertx, values[0], primaryPort, standbyPorts, values[4]),
                        new DeploymentOptions().setInstances(loopCount))
                .await();
        vertx.deployVerticle(new OutboxDispatcher(vertx, primaryPort, values[2]))
                .await();
        System.in.transferTo(OutputStream.nullOutputStream());
        System.exit(0);
    }
}
