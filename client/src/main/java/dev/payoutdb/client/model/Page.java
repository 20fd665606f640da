package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a list. It may be short or empty: only a null {@code nextCursor} ends the list. */
public record Page<T>(List<T> data, @Nullable String nextCursor) {}
