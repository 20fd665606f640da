package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.protocol.RecordReplica;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A declaration of a lost site, or its withdrawal. It is stored by a compare-and-set on the site's version, and replaces
 * the opposite only if the request names its version.
 */
final class SiteDeclarationRequest {
    /** With reasons of 4 KB, a site's record stays below ZooKeeper's limit of 1 MB. */
    private static final int MAX_EARLIER_COUNT = 99;

    private final Environment environment;
    private final ControlClient control;
    private final long expectedVersion;
    private final LongSupplier remainingMs;
    private final Consumer<Result<DeclareSite>> callback;

    SiteDeclarationRequest(
            Environment environment,
            ControlClient control,
            long expectedVersion,
            long timeoutMs,
            Consumer<Result<DeclareSite>> callback) {
        this.environment = environment;
        this.control = control;
        this.expectedVersion = expectedVersion;
        this.callback = callback;
        remainingMs = control.startTimeout(timeoutMs);
    }

    void send(DeclareSite declaration) {
        control.readSites(
                remainingMs.getAsLong(),
                Result.continueOnSuccess(sites -> storeDeclaration(declaration, sites), callback));
    }

    private void storeDeclaration(DeclareSite declaration, CoordinatorReply sites) {
        Optional<String> conflict = findConflict(declaration, sites);
        if (conflict.isPresent()) {
            String message = "%s Now site=%s has lost=%s. Send the request again if it still applies."
                    .formatted(conflict.get(), declaration.getSite(), !declaration.getLost());
            callback.accept(new Result.Failure<>(RouterError.create(ErrorCode.VERSION_CONFLICT, message, "")));
            return;
        }
        List<DeclareSite> history = getHistory(sites, declaration.getSite());
        DeclareSite entry = declaration.toBuilder()
                .setVersion(history.isEmpty() ? 1 : history.getFirst().getVersion() + 1)
                .setTimestampMs(environment.loop().currentTimeMillis())
                .build();
        DeclareSite siteRecord = entry.toBuilder()
                .addAllEarlier(history.subList(0, Math.min(history.size(), MAX_EARLIER_COUNT)))
                .build();
        CoordinatorRequest request =
                CoordinatorRequest.newBuilder().setDeclareSite(siteRecord).build();
        control.sendToCoordinator(
                request,
                remainingMs.getAsLong(),
                Result.continueOnSuccess(
                        reply -> {
                            if (getHistory(reply, declaration.getSite()).contains(entry)) {
                                callback.accept(new Result.Success<>(siteRecord));
                            } else {
                                // Another request took this version.
                                storeDeclaration(declaration, reply);
                            }
                        },
                        (Result<DeclareSite> failure) -> callback.accept(explainFailure(declaration, failure))));
    }

    private Result<DeclareSite> explainFailure(DeclareSite declaration, Result<DeclareSite> result) {
        return !declaration.getLost() && result instanceof Result.Failure<DeclareSite>(RouterError error)
                ? new Result.Failure<>(RouterError.createRefusal(
                        error.code(),
                        "%s The withdrawal may be in force, but is acknowledged only while both coordinators outside site=%s run."
                                .formatted(error.message(), declaration.getSite()),
                        error.outcomeUnknown(),
                        environment.random()))
                : result;
    }

    private Optional<String> findConflict(DeclareSite declaration, CoordinatorReply sites) {
        String site = declaration.getSite();
        DeclareSite latest = sites.getSiteRecordsOrDefault(site, DeclareSite.getDefaultInstance());
        if (latest.getLost() == declaration.getLost()) {
            return Optional.empty();
        }
        if (expectedVersion != latest.getVersion()) {
            return Optional.of(
                    "The request does not name the latest declaration or withdrawal: expected_version=%d, but the site has version=%d."
                            .formatted(expectedVersion, latest.getVersion()));
        }
        return Optional.empty();
    }

    /** Returns the declarations and withdrawals of {@code site}, newest first. */
    private static List<DeclareSite> getHistory(CoordinatorReply sites, String site) {
        return Stream.ofNullable(sites.getSiteRecordsMap().get(site))
                .flatMap(latest -> RecordReplica.listHistory(latest).stream())
                .toList();
    }
}
