package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of an account's newest payouts, newest first, or the error of that read. Exactly one of the two is null. */
public record AccountKeys(
        @Nullable List<String> idempotencyKeys, @Nullable Problem error) {}
