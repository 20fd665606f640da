package dev.payoutdb.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A site, and whether an operator has declared it lost.
 *
 * @param declarations the newest 100 declarations and withdrawals, newest first
 */
public record Site(
        String site, boolean lost, @Nullable Attribution declaredBy, long version, List<Declaration> declarations) {
    /** {@code action} is {@code declare_lost} or {@code declare_restored}. */
    public record Declaration(
            String action,
            String actor,
            String reason,
            @Nullable Instant recordedAt) {}
}
