package dev.payoutdb.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Sends a file's keys to an endpoint of a manifest in concurrent pages, and collects what the shards say about each. */
final class ManifestKeySender {
    /** The longest keys still fit the limit of a request's body. */
    private static final int PAGE_SIZE = 10_000;

    private static final int MAX_CONCURRENT_PAGES = 8;

    record KeyReply(List<Integer> newIndexes, List<Integer> unavailableIndexes) {}

    private record SentPage(List<Integer> keyIndexes, CompletableFuture<KeyReply> reply) {}

    final BitSet newIndexes = new BitSet();
    final BitSet unavailableIndexes = new BitSet();

    private final Function<List<String>, KeyReply> pageSender;
    private final Deque<SentPage> sentPages = new ArrayDeque<>();

    ManifestKeySender(Function<List<String>, KeyReply> pageSender) {
        this.pageSender = pageSender;
    }

    /** Sends those of {@code keys} whose index {@code selector} accepts, and waits for every reply. */
    void sendKeys(Iterable<String> keys, IntPredicate selector) {
        Iterator<String> iterator = keys.iterator();
        int index = 0;
        while (iterator.hasNext()) {
            List<String> pageKeys = new ArrayList<>();
            List<Integer> keyIndexes = new ArrayList<>();
            for (; iterator.hasNext() && pageKeys.size() < PAGE_SIZE; index++) {
                String key = iterator.next();
                if (selector.test(index)) {
                    pageKeys.add(key);
                    keyIndexes.add(index);
                }
            }
            if (!pageKeys.isEmpty()) {
                awaitPages(MAX_CONCURRENT_PAGES - 1);
                sentPages.add(new SentPage(
                        keyIndexes,
                        CompletableFuture.supplyAsync(
                                () -> pageSender.apply(pageKeys), ManifestKeySender::startThread)));
            }
        }
        awaitPages(0);
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "payoutdb-manifest");
        thread.setDaemon(true);
        thread.start();
    }

    private void awaitPages(int remainingCount) {
        while (sentPages.size() > remainingCount) {
            SentPage page = sentPages.removeFirst();
            KeyReply reply;
            try {
                reply = page.reply().join();
            } catch (CompletionException error) {
                throw error.getCause() instanceof RuntimeException cause ? cause : error;
            }

            reply.newIndexes().forEach(index -> newIndexes.set(page.keyIndexes().get(index)));
            reply.unavailableIndexes()
                    .forEach(index -> unavailableIndexes.set(page.keyIndexes().get(index)));
        }
    }
}
