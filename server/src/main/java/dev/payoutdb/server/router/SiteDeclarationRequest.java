package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A declaration of a lost site, or its withdrawal. It is stored by a compare-and-set on the site's version, and replaces
 * the opposite only if that is provably older than the request.
 */
final class SiteDeclarationRequest extends OrderedRequest<DeclareSite> {
    /** With reasons of 4 KB, a site's record stays below ZooKeeper's limit of 1 MB. */
    private static final int MAX_EARLIER_COUNT = 99;

    SiteDeclarationRequest(
            Environment environment,
            ControlClient control,
            Precondition precondition,
            long timeoutMs,
            Consumer<Result<DeclareSite>> callback) {
        super(environment, control, precondition, timeoutMs, callback);
    }

    void send(DeclareSite declaration) {
        this.<CoordinatorReply>readThenWrite(control::readSites, sites -> storeDeclaration(declaration, sites));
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
        control.sendToCoordinator(request, getRemainingMs(), continueWith(reply -> {
            if (getHistory(reply, declaration.getSite()).contains(entry)) {
                control.refreshCoordinators();
                reportSuccessAfterUncertainty(siteRecord);
            } else {
                // Another request took this version.
                storeDeclaration(declaration, reply);
            }
        }));
    }

    private Optional<String> findConflict(DeclareSite declaration, CoordinatorReply sites) {
        String site = declaration.getSite();
        DeclareSite latest = sites.getSiteRecordsOrDefault(site, DeclareSite.getDefaultInstance());
        if (latest.getLost() == declaration.getLost()) {
            return Optional.empty();
        }
        long expectedVersion = precondition.expectedVersion().orElse(latest.getVersion());
        if (expectedVersion != latest.getVersion()) {
            return Optional.of("expected_version=%d, but the site has version=%d."
                    .formatted(expectedVersion, latest.getVersion()));
        }
        return sites.getSiteAgesMsOrDefault(site, Long.MAX_VALUE) <= getAgeMs()
                ? Optional.of("The request with version=%d may be later than this one.".formatted(latest.getVersion()))
                : Optional.empty();
    }

    /** Returns the declarations and withdrawals of {@code site}, newest first. */
    private static List<DeclareSite> getHistory(CoordinatorReply sites, String site) {
        return Stream.ofNullable(sites.getSiteRecordsMap().get(site))
                .flatMap(latest -> Stream.concat(
                        Stream.of(latest.toBuilder().clearEarlier().build()), latest.getEarlierList().stream()))
                .toList();
    }
}
