package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Topology;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs a gateway's {@link BankProof} over a real adapter, for one shard that hands over a batch whenever the gateway pulls. Any thread may call it. */
public final class ProbingBank implements AutoCloseable {
    private static final long TICK_MS = 10;

    private final EventLoop loop;
    private final RequestLimiter limiter;
    private final BankProof proof;
    private final BankProvider provider;
    private final BankIdentity identity;
    private final String waitingKey;
    private volatile boolean isClosed;

    /** {@code adapter} must run on {@code loop}. */
    public ProbingBank(BankProvider adapter, EventLoop loop, BankIdentity identity, String waitingKey) {
        this.loop = loop;
        this.identity = identity;
        this.waitingKey = waitingKey;
        Topology topology = new Topology("test", List.of("group"), List.of(), false, Map.of());
        Environment environment = new Environment(
                "gateway", loop, new UnusedNetwork(), new Random(1), () -> topology, new SimpleMeterRegistry());
        limiter = new RequestLimiter(adapter, loop.monotonicMillis());
        proof = new BankProof(environment, adapter, limiter, Optional::empty);
        provider = new ProvenBankProvider(adapter, proof);
        loop.execute(this::runTick);
    }

    private void runTick() {
        if (!isClosed) {
            limiter.advanceTo(loop.monotonicMillis());
            proof.expectIdentity(0, identity);
            proof.sendProbeIfDue(() -> provider.isReady() ? List.of(waitingKey) : List.of());
            loop.schedule(TICK_MS, this::runTick);
        }
    }

    /** Returns whether the gateway would write the waiting batch now. */
    public boolean permitsSubmission() {
        return callOnLoop(() -> provider.isReady() && proof.permitsSubmission());
    }

    public String getUnreadyReason() {
        return callOnLoop(provider::getUnreadyReason);
    }

    public boolean isMismatch() {
        return callOnLoop(proof::isMismatch);
    }

    /** Runs {@code operation} on the proven provider, and returns its result. */
    public <T> T awaitResult(BiConsumer<BankProvider, Consumer<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> operation.accept(provider, result::complete));
        return result.orTimeout(30, TimeUnit.SECONDS).join();
    }

    private <T> T callOnLoop(Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, loop::execute).join();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private static final class UnusedNetwork implements Network {
        @Override
        public void send(String peer, Envelope envelope) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void keepConnected(String peer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void setReceiver(Receiver receiver) {
            throw new UnsupportedOperationException();
        }
    }
}
