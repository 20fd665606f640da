package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OtherSystems;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptLogProgress;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.OriginRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Scans a provider's receipt log, and commits the cursor behind the consequences of each page.
 *
 * <p>Two shards together stop the key of an unexplained receipt. The shard of its account stores it, and the shard of
 * its key claims the key for that account. If another account has the claim already, that account's shard is notified.
 */
final class ReceiptLogScans {
    /** Owns the key of an invalid receipt, which names no account. No payout has this account ID. */
    private static final String NO_ACCOUNT = "";

    private static final int MAX_KEYLESS_FINGERPRINTS = 64;

    private static final long CONFIGURATION_WAIT_MS = 100;
    private static final long RESUME_DELAY_MS = 1_000;

    /** A scan of the whole log outlasts an outage of this length. A later one would have to begin again. */
    private static final long RESUME_TIMEOUT_MS = 60_000;

    /** What this primary knows about one provider's log, beside the committed progress. */
    private record ProviderLog(StablePrefix prefix, LoggedReceiptCheck check, ReceiptRereader rereader) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final RestoreDetector restoreDetector;
    private final ReceiptNotices notices;
    private final UnprefixedReceipts unprefixed;
    private final BooleanSupplier isConfigurationCurrent;
    private final ShardState state;
    private final ShardMap shardMap;
    private final KnownReceipts knownReceipts;
    private final Map<String, ProviderLog> logs = new TreeMap<>();

    /** By provider: the monotonic start of the last scan of the whole log whose consequences are applied, whoever asked for it. */
    private final Map<String, Long> wholeScanStartTimesMs = new TreeMap<>();

    /** The providers whose last page stated that they change their entries. */
    private final Set<String> changingProviders = new HashSet<>();

    /** The first position of the bank in effect at the last scan, and the monotonic time of the first scan since. */
    private long termFirstPosition = -1;

    private long termObservedAtMs;

    /** The first positions of the last terms for which the other shards' reads were requested, and confirmed. */
    private long requestedTermPosition;

    private long confirmedTermPosition;

    ReceiptLogScans(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            RestoreDetector restoreDetector,
            ReceiptNotices notices,
            UnprefixedReceipts unprefixed,
            BooleanSupplier isConfigurationCurrent) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.reader = reader;
        this.verifier = verifier;
        this.restoreDetector = restoreDetector;
        this.notices = notices;
        this.unprefixed = unprefixed;
        this.isConfigurationCurrent = isConfigurationCurrent;
        state = context.getState();
        shardMap = context.getTopology().getShardMap();
        knownReceipts = new KnownReceipts(context);
    }

    /** Begins to remember the receipts and claims that are applied from now on. */
    void start() {
        context.listen(scope, knownReceipts);
    }

    /**
     * Scans from the stable cursor. A scan that is not periodic proves the absence of other receipts, so it reads the whole log
     * unless {@link #trustsStableCursor}. {@code onFinished} gets the last page, or nothing if the end was not reached.
     */
    void scanNewReceipts(String provider, boolean isPeriodic, Consumer<Optional<ReceiptPage>> onFinished) {
        new Scan(provider, _ -> false, onFinished)
                .start(
                        isPeriodic || trustsStableCursor(provider)
                                ? getStableCursor(provider)
                                : ReceiptLogCursor.getDefaultInstance(),
                        isPeriodic);
    }

    /** Returns whether a scan from the stable cursor shows every new receipt: the order is proven, or it begins with the first page. */
    boolean trustsStableCursor(String provider) {
        return getLog(provider).check().isOrderProven()
                || getStableCursor(provider).getProviderCursor().isEmpty();
    }

    /** A periodic scan from the last receipt read. It misses those that have appeared before that one, so it proves no absence. */
    void scanTail(String provider, Consumer<Optional<ReceiptPage>> onFinished) {
        new Scan(provider, _ -> false, onFinished).start(getProgress(provider).getCursor(), true);
    }

    /** Returns whether the periodic scan that begins now should be {@link #scanNewReceipts}, and not {@link #scanTail}. */
    boolean takeRescanPermit(String provider) {
        ReceiptLogCursor stable = getStableCursor(provider);
        return !StablePrefix.mayFollow(getProgress(provider).getCursor(), stable)
                || getLog(provider)
                        .prefix()
                        .takeRescanPermit(stable, context.getMonotonicMs(), context.getWallClockMs());
    }

    /** Returns the monotonic time up to which scans of the whole log have applied the receipts of {@code provider}. */
    long getWholeScanStartMs(String provider) {
        return wholeScanStartTimesMs.getOrDefault(provider, Long.MIN_VALUE);
    }

    /** Returns a lower bound of the number of entries that a scan of the whole log reads. */
    long getStableOffset(String provider) {
        return getStableCursor(provider).getOffset();
    }

    boolean hasChangingEntries(String provider) {
        return state.getConfiguration().listSameBank(provider).stream().anyMatch(changingProviders::contains);
    }

    private ReceiptLogProgress getProgress(String provider) {
        return state.getUnexplainedReceipts().getProgress(provider);
    }

    private ReceiptLogCursor getStableCursor(String provider) {
        ReceiptLogProgress progress = getProgress(provider);
        return progress.hasStableCursor() ? progress.getStableCursor() : progress.getCursor();
    }

    private ProviderLog getLog(String provider) {
        return logs.computeIfAbsent(provider, _ -> {
            StoredReceipts receipts = new StoredReceipts(context, scope, commitLog, provider);
            return new ProviderLog(
                    new StablePrefix(),
                    new LoggedReceiptCheck(context, scope, commitLog, reader, receipts, provider),
                    new ReceiptRereader(
                            context,
                            reader,
                            verifier,
                            new FailureCheck(context, commitLog, reader, verifier),
                            receipts,
                            provider));
        });
    }

    /** Returns whether the first read of {@code provider} waits only for the other shards to read its log. */
    boolean awaitsOtherShards(String provider) {
        return awaitsFirstRead(provider)
                && requestedTermPosition == state.getConfiguration().getBankFirstPosition()
                && confirmedTermPosition != requestedTermPosition;
    }

    /** As {@link #scanNewReceipts}, from the start of the log. It gives up after a page for which {@code isObsolete} holds. */
    void scanAllReceipts(
            String provider, Predicate<ReceiptPage> isObsolete, Consumer<Optional<ReceiptPage>> onFinished) {
        new Scan(provider, isObsolete, onFinished).start(ReceiptLogCursor.getDefaultInstance(), false);
    }

    /** Returns whether {@code provider} is of the bank in effect, which gets no batch until its log has been read. */
    boolean awaitsFirstRead(String provider) {
        Configuration configuration = state.getConfiguration();
        return configuration.listSameBank(provider).contains(configuration.getProvider())
                && !state.hasReadReceiptLog(provider);
    }

    /**
     * Returns whether the first read of {@code provider} must wait for the lag bound, because another system
     * may have paid until this term began. See journal/bugs/first-read-misses-earlier-system.md.
     */
    boolean mayLackEarlierReceipts(String provider, ReceiptPage page) {
        return awaitsFirstRead(provider)
                && (context.getSetting(Setting.ASSUME_UNUSED_BANK) == 0
                        || (page.getLogCursor().getOffset() > 0 && verifier.hasUnexplainedReceipts()));
    }

    /** Returns the time from which the first read of the bank in effect waits for the lag bound. */
    long getTermObservedAtMs() {
        long firstPosition = state.getConfiguration().getBankFirstPosition();
        if (firstPosition != termFirstPosition) {
            termFirstPosition = firstPosition;
            termObservedAtMs = context.getMonotonicMs();
        }
        return termObservedAtMs;
    }

    /** Runs {@code onDeclared} once the state has the key prefixes of the witnesses' topology files, which no restore loses. */
    private void declareOtherSystems(Runnable onDeclared) {
        Set<String> prefixes = new LinkedHashSet<>(
                state.getUnexplainedReceipts().getState().getOtherSystems().getKeyPrefixesList());
        boolean hasNewPrefixes =
                prefixes.addAll(context.getTopology().getProvider().otherSystemKeyPrefixes());
        if (!isConfigurationCurrent.getAsBoolean()
                && (hasNewPrefixes
                        || !prefixes.containsAll(context.environment()
                                .getTopology()
                                .getProvider()
                                .otherSystemKeyPrefixes()))) {
            // The files may have changed while the cluster was down.
            scope.schedule(CONFIGURATION_WAIT_MS, () -> declareOtherSystems(onDeclared));
            return;
        }
        if (!hasNewPrefixes) {
            onDeclared.run();
            return;
        }
        OperatorAction.Builder declaration = OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder()
                        .setActor(context.getName())
                        .setReason("provider.other_system_key_prefixes in the topology file"))
                .setDeclareOtherSystems(OtherSystems.newBuilder().addAllKeyPrefixes(prefixes));
        commitLog.awaitApplied(commitLog.append(LogRecord.newBuilder().setOperatorAction(declaration)), onDeclared);
    }

    private final class Scan {
        private final String provider;
        private final ProviderLog log;
        private final Predicate<ReceiptPage> isObsolete;
        private final Consumer<Optional<ReceiptPage>> onFinished;
        private Map<Integer, List<Receipt>> noticesByShard = new TreeMap<>();
        private List<Receipt> unprefixedReceipts = new ArrayList<>();
        private List<Receipt> keylessReturns = new ArrayList<>();
        private ReceiptPage lastPage = ReceiptPage.getDefaultInstance();

        /** The applied position at the start, or 0 if the scan may end at a page that was read before that. */
        private long startPosition;

        /** The time from {@link #getTermObservedAtMs} until the start. */
        private long termAgeMs;

        private long startedAtMs;
        private long lastPageAtMs;
        private ReceiptLogCursor startCursor = ReceiptLogCursor.getDefaultInstance();
        private boolean isPeriodic;
        private boolean isEchoDisproven;
        private ReceiptLogCursor stableCursor;

        /** Whether the scan began after {@link #stableCursor}, which it therefore cannot advance. */
        private boolean isTailScan;

        private final Queue<Long> keylessFingerprints = EvictingQueue.create(MAX_KEYLESS_FINGERPRINTS);

        /** The entries without a key that the log had shown before the current page. */
        private long keylessCount;

        private long keylessGeneration;

        /** The entries that the log had shown before this scan. */
        private long knownOffset;

        /** An entry of the current page that has no key, and no known fingerprint. */
        private Optional<Receipt> unrecognizedEntry = Optional.empty();

        Scan(String provider, Predicate<ReceiptPage> isObsolete, Consumer<Optional<ReceiptPage>> onFinished) {
            this.isObsolete = isObsolete;
            this.provider = provider;
            this.onFinished = onFinished;
            log = getLog(provider);
            stableCursor = getStableCursor(provider);
            keylessFingerprints.addAll(getProgress(provider).getKeylessFingerprintsList());
            keylessCount = getProgress(provider).getKeylessCount();
            keylessGeneration = getProgress(provider).getKeylessGeneration();
            knownOffset = getProgress(provider).getCursor().getOffset();
        }

        void start(ReceiptLogCursor cursor, boolean isPeriodic) {
            this.isPeriodic = isPeriodic;
            startCursor = cursor;
            long observedAtMs = getTermObservedAtMs();
            startedAtMs = context.getMonotonicMs();
            termAgeMs = startedAtMs - observedAtMs;
            isTailScan = isPeriodic && StablePrefix.mayFollow(cursor, stableCursor);
            startPosition = isPeriodic ? 0 : state.getApplied().getPosition();
            ReceiptRead read = ReceiptRead.newBuilder()
                    .setScan(ReceiptScan.newBuilder()
                            .setIncludeClaimedKeys(true)
                            .setPeriodic(isPeriodic)
                            // Any other scan would have to fetch its last page again to get the receipts.
                            .setAcceptsFingerprints(isPeriodic)
                            .setScanId(isPeriodic ? 0 : context.environment().createRandomId()))
                    .setIncludeBodies(true)
                    .setCursor(cursor.toByteString())
                    .build();
            declareOtherSystems(() -> readPages(read));
        }

        private void readPages(ReceiptRead read) {
            ReceiptReader.ScanFilter filter = knownReceipts.createFilter(log.check()::recordLoggedKey);
            reader.scanProvider(provider, read, filter, this::applyReceipts, this::completePage, isComplete -> {
                if (isComplete) {
                    knownReceipts.expireFingerprints(ReceiptLag.getBoundMs(context, lastPage));
                    checkStoredReceipts();
                    if (!isPeriodic && startCursor.equals(ReceiptLogCursor.getDefaultInstance())) {
                        commitLog.awaitAllApplied(() -> wholeScanStartTimesMs.merge(provider, startedAtMs, Math::max));
                    }
                    onFinished.accept(Optional.of(lastPage));
                } else if (mayResume()) {
                    scope.schedule(
                            RESUME_DELAY_MS,
                            () -> readPages(read.toBuilder()
                                    .setCursor(lastPage.getNextCursor())
                                    .build()));
                } else {
                    onFinished.accept(Optional.empty());
                }
            });
        }

        private boolean mayResume() {
            return !isPeriodic
                    && startCursor.getProviderCursor().isEmpty()
                    && !lastPage.getNextCursor().isEmpty()
                    && context.getMonotonicMs() - lastPageAtMs < RESUME_TIMEOUT_MS;
        }

        private void checkStoredReceipts() {
            // Reading a damaged row would stop this primary before it has switched over.
            if (isPeriodic
                    && state.getLedgers().areAllSignedOff()
                    && context.stateMachine().findDamage().isEmpty()) {
                long lagBoundMs = ReceiptLag.getBoundMs(context, lastPage);
                log.check().checkDueReceipts(startedAtMs, lagBoundMs);
                log.rereader().rereadIfDue(log.check().getCheckedPosition(), lagBoundMs);
            }
        }

        private void applyReceipts(List<Receipt> receipts) {
            boolean hasUnknownRange = state.getLedgers().findOpenForced().isPresent();
            List<Receipt> ownReceipts = new ArrayList<>();
            for (Receipt receipt : verifyOrigins(receipts)) {
                if (receipt.hasChangeNotice()) {
                    // It names no account, and is no arrival.
                    ownReceipts.add(receipt);
                    continue;
                }
                if (PayoutReturns.isKeyless(receipt)) {
                    // It is no arrival, so it proves no restore. One shard raises the alarm, in case none has its
                    // payout.
                    keylessReturns.add(receipt);
                    if (shardMap.getClaimShard("") == context.shard()) {
                        addNotice(context.shard(), receipt);
                    }
                    continue;
                }
                if (!receipt.getInvalidReason().isEmpty()) {
                    // It names no account, so it may be for a payout of this shard.
                    ownReceipts.add(receipt);
                    boolean isRepeated = receipt.getIdempotencyKey().isEmpty() && !recordKeylessEntry(receipt);
                    if (!isRepeated
                            && !hasUnknownRange
                            && !state.getLedgers().isWithheld(receipt.getIdempotencyKey())) {
                        routeInvalidReceipt(receipt);
                    }
                    continue;
                }
                PayoutRequest request = Protos.parse(PayoutRequest.parser(), receipt.getBody());
                int accountShard = shardMap.getAccountShard(request.getAccountId());
                // A replaced payout has the same account, and this receipt may be the only trace of its key.
                for (String key : List.of(request.getIdempotencyKey(), request.getReplaces())) {
                    if (!key.isEmpty() && shardMap.getClaimShard(key) == context.shard()) {
                        int ownerShard = claimKey(key, request.getAccountId(), receipt);
                        if (ownerShard != accountShard) {
                            addNotice(ownerShard, receipt);
                        }
                    }
                }
                if (accountShard == context.shard()) {
                    ownReceipts.add(receipt);
                }
            }
            unprefixedReceipts.addAll(unprefixed.selectReceipts(ownReceipts));
            verifier.verifyLogPage(ownReceipts);
            log.check().recordLoggedReceipts(ownReceipts);
        }

        /** Returns {@code receipts}, which stay marked as foreign only if a lost payout's receipt cannot be among them. */
        private List<Receipt> verifyOrigins(List<Receipt> receipts) {
            List<Receipt> foreign =
                    receipts.stream().filter(Receipt::getIsForeign).toList();
            isEchoDisproven |=
                    foreign.stream().anyMatch(receipt -> OriginRules.disprovesEcho(state, provider, receipt));
            return foreign.isEmpty() || (!isEchoDisproven && OriginRules.trustsOrigins(state, provider))
                    ? receipts
                    : receipts.stream()
                            .map(receipt -> receipt.toBuilder().clearIsForeign().build())
                            .toList();
        }

        /** Returns whether {@code receipt} may be new. Entries without an ID cannot be told apart. */
        private boolean recordKeylessEntry(Receipt receipt) {
            long fingerprint = Hashing.farmHashFingerprint64()
                    .hashBytes(Protos.serializeForHash(receipt))
                    .asLong();
            return receipt.getReceiptId().isEmpty()
                    || (!keylessFingerprints.contains(fingerprint) && keylessFingerprints.add(fingerprint));
        }

        private void routeInvalidReceipt(Receipt receipt) {
            String key = receipt.getIdempotencyKey();
            if (key.isEmpty()) {
                unrecognizedEntry = Optional.of(receipt);
            }
            if (shardMap.getClaimShard(key) == context.shard()) {
                addNotice(key.isEmpty() ? context.shard() : claimKey(key, NO_ACCOUNT, receipt), receipt);
            }
        }

        /** Names the numbering to which the ordinal of {@code receipt} belongs, if it has one. */
        private Receipt qualifyOrdinal(Receipt receipt) {
            return receipt.getKeylessOrdinal() == 0
                    ? receipt
                    : receipt.toBuilder()
                            .setKeylessProvider(keylessGeneration == 0 ? provider : provider + "\0" + keylessGeneration)
                            .build();
        }

        /** Claims {@code key} unless it is taken, and returns the shard of the account that has it. */
        private int claimKey(String key, String accountId, Receipt receipt) {
            String owner = state.findClaim(key);
            if (owner == null) {
                // After a restore, the claims are rebuilt from the payouts first.
                owner = restoreDetector.observeUnknownKey(receipt, ReceiptVerifier.PROVIDER_SOURCE)
                        ? accountId
                        : appender.claimKey(KeyClaim.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setAccountId(accountId)
                                        .build())
                                .accountId();
            } else if (isPeriodic) {
                // A payout may wait for days after its claim, and its receipt is read again.
                knownReceipts.addClaim(key, owner);
            }
            return owner.equals(NO_ACCOUNT) ? context.shard() : shardMap.getAccountShard(owner);
        }

        private void addNotice(int shard, Receipt receipt) {
            noticesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(receipt);
        }

        private void completePage(ReceiptPage page, Runnable continueScan) {
            restoreDetector.observeGatewayEpoch(page.getKnownEpoch());
            compareKeylessCount(page);
            if (restoreDetector.isRestoreDetected()) {
                // The restore epoch, which ends this one, reads the page again.
                return;
            }
            if (!isPeriodic
                    && !lastPage.hasLogCursor()
                    && page.getHasMovedEntries()
                    && !startCursor.getProviderCursor().isEmpty()) {
                // The log has changed before the stable cursor, which its proven order had ruled out.
                scanAllReceipts(provider, isObsolete, onFinished);
                return;
            }
            lastPage = page;
            if (page.getHasChangingEntries()) {
                changingProviders.add(provider);
            } else {
                changingProviders.remove(provider);
            }
            lastPageAtMs = context.getMonotonicMs();
            advanceStableCursor(page);
            Map<Integer, List<Receipt>> pageNotices = noticesByShard;
            pageNotices.values().forEach(receipts -> receipts.replaceAll(this::qualifyOrdinal));
            noticesByShard = new TreeMap<>();
            List<Receipt> pageUnprefixed = unprefixedReceipts;
            unprefixedReceipts = new ArrayList<>();
            Runnable commit = () -> commitPage(page, () -> {
                if (isObsolete.test(page)) {
                    onFinished.accept(Optional.empty());
                } else {
                    continueScan.run();
                }
            });
            notices.deliverReceipts(pageNotices, () -> unprefixed.forwardReceipts(pageUnprefixed, commit));
        }

        /** A scan repeats entries, so one without a key is new only if their count has grown, and it follows those that were read. */
        private void compareKeylessCount(ReceiptPage page) {
            long knownCount = page.getRestarted() ? 0 : keylessCount;
            knownOffset = page.getRestarted() ? 0 : knownOffset;
            if (page.getKeylessCount() > knownCount && page.getKeylessEndOffset() > knownOffset) {
                unrecognizedEntry.ifPresent(
                        entry -> restoreDetector.observeUnknownKey(entry, ReceiptVerifier.PROVIDER_SOURCE));
            }
            unrecognizedEntry = Optional.empty();
            // If the log may have dropped such entries, a new one could get the ordinal of an old finding.
            if (keylessCount > 0
                    && (page.getRestarted()
                            || (page.getNextCursor().isEmpty() && page.getKeylessCount() < keylessCount))) {
                keylessGeneration++;
            }
            keylessCount = page.getNextCursor().isEmpty()
                    ? page.getKeylessCount()
                    : Math.max(knownCount, page.getKeylessCount());
        }

        private void advanceStableCursor(ReceiptPage page) {
            StablePrefix prefix = log.prefix();
            if (page.getRestarted()) {
                prefix.clearOffsets();
                stableCursor = ReceiptLogCursor.getDefaultInstance();
                isTailScan = false;
            }
            prefix.recordPage(page, ReceiptLag.getBoundMs(context, page), context.getMonotonicMs());
            if (!isTailScan) {
                stableCursor = prefix.advanceCursor(stableCursor, page, startedAtMs);
            }
        }

        /**
         * Returns whether the other shards have read the log for the term that began at {@code termPosition}, and otherwise asks
         * them to. Only the shard of a key can report a receipt that names another account than the key's payout.
         */
        private boolean confirmOtherShardsRead(long termPosition) {
            if (requestedTermPosition != termPosition) {
                requestedTermPosition = termPosition;
                notices.awaitCoverage(
                        provider,
                        startedAtMs,
                        () -> state.getConfiguration().getBankFirstPosition() != termPosition,
                        _ -> confirmedTermPosition = Math.max(confirmedTermPosition, termPosition));
            }
            return confirmedTermPosition == termPosition;
        }

        /** The cursor stays before a keyless return until its payout has been searched for. */
        private void commitPage(ReceiptPage page, Runnable continueScan) {
            if (keylessReturns.isEmpty()) {
                appendProgress(page);
                continueScan.run();
            } else if (!ReturnedPayoutSearch.isDue(keylessReturns, page)) {
                continueScan.run();
            } else {
                List<Receipt> returns = keylessReturns;
                keylessReturns = new ArrayList<>();
                commitLog.awaitAllApplied(() -> new ReturnedPayoutSearch(context, scope, reader, provider, returns)
                        .start(found -> {
                            if (found.isEmpty()) {
                                onFinished.accept(Optional.empty());
                                return;
                            }
                            notices.applyFoundReturns(found.orElseThrow());
                            unprefixed.forwardReceipts(
                                    unprefixed.selectReceipts(found.orElseThrow()),
                                    () -> commitPage(page, continueScan));
                        }));
            }
        }

        private void appendProgress(ReceiptPage page) {
            ReceiptLogProgress committed = state.getUnexplainedReceipts().getProgress(provider);
            long bankFirstPosition = state.getConfiguration().getBankFirstPosition();
            boolean isPremature =
                    mayLackEarlierReceipts(provider, page) && termAgeMs < ReceiptLag.getBoundMs(context, page);
            boolean reachesEnd = page.getNextCursor().isEmpty() && !isPremature;
            boolean endsFirstRead = reachesEnd
                    && committed.getReadAfterPosition() < bankFirstPosition
                    && startPosition >= bankFirstPosition
                    && (!awaitsFirstRead(provider)
                            || page.getLogCursor().getOffset() == 0
                            || confirmOtherShardsRead(bankFirstPosition));
            ReceiptLogProgress.Builder builder = committed.toBuilder();
            OriginRules.updateEcho(
                    state, builder, page.getEchoesOrigins(), isEchoDisproven, commitLog.getEndPosition());
            log.check().writeProgress(builder);
            builder.setReadAfterPosition(endsFirstRead ? startPosition : committed.getReadAfterPosition())
                    .setCursor(page.getLogCursor())
                    .setStableCursor(stableCursor)
                    .setKeylessCount(keylessCount)
                    .setKeylessGeneration(keylessGeneration)
                    .clearKeylessFingerprints()
                    .addAllKeylessFingerprints(keylessFingerprints)
                    .setHasReachedEnd(committed.getHasReachedEnd() || reachesEnd);
            log.rereader().writeProgress(builder, !builder.build().equals(committed));
            ReceiptLogProgress progress = builder.build();
            if (!progress.equals(committed) && !restoreDetector.isRestoreDetected()) {
                commitLog.append(LogRecord.newBuilder().setReceiptLogProgress(progress));
            }
        }
    }
}
