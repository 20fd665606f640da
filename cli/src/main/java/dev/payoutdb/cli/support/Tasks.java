package dev.payoutdb.cli.support;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs tasks in parallel. */
public final class Tasks {
    private Tasks() {}

    /** A function that may block. */
    public interface Task<T, R> {
        R run(T input) throws IOException, InterruptedException;
    }

    /** A thread-safe source, which returns an empty batch at its end. */
    public interface BatchSource<T> {
        List<T> readBatch() throws IOException;
    }

    /** A consumer that may block. */
    public interface BatchProcessor<T> {
        void processBatch(List<T> batch) throws IOException, InterruptedException;
    }

    /** Passes every batch of {@code source} to {@code processor}, on {@code threadCount} threads. */
    public static <T> void processBatches(BatchSource<T> source, int threadCount, BatchProcessor<T> processor)
            throws IOException, InterruptedException {
        runAll(Collections.nCopies(threadCount, source), threadCount, _ -> {
            for (List<T> batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
                processor.processBatch(batch);
            }
            return source;
        });
    }

    /** Returns the results of {@code task} in the order of {@code inputs}. The first failure cancels the rest, and is thrown. */
    public static <T, R> List<R> runAll(List<T> inputs, int threadCount, Task<T, R> task)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            ExecutorCompletionService<R> completions = new ExecutorCompletionService<>(executor);
            List<Future<R>> futures = inputs.stream()
                    .map(input -> completions.submit(() -> task.run(input)))
                    .toList();
            try {
                for (int count = 0; count < futures.size(); count++) {
                    completions.take().get();
                }
                return futures.stream().map(Future::resultNow).toList();
            } catch (ExecutionException error) {
                Throwable cause = requireNonNull(error.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(cause);
            } finally {
                executor.shutdownNow();
            }
        }
    }
}
