package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.session.SessionToken;
import java.util.OptionalLong;

/**
 * What a read demands. The answer satisfies both.
 *
 * @param token empty if the client sent none
 * @param hasToken the client sent a token, which may have no entry
 * @param maxStalenessMs at least 0, counted back from the call; if absent, 0 on shards that the token does not cover
 * @param mayRelay the read may reach a primary through a gateway, which could not carry the clients' reads
 */
public record ReadOptions(SessionToken token, boolean hasToken, OptionalLong maxStalenessMs, boolean mayRelay) {
    public ReadOptions {
        checkArgument(maxStalenessMs.orElse(0) >= 0, "maxStalenessMs must be >= 0, was %s", maxStalenessMs);
    }

    public ReadOptions(SessionToken token, OptionalLong maxStalenessMs) {
        this(token, !token.isEmpty(), maxStalenessMs, false);
    }

    /** Returns the options of the read that finds a payout for a cancellation, a reissue or another change. */
    public static ReadOptions createForAction(SessionToken token) {
        return new ReadOptions(token, !token.isEmpty(), OptionalLong.of(0), true);
    }
}
