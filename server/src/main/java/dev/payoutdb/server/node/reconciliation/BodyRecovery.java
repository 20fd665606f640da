package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the bodies of unresolved ledger entries from the witnesses and nodes that have them, now or whenever one
 * returns. Until a source has been read, it is not allowed to discard that part of its log.
 */
public final class BodyRecovery {
    private static final long CHECK_INTERVAL_MS = 100;
    private static final long RETRY_DELAY_MS = 2_000;
    private static final int MAX_CONSECUTIVE_FAILURES = 2;

    /**
     * A source is searched again after a restart, because it may have another disk. So is a follower that advances within
     * the gap, because a late reply of the old primary may have brought it bodies.
     */
    private record Search(String source, long incarnation, long ledgerEpoch, long positionInGap) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final Supplier<List<String>> reachableSources;
    private final ToLongFunction<String> incarnations;
    private final ToLongFunction<String> followerPositions;
    private final ShardState state;
    private final Set<Search> completedSearches = new HashSet<>();
    private final Map<String, BodySearch> runningSearches = new TreeMap<>();
    private final Map<String, Long> failedAtMs = new HashMap<>();
    private final Set<String> readSources = new TreeSet<>();

    /** The ledgers that still constrain what a source may discard. */
    private final List<Ledger> retainingLedgers = new ArrayList<>();

    private List<String> allSources = List.of();
    private @Nullable Runnable onSearched;
    private int consecutiveFailureCount;

    /**
     * Creates the recovery.
     *
     * @param reachableSources lists the likeliest source first
     * @param followerPositions returns a follower's durable position, and 0 for any other source
     */
    public BodyRecovery(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            Supplier<List<String>> reachableSources,
            ToLongFunction<String> incarnations,
            ToLongFunction<String> followerPositions) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.reachableSources = reachableSources;
        this.incarnations = incarnations;
        this.followerPositions = followerPositions;
        state = context.getState();
    }

    void start(List<String> allSources) {
        this.allSources = allSources;
        state.getLedgers().getAll().stream().filter(ledger -> !ledger.isEmpty()).forEach(retainingLedgers::add);
        scope.repeat(CHECK_INTERVAL_MS, this::searchNext);
    }

    /** Runs {@code callback} once the unreconciled ledgers have all their bodies, or no source that answers is left to search. */
    void awaitSearches(Runnable callback) {
        onSearched = callback;
        searchNext();
    }

    /** Returns the sources that were read to the end. */
    Set<String> getReadSources() {
        return Collections.unmodifiableSet(readSources);
    }

    /** Lowers {@code replicatedPosition} so that {@code source} keeps the bodies that the regions do not have yet. */
    public long limitTrimPosition(String source, long replicatedPosition) {
        retainingLedgers.removeIf(
                ledger -> ledger.countUnresolved() == 0 && replicatedPosition >= ledger.getLastBodyPosition());
        long position = replicatedPosition;
        for (Ledger ledger : retainingLedgers) {
            if (replicatedPosition < ledger.getLastBodyPosition() || needsSearch(source, ledger)) {
                position = Math.min(position, ledger.getBodySearchPosition());
            }
        }
        return position;
    }

    /** Returns whether no ledger still needs to be searched for at {@code source}. */
    public boolean isSearched(String source) {
        return retainingLedgers.stream().noneMatch(ledger -> needsSearch(source, ledger));
    }

    private boolean needsSearch(String source, Ledger ledger) {
        return !completedSearches.contains(createSearch(source, ledger)) && ledger.countUnresolved() > 0;
    }

    private Search createSearch(String source, Ledger ledger) {
        long position = followerPositions.applyAsLong(source);
        long positionInGap =
                position <= ledger.getBodySearchPosition() ? 0 : Math.min(position, ledger.getEndPosition());
        return new Search(source, incarnations.applyAsLong(source), ledger.getEpoch(), positionInGap);
    }

    private void searchNext() {
        if (!retainingLedgers.isEmpty() && !isAwaitingSearch(Recovery.NEXT_SOURCE_SILENCE_MS)) {
            // Sources that have never failed come first, and then the one whose failure is oldest.
            List<String> sources = listLiveSources()
                    .filter(source -> !runningSearches.containsKey(source))
                    .filter(source -> context.getMonotonicMs() - getFailedAtMs(source) >= RETRY_DELAY_MS)
                    .sorted(Comparator.comparingLong(this::getFailedAtMs))
                    .toList();
            searchFirstNeeded(sources);
        }
        Runnable callback = onSearched;
        // Sources that keep failing must not keep the ledger from being reconciled.
        if (callback != null
                && (listAwaitedLedgers().isEmpty()
                        || !isAwaitingSearch(Recovery.UNRESOLVED_SILENCE_MS)
                        || consecutiveFailureCount >= MAX_CONSECUTIVE_FAILURES)) {
            onSearched = null;
            callback.run();
        }
    }

    /** A source that replied shortly before the promotion may only be slow. Its search starts first, and delays no other for long. */
    private Stream<String> listLiveSources() {
        List<String> reachable = reachableSources.get();
        return Stream.concat(
                allSources.stream()
                        .filter(source -> !reachable.contains(source)
                                && context.messenger().hasRepliedWithin(source, Recovery.UNRESOLVED_SILENCE_MS)),
                reachable.stream());
    }

    /** Returns the ledgers whose result waits for bodies. While there is one, no other is searched for. */
    private List<Ledger> listAwaitedLedgers() {
        return retainingLedgers.stream()
                .filter(ledger -> !ledger.isReconciled() && ledger.countUnresolved() > 0)
                .toList();
    }

    /** Ignores a search whose source has been silent for {@code silenceMs}. It goes on, in case the source answers. */
    private boolean isAwaitingSearch(long silenceMs) {
        return runningSearches.entrySet().stream()
                .anyMatch(entry -> !entry.getValue().isAwaitingSource() || !isSilent(entry.getKey(), silenceMs));
    }

    /** On a slow link, a source's heartbeats wait behind its pages, so any reply counts. */
    private boolean isSilent(String source, long silenceMs) {
        return !context.messenger().hasRepliedWithin(source, silenceMs)
                && !reachableSources.get().contains(source);
    }

    private void searchFirstNeeded(List<String> sources) {
        List<Ledger> awaitedLedgers = listAwaitedLedgers();
        for (String source : sources) {
            for (Ledger ledger : awaitedLedgers.isEmpty() ? retainingLedgers : awaitedLedgers) {
                if (needsSearch(source, ledger)) {
                    startSearch(source, ledger);
                    return;
                }
            }
        }
    }

    private long getFailedAtMs(String source) {
        return failedAtMs.getOrDefault(source, ShardContext.NEVER_MS);
    }

    private void startSearch(String source, Ledger ledger) {
        Search search = createSearch(source, ledger);
        BodySearch bodySearch = new BodySearch(
                context, scope, commitLog, appender, source, isComplete -> finishSearch(search, isComplete));
        runningSearches.put(source, bodySearch);
        bodySearch.start(ledger.getBodySearchPosition(), ledger.getEndPosition());
    }

    private void finishSearch(Search search, boolean isComplete) {
        runningSearches.remove(search.source());
        consecutiveFailureCount = isComplete ? 0 : consecutiveFailureCount + 1;
        if (isComplete) {
            completedSearches.add(search);
            readSources.add(search.source());
        } else {
            failedAtMs.put(search.source(), context.getMonotonicMs());
        }
        searchNext();
    }
}
