package dev.payoutdb.server.router;

import java.util.OptionalLong;

/**
 * What the caller of a resume or of a site's declaration states about the state that it means to change.
 *
 * @param expectedVersion the version that the caller read
 * @param elapsedMs how long before its arrival at the router the request began
 */
public record Precondition(OptionalLong expectedVersion, long elapsedMs) {
    public static final Precondition NONE = new Precondition(OptionalLong.empty(), 0);
}
