package dev.payoutdb.testbed.provider;

import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.transport.NettyEventLoop;
import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the payout of a bank reference in the rail's archive. A NACHA entry has no key, so the simulated bank labels its arrivals with
 * these. The archive never decides whether an entry has arrived, or what it pays. One thread uses it.
 */
final class ArchivedPayouts implements AutoCloseable {
    private static final long READ_TIMEOUT_SECONDS = 60;

    private final DefaultEventLoop thread = new DefaultEventLoop();
    private final EventLoop loop = new NettyEventLoop(thread, Thread::startVirtualThread, Throwable::printStackTrace);
    private final BankProvider adapter;

    /** The payouts that were read, and that {@link #takePayouts} has not returned since. */
    private final Map<String, PayoutRequest> payoutsByReference = new HashMap<>();

    private String cursor = "";

    /** The entries of the page at {@link #cursor} that were read already. */
    private int readCount;

    ArchivedPayouts(Path archive, URI bankUrl) {
        adapter = BankProviderFactory.openProvider(
                new BankProviderConfig(
                        NachaLimits.ADAPTER_NAME,
                        bankUrl,
                        "",
                        new BankProvider.Limits(1, 0),
                        Set.of(),
                        false,
                        BankProviderConfig.Connection.DIRECT,
                        false,
                        Map.of("archive", archive.toString()),
                        null),
                loop);
    }

    /** Returns the payouts of those {@code references} that the archive has. */
    Map<String, PayoutRequest> takePayouts(List<String> references) throws IOException {
        readEntries(_ -> true);
        Set<String> missing = references.stream()
                .filter(reference -> !payoutsByReference.containsKey(reference))
                .collect(Collectors.toSet());
        if (!missing.isEmpty()) {
            // They arrive for the second time, or are unknown.
            cursor = "";
            readCount = 0;
            readEntries(missing::contains);
        }
        Map<String, PayoutRequest> found = HashMap.newHashMap(references.size());
        references.forEach(reference -> found.computeIfAbsent(reference, payoutsByReference::remove));
        return found;
    }

    private void readEntries(Predicate<String> isSelected) throws IOException {
        while (true) {
            ReadResult.Page page = readPage();
            for (Receipt receipt :
                    page.receipts().subList(readCount, page.receipts().size())) {
                if (receipt.getSubmitted() && isSelected.test(receipt.getReceiptId())) {
                    payoutsByReference.put(receipt.getReceiptId(), PayoutRequest.parseFrom(receipt.getBody()));
                }
            }
            if (page.nextCursor().isEmpty()) {
                readCount = page.receipts().size();
                return;
            }
            cursor = page.nextCursor();
            readCount = 0;
        }
    }

    private ReadResult.Page readPage() throws IOException {
        CompletableFuture<ReadResult> result = new CompletableFuture<>();
        loop.execute(() -> adapter.readReceiptLog(cursor, result::complete));
        ReadResult read = result.completeOnTimeout(
                        new ReadResult.Failed("timeout"), READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        if (read instanceof ReadResult.Page page) {
            return page;
        }
        throw new IOException("Cannot read the archive at cursor=%s: %s".formatted(cursor, read));
    }

    @Override
    public void close() {
        adapter.close();
        var _ = thread.shutdownGracefully();
    }
}
