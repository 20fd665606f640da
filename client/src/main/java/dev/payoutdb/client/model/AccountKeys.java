package dev.payoutdb.client.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an account's newest payouts, newest first, or the error of that read. Exactly one of the two is null.
 *
 * @param cancelledRunKeys the keys of the account's last 16 payouts in cancelled pay runs, of any age
 */
public record AccountKeys(
        @Nullable List<String> idempotencyKeys,
        List<String> cancelledRunKeys,
        @Nullable Problem error) {
    public AccountKeys {
        cancelledRunKeys = Objects.requireNonNullElse(cancelledRunKeys, List.of());
    }
}
