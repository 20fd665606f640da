package dev.payoutdb.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One step of a payout's history. docs/openapi.yaml lists the events.
 *
 * @param time null if the cluster has not stored it
 * @param actor the credential that caused it
 * @param detail a receipt's ID, the bank's code or error, a resolved state, or the other key of a replacement
 */
public record PayoutEvent(
        String event,
        @Nullable Instant time,
        @Nullable String actor,
        @Nullable String reason,
        @Nullable String detail) {}
