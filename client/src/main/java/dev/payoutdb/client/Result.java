package dev.payoutdb.client;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Problem;
import org.jspecify.annotations.Nullable;

/** The result of one item of a batch. Exactly one component is null. */
public record Result(@Nullable Payout payout, @Nullable Problem error) {
    /** Returns the payout, or throws the typed exception of the error. */
    public Payout getOrThrow() {
        if (payout == null) {
            throw PayoutdbException.create(requireNonNull(error));
        }
        return payout;
    }
}
