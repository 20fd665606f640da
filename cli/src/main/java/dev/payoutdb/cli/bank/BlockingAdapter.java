package dev.payoutdb.cli.bank;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.transport.NettyEventLoop;
import io.netty.channel.DefaultEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs a bank adapter on an event loop of its own, for a command's threads. It is thread-safe. */
public final class BlockingAdapter implements AutoCloseable {
    private final DefaultEventLoop thread = new DefaultEventLoop();
    private final EventLoop loop;
    private final BankProvider adapter;
    private final Duration callTimeout;

    public BlockingAdapter(BankProviderConfig config, Duration callTimeout, Terminal terminal) {
        this.callTimeout = callTimeout;
        loop = new NettyEventLoop(thread, Thread::startVirtualThread, error -> terminal.printNote("error: " + error));
        try {
            adapter = BankProviderFactory.openProvider(config, loop);
        } catch (RuntimeException e) {
            var _ = thread.shutdownGracefully();
            throw e;
        }
    }

    /** Returns the clock of the adapter's deadlines. */
    public long getNanoTime() {
        return loop.nanoTime();
    }

    /** Runs {@code call} on the loop, and waits for the value that it passes to its callback. */
    public <R> R callAdapter(BiConsumer<BankProvider, Consumer<R>> call) {
        CompletableFuture<R> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(adapter, result::complete));
        try {
            return result.get(callTimeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("The call of the bank adapter was interrupted", e);
        } catch (ExecutionException | TimeoutException e) {
            throw new CommandException(
                    "The bank adapter gave no result within %d s".formatted(callTimeout.toSeconds()), e);
        }
    }

    @Override
    public void close() {
        try {
            adapter.close();
        } finally {
            var _ = thread.shutdownGracefully();
        }
    }
}
