package dev.payoutdb.testbed.provider;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.transport.NettyEventLoop;
import dev.payoutdb.server.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The gateway's HTTP adapter, connected to the simulated provider over real sockets. */
abstract class AdapterFixture {
    static final String TOKEN = "test-token";

    @TempDir
    Path directory;

    ProviderServer server;
    BankProvider adapter;

    private final EventLoopGroup loops = NettyTransport.createGroup("gateway");

    @BeforeEach
    void connectAdapter() throws IOException {
        server = ProviderServer.start(directory, "127.0.0.1", 0, TOKEN);
        adapter = openAdapter(server.getPort(), TOKEN);
    }

    @AfterEach
    void disconnectAdapter() {
        adapter.close();
        server.close();
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Opens an adapter that sends metadata. */
    BankProvider openAdapter(int port, String token) {
        return openAdapter(new BankProviderConfig(
                "http",
                URI.create("http://127.0.0.1:" + port),
                token,
                new BankProvider.Limits(1_000, 0),
                Set.of(),
                true,
                BankProviderConfig.Connection.DIRECT));
    }

    private BankProvider openAdapter(BankProviderConfig config) {
        return BankProviderFactory.openProvider(config, createLoop());
    }

    NettyEventLoop createLoop() {
        return new NettyEventLoop(loops.next(), Runnable::run, Throwable::printStackTrace);
    }

    /** Replaces {@link #adapter} with one that sends no metadata. */
    void replaceAdapter(String url, Set<Integer> notProcessedStatuses, BankProviderConfig.Connection connection) {
        BankProvider opened = openAdapter(new BankProviderConfig(
                "http",
                URI.create(url),
                TOKEN,
                new BankProvider.Limits(1_000, 0),
                notProcessedStatuses,
                false,
                connection));
        adapter.close();
        adapter = opened;
    }

    void replaceAdapter(int port, Integer... notProcessedStatuses) {
        replaceAdapter("http://127.0.0.1:" + port, Set.of(notProcessedStatuses), BankProviderConfig.Connection.DIRECT);
    }

    SubmitResult submitPayouts(List<ByteString> bodies, long timeoutMs) throws Exception {
        return awaitResult(onResult ->
                adapter.submit(bodies, createLoop().nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs), onResult));
    }

    BankProvider.ReadResult probeBank() throws Exception {
        return awaitResult(onResult -> adapter.probeBank(List.of(), onResult));
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) throws Exception {
        await().pollInterval(Duration.ofMillis(5)).until(adapter::isReady);
        CompletableFuture<T> result = new CompletableFuture<>();
        operation.accept(result::complete);
        return result.get(20, TimeUnit.SECONDS);
    }

    static List<ByteString> createBodies(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> PayoutRequest.newBuilder()
                        .setIdempotencyKey("key-" + index)
                        .setAccountId("w" + index)
                        .setAmountMinor(215_075)
                        .setCurrency("USD")
                        .setDestination(Destination.newBuilder()
                                .setRoutingNumber("011000015")
                                .setAccountNumber("000123456789")
                                .setHolderName("Zoë \"Z\" Example"))
                        .addMetadata(
                                MetadataEntry.newBuilder().setKey("pay_run").setValue("2027-01-15"))
                        .build()
                        .toByteString())
                .toList();
    }
}
