package dev.payoutdb.client;

import dev.payoutdb.client.model.Page;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A list on the server. It is not a snapshot, and its cursors survive every failover that discards no listed record. */
public final class Listing<T> {
    /** The API's largest page size. */
    public static final int MAX_PAGE_SIZE = 10_000;

    /** The most payouts that a primary lists in one reply. A larger page costs memory, and saves no round trip to it. */
    public static final int PAYOUT_PAGE_SIZE = 2_000;

    private static final int STREAM_PAGE_SIZE = PAYOUT_PAGE_SIZE;

    private final PageReader<T> reader;

    interface PageReader<T> {
        Page<T> readPage(@Nullable String cursor, int limit, boolean allowPartial);
    }

    Listing(PageReader<T> reader) {
        this.reader = reader;
    }

    /**
     * Returns this list across shards without those that are unavailable, where it would otherwise throw. {@code onSkipped} gets each
     * such shard when the list reaches it.
     */
    public Listing<T> skipUnavailableShards(IntConsumer onSkipped) {
        return new Listing<>((cursor, limit, allowPartial) -> {
            Page<T> page = reader.readPage(cursor, limit, true);
            page.unavailableShards().forEach(onSkipped::accept);
            return page;
        });
    }

    /** Returns up to {@code limit} items after {@code cursor}, which is null for the first page. */
    public Page<T> getPage(@Nullable String cursor, int limit) {
        return reader.readPage(cursor, limit, false);
    }

    /** Returns the items, and requests each page when the stream reaches it. */
    public Stream<T> stream() {
        return streamPages(STREAM_PAGE_SIZE);
    }

    /** Returns the first item, and requests no other. */
    public Optional<T> findFirst() {
        return streamPages(1).findFirst();
    }

    private Stream<T> streamPages(int limit) {
        return Stream.iterate(
                        getPage(null, limit),
                        Objects::nonNull,
                        page -> page.nextCursor() == null ? null : getPage(page.nextCursor(), limit))
                .flatMap(page -> page.data().stream());
    }

    /** Passes every page to {@code consumer} on the calling thread, and requests the next page meanwhile. */
    public void forEachPage(int limit, Consumer<List<T>> consumer) {
        Page<T> page = getPage(null, limit);
        while (page.nextCursor() != null) {
            String cursor = page.nextCursor();
            CompletableFuture<Page<T>> nextPage =
                    CompletableFuture.supplyAsync(() -> getPage(cursor, limit), Listing::startDaemonThread);
            consumer.accept(page.data());
            try {
                page = nextPage.join();
            } catch (CompletionException error) {
                throw error.getCause() instanceof RuntimeException cause ? cause : error;
            }
        }
        consumer.accept(page.data());
    }

    private static void startDaemonThread(Runnable task) {
        Thread thread = new Thread(task, "payoutdb-page-reader");
        thread.setDaemon(true);
        thread.start();
    }
}
