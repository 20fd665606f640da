package dev.payoutdb.server.router;

import dev.payoutdb.core.session.SessionToken;

/**
 * The answer to one read.
 *
 * @param token the request's token, advanced to the version of what is shown
 * @param servedBy the node that answered, or empty after a refusal
 */
public record Response<T>(Result<T> result, SessionToken token, String servedBy) {}
