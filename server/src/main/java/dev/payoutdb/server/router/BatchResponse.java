package dev.payoutdb.server.router;

import dev.payoutdb.core.session.SessionToken;
import java.util.List;

/**
 * The answer to a batch.
 *
 * @param results one for each item, in the order of the request
 * @param token the request's token, advanced to the versions of all that is shown
 * @param servedBy one of the nodes that answered, or empty if none did
 */
public record BatchResponse<T>(List<Result<T>> results, SessionToken token, String servedBy) {}
