package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.session.SessionToken;
import java.util.OptionalLong;

/**
 * What a read demands. The answer satisfies both.
 *
 * @param token empty if the client sent none
 * @param maxStalenessMs at least 0, counted back from the call; if absent, 0 on shards that the token does not cover
 */
public record ReadOptions(SessionToken token, OptionalLong maxStalenessMs) {
    public ReadOptions {
        checkArgument(maxStalenessMs.orElse(0) >= 0, "maxStalenessMs must be >= 0, was %s", maxStalenessMs);
    }
}
