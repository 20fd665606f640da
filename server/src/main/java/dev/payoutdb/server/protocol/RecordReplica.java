package dev.payoutdb.server.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.RecordExchange;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One process's copy of the site declarations and token revocations. Copies only grow, and are compared with every
 * coordinator's twice a second, so one copy that survives restores all others. See journal/cluster-records.md.
 */
public final class RecordReplica implements Network.Receiver {
    private static final long EXCHANGE_INTERVAL_MS = 500;
    private static final int MAX_SITE_HISTORY_LENGTH = 100;
    private static final int MAX_COPY_CALLBACKS = 100;
    /** A version repeats only after a rollback. */
    private static final Comparator<DeclareSite> OLDEST_FIRST = Comparator.comparingLong(DeclareSite::getVersion)
            .thenComparingLong(DeclareSite::getTimestampMs)
            .thenComparing(DeclareSite::toByteString, ByteString.unsignedLexicographicalComparator());

    private record CopyWaiter(BooleanSupplier isCopied, Runnable callback) {}

    private final Environment environment;
    private final boolean isCoordinator;
    private final Consumer<ClusterRecords> onChanged;
    private final List<CopyWaiter> copyWaiters = new ArrayList<>();
    private final SiteConfirmations confirmations;
    private final ValueAge<List<DeclareSite>> sitesAge;
    private ClusterRecords records;
    private long fullDigest;
    private long tokenDigest;
    private boolean current;
    private final long createdAtMs;

    /** When this copy last included that of a coordinator, by its name. */
    private final Map<String, Long> mergedAtMs = new TreeMap<>();

    /** The coordinators that have stored all that this copy has. */
    private final Set<String> copyHolders = new HashSet<>();

    /** {@code onChanged} runs before any peer learns of the change. A coordinator makes its copy durable in it. */
    public RecordReplica(
            Environment environment, boolean isCoordinator, ClusterRecords stored, Consumer<ClusterRecords> onChanged) {
        this.environment = environment;
        this.isCoordinator = isCoordinator;
        this.onChanged = onChanged;
        records = stored;
        createdAtMs = environment.loop().monotonicMillis();
        confirmations = new SiteConfirmations(environment);
        sitesAge = new ValueAge<>(environment.loop());
        updateDigests();
    }

    public void start() {
        sendDigests();
        environment.loop().schedule(EXCHANGE_INTERVAL_MS, this::start);
    }

    public ClusterRecords getRecords() {
        return records;
    }

    public SiteConfirmations getConfirmations() {
        return confirmations;
    }

    /** Returns a lower bound of the time since the last change of any site's record. */
    public long getSitesAgeMs() {
        return sitesAge.getAgeMs(records.getSitesList());
    }

    /** Returns whether this copy has included those of two coordinators since this process started. */
    public boolean isCurrent() {
        return current;
    }

    public void mergeRecords(ClusterRecords other) {
        if (other.getRevokedTokenHashesCount() == 0 && records.getSitesList().containsAll(other.getSitesList())) {
            return;
        }
        Map<String, DeclareSite> sites = new TreeMap<>();
        Stream.concat(records.getSitesList().stream(), other.getSitesList().stream())
                .forEach(site -> sites.merge(site.getSite(), site, RecordReplica::mergeHistories));
        Set<String> hashes = new TreeSet<>(records.getRevokedTokenHashesList());
        hashes.addAll(other.getRevokedTokenHashesList());
        ClusterRecords merged = ClusterRecords.newBuilder()
                .addAllSites(sites.values())
                .addAllRevokedTokenHashes(hashes)
                .build();
        if (!merged.equals(records)) {
            onChanged.accept(merged);
            records = merged;
            copyHolders.clear();
            updateDigests();
            sendDigests();
        }
    }

    /**
     * Runs {@code callback} once all that this copy has now is stored by another coordinator, or for a withdrawal by both holders
     * of a site that was ever lost. Only the newest callbacks are kept.
     */
    public void awaitCopies(DeclareSite declaration, Runnable callback) {
        boolean wasNeverLost = declaration.getEarlierCount() + 1 < MAX_SITE_HISTORY_LENGTH
                && declaration.getEarlierList().stream().noneMatch(DeclareSite::getLost);
        BooleanSupplier isCopied = () -> (declaration.getLost() || wasNeverLost)
                ? (!copyHolders.isEmpty() || listPeers().isEmpty())
                : copyHolders.containsAll(confirmations.listOtherHolders(declaration.getSite()));
        if (isCopied.getAsBoolean()) {
            callback.run();
            return;
        }
        if (copyWaiters.size() >= MAX_COPY_CALLBACKS) {
            copyWaiters.removeFirst();
        }
        copyWaiters.add(new CopyWaiter(isCopied, callback));
        sendDigests();
    }

    @Override
    public void receive(String peer, Envelope envelope) {
        RecordExchange exchange = envelope.getRecordExchange();
        mergeRecords(exchange.getRecords());
        boolean includesSites = exchange.getIncludesSites();
        boolean differs = exchange.getDigest() != (includesSites ? fullDigest : tokenDigest);
        if (includesSites && !differs) {
            sitesAge.observeValue(records.getSitesList(), exchange.getSitesAgeMs());
            confirmations.recordComparison(peer);
            for (DeclareSite site : records.getSitesList()) {
                confirmations.recordPeerConfirmation(
                        peer, site.getSite(), exchange.getConfirmedSitesList().contains(site.getSite()));
            }
        }
        if (!exchange.getIsReply()) {
            sendExchange(peer, true, includesSites, differs);
            return;
        }
        if (!differs || exchange.hasRecords()) {
            recordMerge(peer, exchange);
        }
        if (differs) {
            sendExchange(peer, false, includesSites, true);
            return;
        }
        copyHolders.add(peer);
        List<CopyWaiter> satisfiedWaiters = copyWaiters.stream()
                .filter(waiter -> waiter.isCopied().getAsBoolean())
                .toList();
        copyWaiters.removeAll(satisfiedWaiters);
        satisfiedWaiters.forEach(waiter -> waiter.callback().run());
    }

    /** A coordinator that is cut off lacks the later revocations. It vouches for another only with a copy from after this process's start. */
    private void recordMerge(String peer, RecordExchange exchange) {
        long nowMs = environment.loop().monotonicMillis();
        mergedAtMs.put(peer, nowMs);
        current |= isCoordinator
                || mergedAtMs.size() >= 2
                || (exchange.hasPeerCopyAgeMs() && exchange.getPeerCopyAgeMs() < nowMs - createdAtMs);
    }

    private List<String> listPeers() {
        return environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                .map(ProcessSpec::name)
                .filter(name -> !name.equals(environment.processName()))
                .toList();
    }

    private void sendDigests() {
        listPeers().forEach(peer -> sendExchange(peer, false, isCoordinator, false));
    }

    private void sendExchange(String peer, boolean isReply, boolean includesSites, boolean includesRecords) {
        RecordExchange.Builder exchange = RecordExchange.newBuilder()
                .setIsReply(isReply)
                .setIncludesSites(includesSites)
                .setDigest(includesSites ? fullDigest : tokenDigest)
                .setSitesAgeMs(includesSites ? getSitesAgeMs() : 0)
                .setCurrent(current);
        if (isCoordinator && !mergedAtMs.isEmpty()) {
            exchange.setPeerCopyAgeMs(environment.loop().monotonicMillis() - Collections.max(mergedAtMs.values()));
        }
        if (includesSites) {
            records.getSitesList().stream()
                    .map(DeclareSite::getSite)
                    .filter(confirmations::isConfirmed)
                    .forEach(exchange::addConfirmedSites);
        }
        if (includesRecords) {
            exchange.setRecords(
                    includesSites ? records : records.toBuilder().clearSites().build());
        }
        environment
                .network()
                .send(peer, Envelope.newBuilder().setRecordExchange(exchange).build());
    }

    private void updateDigests() {
        fullDigest = computeDigest(records);
        tokenDigest = computeDigest(records.toBuilder().clearSites().build());
    }

    /** Hashes values, because two builds can serialize equal records differently, and would then exchange them forever. */
    private static long computeDigest(ClusterRecords content) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        content.getSitesList().stream()
                .flatMap(site -> listHistory(site).stream())
                .forEach(entry -> hasher.putLong(entry.getVersion())
                        .putLong(entry.getTimestampMs())
                        .putBoolean(entry.getLost())
                        .putUnencodedChars(entry.getSite()
                                + '\0'
                                + entry.getAttribution().getActor()
                                + '\0'
                                + entry.getAttribution().getReason()
                                + '\0'));
        content.getRevokedTokenHashesList().forEach(hasher::putUnencodedChars);
        return hasher.hash().asLong();
    }

    /** Returns the entries of {@code siteRecord}, newest first. */
    public static List<DeclareSite> listHistory(DeclareSite siteRecord) {
        return Stream.concat(
                        Stream.of(siteRecord.toBuilder().clearEarlier().build()), siteRecord.getEarlierList().stream())
                .toList();
    }

    /**
     * A quorum with a rolled-back disk numbers its entry from a shorter history, so the older entry of {@code other} can have a higher
     * version. If neither was made in the knowledge of the other, the later one is repeated with the next version.
     */
    private static Optional<DeclareSite> renumberIfOvertaken(DeclareSite siteRecord, DeclareSite other) {
        DeclareSite entry = listHistory(siteRecord).getFirst();
        boolean isOvertaken = entry.getLost() != other.getLost()
                && entry.getVersion() < other.getVersion()
                && entry.getTimestampMs() > other.getTimestampMs()
                && other.getEarlierList().stream().anyMatch(earlier -> earlier.getVersion() <= entry.getVersion())
                && !other.getEarlierList().contains(entry);
        return isOvertaken
                ? Optional.of(
                        entry.toBuilder().setVersion(other.getVersion() + 1).build())
                : Optional.empty();
    }

    private static DeclareSite mergeHistories(DeclareSite first, DeclareSite second) {
        List<DeclareSite> history = Stream.of(
                        listHistory(first).stream(),
                        listHistory(second).stream(),
                        renumberIfOvertaken(first, second).stream(),
                        renumberIfOvertaken(second, first).stream())
                .flatMap(Function.identity())
                .distinct()
                .sorted(OLDEST_FIRST.reversed())
                .limit(MAX_SITE_HISTORY_LENGTH)
                .toList();
        return history.getFirst().toBuilder()
                .addAllEarlier(history.subList(1, history.size()))
                .build();
    }
}
