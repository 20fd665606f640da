package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.SerializedString;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.api.http.JsonValues.ItemWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a batch: a value, or the problem that is reported at its index. */
public record Item<T>(@Nullable T value, @Nullable Problem problem) {
    private static final SerializedString PAYOUT = new SerializedString("payout");

    public static <T> Item<T> succeed(T value) {
        return new Item<>(value, null);
    }

    public static <T> Item<T> fail(Problem problem) {
        return new Item<>(null, problem);
    }

    public static <T> Item<T> from(Result<T> result) {
        return switch (result) {
            case Result.Success<T>(T value) -> succeed(value);
            case Result.Failure<T> failure -> fail(Problem.from(failure.error()));
        };
    }

    public T getOrThrow() {
        if (problem != null) {
            throw problem;
        }
        return requireNonNull(value);
    }

    public static <T> List<T> getValues(List<Item<T>> items) {
        List<T> values = new ArrayList<>(items.size());
        for (Item<T> item : items) {
            if (item.value != null) {
                values.add(item.value);
            }
        }
        return values;
    }

    /** Replaces each value of {@code items} with the next of {@code results}, and keeps the problems. */
    public static <T, R> List<Item<R>> mergeResults(List<Item<T>> items, List<Result<R>> results) {
        Iterator<Result<R>> remaining = results.iterator();
        List<Item<R>> merged = new ArrayList<>(items.size());
        for (Item<T> item : items) {
            merged.add(item.problem == null ? from(remaining.next()) : fail(item.problem));
        }
        return merged;
    }

    /** Replies <code>{"results": [{"payout": ...} or {"error": ...}]}</code>. */
    public static <T> void replyResults(Exchange exchange, List<Item<T>> items, ItemWriter<T> writer)
            throws IOException {
        replyResultFields(exchange, items, (json, value) -> {
            json.writeFieldName(PAYOUT);
            writer.write(json, value);
        });
    }

    /** As {@link #replyResults}, with the fields that {@code fieldWriter} writes for a value. */
    public static <T> void replyResultFields(Exchange exchange, List<Item<T>> items, ItemWriter<T> fieldWriter)
            throws IOException {
        ItemWriter<Item<T>> resultWriter = (json, item) -> {
            json.writeStartObject();
            if (item.problem == null) {
                fieldWriter.write(json, item.getOrThrow());
            } else {
                json.writeFieldName("error");
                item.problem.write(json, exchange.isWrite());
            }
            json.writeEndObject();
        };
        exchange.replyArray("results", items, resultWriter, _ -> {});
    }
}
