package dev.payoutdb.server.process;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.health.HealthResponder;
import dev.payoutdb.server.transport.NettyEventLoop;
import dev.payoutdb.server.transport.NettyNetwork;
import dev.payoutdb.server.transport.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** One event loop with its network: the production {@link Environment} of a state machine. */
final class LoopRuntime {

    private final ProcessContext context;
    private final NettyEventLoop loop;
    private final NettyNetwork network;
    private final Environment environment;

    LoopRuntime(ProcessContext context, String peerName, io.netty.channel.EventLoop nettyLoop) {
        this.context = context;
        loop = new NettyEventLoop(nettyLoop, context.blockingExecutor(), context.fatalErrorHandler());
        network = new NettyNetwork(
                peerName,
                loop,
                context.topologySource(),
                context.identity(),
                context.versionGuard(),
                context.metrics());
        boolean isFirstLoop = peerName.equals(context.config().name()) || peerName.endsWith("#0");
        Conditions conditions =
                isFirstLoop ? context.conditions() : context.conditions().createForOtherLoop();
        conditions.addSource(network::reportDuplicates);
        conditions.addSource(network::reportCutLinks);
        environment = new Environment(
                context.config().name(),
                loop,
                network,
                new SplittableRandom(new SecureRandom().nextLong()),
                context.topologySource()::getTopology,
                context.metrics(),
                conditions,
                context.versionGuard().getClusterVersion());
    }

    /** Creates the only loop of a process, on a thread of its own. */
    static LoopRuntime create(ProcessContext context) {
        return new LoopRuntime(
                context,
                context.config().name(),
                NettyTransport.createGroup("event-loop").next());
    }

    Environment getEnvironment() {
        return environment;
    }

    /** Runs {@code startTask} on the loop, and then accepts connections if the process has a listen address. */
    void start(Runnable startTask) {
        run(startTask);
        loop.execute(new LoopDelayMonitor(environment)::scheduleProbe);
        Address address = context.config().listenAddress();
        if (address != null) {
            HealthResponder responder = new HealthResponder(environment, address.isLoopback() ? "" : readMachineId());
            UnreachableReporter reporter = new UnreachableReporter(environment);
            setHealthReceiver((peer, envelope) -> {
                reporter.recordQuery(peer);
                responder.receive(peer, envelope);
            });
            run(reporter::start);
            network.listen(address);
        }
    }

    void setRecordReceiver(Network.Receiver receiver) {
        run(() -> network.setRecordReceiver(receiver));
    }

    /** Has the host name too, because virtual machines that were cloned while running share their boot ID. */
    private static String readMachineId() {
        String bootId = readKernelValue("random/boot_id");
        return bootId.isEmpty() ? "" : bootId + readHostName();
    }

    static String readHostName() {
        return readKernelValue("hostname");
    }

    private static String readKernelValue(String name) {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel", name)).toString();
        } catch (IOException _) {
            return "";
        }
    }

    void setHealthReceiver(Network.Receiver receiver) {
        run(() -> network.setHealthReceiver(receiver));
    }

    /** Runs {@code task} on the loop's thread, also after {@link #stop}. */
    <T> CompletableFuture<T> submit(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop.getNettyLoop());
    }

    /** Waits for {@code task} on the loop's thread. Its exception goes to the caller, and does not halt the process. */
    <T> T call(Supplier<T> task) {
        try {
            return submit(task).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }

    void run(Runnable task) {
        boolean _ = call(() -> {
            task.run();
            return true;
        });
    }

    /** Runs {@code lastTask}, sends what it queued, and waits until no task or blocking work can touch a store. */
    void stop(Runnable lastTask) {
        run(() -> {
            try {
                lastTask.run();
                network.close();
            } finally {
                loop.stop();
            }
        });
        context.blockingExecutor().close();
    }
}
