package dev.payoutdb.server.node;

import dev.payoutdb.core.AdminRequests;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.admin.AdminListings;
import dev.payoutdb.server.node.admin.AdminResults;
import dev.payoutdb.server.node.admin.ListingQueue;
import dev.payoutdb.server.node.admin.OpenAdminRequests;
import dev.payoutdb.server.node.admin.OperatorActions;
import dev.payoutdb.server.node.admin.PayRunHandler;
import dev.payoutdb.server.node.admin.SalvageListing;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.commit.CommitTimes;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.commit.WitnessLink;
import dev.payoutdb.server.node.commit.WitnessQuorum;
import dev.payoutdb.server.node.commit.WitnessRetention;
import dev.payoutdb.server.node.configuration.ConfigurationUpdater;
import dev.payoutdb.server.node.failover.AutomaticSwitchovers;
import dev.payoutdb.server.node.failover.Switchover;
import dev.payoutdb.server.node.outbox.BatchMonitor;
import dev.payoutdb.server.node.outbox.GatewayFence;
import dev.payoutdb.server.node.outbox.OutageGuard;
import dev.payoutdb.server.node.outbox.Outbox;
import dev.payoutdb.server.node.payfiles.HoldFollower;
import dev.payoutdb.server.node.payfiles.PayFileService;
import dev.payoutdb.server.node.payfiles.WageServer;
import dev.payoutdb.server.node.reconciliation.BodyRecovery;
import dev.payoutdb.server.node.reconciliation.ClaimScanServer;
import dev.payoutdb.server.node.reconciliation.GapDigests;
import dev.payoutdb.server.node.reconciliation.Reconciler;
import dev.payoutdb.server.node.reconciliation.Salvager;
import dev.payoutdb.server.node.replication.FollowerTracker;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.Recovery.Phase;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.node.writes.WriteHandler;
import dev.payoutdb.server.node.writes.WritePacer;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.Scope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One epoch as a shard's primary. It commits its epoch start, and becomes active once that is applied, when every key
 * of the gap is known. Closing its scope deposes it.
 */
final class Primary implements NodeRole, WitnessRetention {

    /** Half of the level at which a witness alarms, so that a stalled replica raises no alarm and stops no write. */
    private static final int REPLICA_RETENTION_CAPACITY_PERCENT = 25;

    private final ShardContext context;
    private final Scope scope;
    private final Leadership leadership;
    private final Recovery recovery;
    private final ShardState state;
    private final WitnessQuorum quorum;
    private final CommitLog commitLog;
    private final FollowerTracker followers;
    private final RecoveryTrimmer recoveryTrimmer;
    private final PayoutAppender appender;
    private final WriteHandler writes;
    private final WritePacer writePacer;
    private final ConfigurationUpdater configuration;
    private final Outbox outbox;
    private final BatchMonitor batches;
    private final BodyRecovery bodyRecovery;
    private final Reconciler reconciler;
    private final Salvager salvager;
    private final ClaimScanServer claimScans;
    private final Switchover switchover;
    private final AutomaticSwitchovers automaticSwitchovers;
    private final AdminListings listings;
    private final ListingQueue listingQueue;
    private final PayRunHandler payRuns;
    private final PayFileService payFiles;
    private final WageServer wages;
    private final HoldFollower holdFollower;
    private final OperatorActions actions;
    private final OpenAdminRequests adminRequests;

    /** Each follower's last report from before this primary was active. */
    private final Map<String, FollowerReport> heldReports = new TreeMap<>();

    Primary(ShardContext context, Scope scope, Leadership leadership, GapDigests digests) {

        this.context = context;
        this.scope = scope;
        this.leadership = leadership;
        recovery = leadership.recovery();
        state = context.getState();
        quorum = new WitnessQuorum(context, scope, leadership, this);
        commitLog = new CommitLog(
                context, scope, quorum, Epoch.of(leadership.shardRecord().getGrant()));
        followers = new FollowerTracker(
                context, scope, leadership, quorum::getCompletedHeartbeat, quorum::isDiskSlow, commitLog::confirmEpoch);
        recoveryTrimmer = new RecoveryTrimmer(context, scope, leadership, quorum);
        appender = new PayoutAppender(state, commitLog);
        writes = new WriteHandler(context, scope, commitLog, appender);
        writePacer = new WritePacer(context, scope, this::handleWrites);
        OutageGuard outageGuard = new OutageGuard(
                context, commitLog, leadership.epochStart().getTimeline().getLastHeartbeatAtMs());
        configuration = new ConfigurationUpdater(
                context, scope, commitLog, leadership.shardRecord(), outageGuard::recordAvailability);
        outbox = new Outbox(context, scope, commitLog, configuration::getProviderAtLogEnd, outageGuard);
        batches = new BatchMonitor(context, scope, commitLog, outbox);
        bodyRecovery = new BodyRecovery(
                context,
                scope,
                commitLog,
                appender,
                this::getReachableBodySources,
                this::getIncarnation,
                peer -> followers.getReport(peer).getDurable().getPosition());
        salvager = new Salvager(
                context,
                scope,
                commitLog,
                appender,
                leadership.shardRecord().getWitnessGroup(),
                followers::getReplicatedPosition);
        claimScans = new ClaimScanServer(context, scope, commitLog, writes);
        reconciler = new Reconciler(
                context,
                scope,
                recovery,
                commitLog,
                appender,
                bodyRecovery,
                digests,
                outbox::isPulling,
                outbox::isSending,
                configuration::isCurrent);
        switchover = new Switchover(context, scope, commitLog, followers, outbox);
        automaticSwitchovers = new AutomaticSwitchovers(context, scope, switchover, followers, quorum);
        listings = new AdminListings(state);
        listingQueue = new ListingQueue(context.environment().loop());
        payRuns = new PayRunHandler(context, scope, commitLog);
        payFiles = new PayFileService(context, scope, commitLog, appender, switchover::isDraining);
        writes.setPaymentCheck(
                payFiles::hasAllPaymentClaims, payFiles::isClaimedByOther, payFiles::findRefusalWithoutRun);
        payFiles.setReceiptForwarder(reconciler.getUnprefixedReceipts()::forwardFindings);
        reconciler.getUnprefixedReceipts().setPaymentClaims(payFiles::hasPaymentClaims, payFiles::listClaimedAccounts);
        wages = new WageServer(context, scope, commitLog, writes);
        holdFollower = new HoldFollower(context, scope, commitLog, switchover::isDraining, payRuns::handleRequest);
        actions = new OperatorActions(state, commitLog, outageGuard::confirmNoDeliveries);
        adminRequests = new OpenAdminRequests(context, scope);
    }

    void start(Runnable onActive) {
        if (!EpochStarts.skipsSealQuorum(leadership.epochStart())) {
            GatewayFence.sendQueries(context, getEpoch());
        }
        commitLog.start();
        scope.repeat(FollowerTracker.SITE_POLL_INTERVAL_MS, () -> runIf(!isActive(), recoveryTrimmer::pollLostSites));
        scope.onClose(context.environment()
                .conditions()
                .addSource(sink -> runIf(!isActive(), () -> recoveryTrimmer.reportConditions(sink)))::cancel);
        outbox.acceptPulls();
        reconciler.prepareSources(leadership);
        commitLog.awaitEpochStart(() -> {
            recovery.transitionTo(Phase.CONFIGURING);
            configuration.start(() -> becomeActive(onActive));
        });
    }

    private void becomeActive(Runnable onActive) {
        recovery.transitionTo(Phase.FENCING);
        context.listen(scope, appender);
        outbox.start(reconciler.createLogReader(), reconciler.getFailureChecker());
        reconciler.start(
                Stream.concat(quorum.getLinks().stream().map(WitnessLink::getName), context.getPeerNodes().stream())
                        .toList(),
                this::onResultAppended);
        // The held writes are appended here, and so share the commit of the result.
        onActive.run();
        batches.start(recovery.getSealedAtMs(), reconciler::reconcileLedgers);
        // The first commit needs none of the rest.
        heldReports.forEach(this::receiveFollowerReport);
        followers.start();
        salvager.start();
        automaticSwitchovers.startReturnChecks();
        payFiles.start();
        holdFollower.start();
    }

    private void onResultAppended() {
        if (reconciler.isSignOffAppended()) {
            outbox.servePullsBehindSignOff(appender.listUnappliedPayouts());
        }
        commitLog.flushNow();
    }

    /**
     * Returns whether followers must wait. Sending them the gap would slow its reconciliation, and until that ends, the
     * gap would only stop their reads. They learn of this primary when it becomes active, so the timeout restarts then.
     */
    boolean holdsFetches() {
        long startMs = isActive() ? recovery.getStartTimeMs(Phase.FENCING) : recovery.getSealedAtMs();
        return !recovery.hasReached(Phase.FINISHED) && context.getMonotonicMs() - startMs < Recovery.FETCH_HOLD_MS;
    }

    CommitTimes getCommitTimes() {
        return commitLog.getCommitTimes();
    }

    long getEpoch() {
        return leadership.getEpoch();
    }

    boolean isActive() {
        return recovery.hasReached(Phase.FENCING);
    }

    AutomaticSwitchovers getAutomaticSwitchovers() {
        return automaticSwitchovers;
    }

    long countFencedWitnesses() {
        return quorum.countFencedWitnesses();
    }

    /** Returns whether heartbeats complete, so that an appended write would probably commit. */
    boolean isCommitting() {
        return quorum.getSilenceMs() <= 2 * context.getSetting(Setting.FAILURE_TIMEOUT_MS);
    }

    boolean canConfirmEpoch() {
        return isActive() && isCommitting() && !commitLog.isOverloaded();
    }

    void confirmEpoch(Runnable onConfirmed) {
        if (!commitLog.isOverloaded()) {
            commitLog.confirmEpoch(onConfirmed);
        }
    }

    /** Handles a message, and returns false if it is not for this primary in its present state. */
    boolean receiveEnvelope(String peer, Envelope envelope) {
        switch (envelope.getMessageCase()) {
            case WITNESS_APPEND_REPLY -> {
                if (envelope.getWitnessAppendReply().hasMissingRecord() && isActive()) {
                    reconciler.observeMissingRecord(
                            peer, envelope.getWitnessAppendReply().getMissingRecord());
                }
                quorum.receive(peer, envelope);
            }
            case CLAIM_REQUEST, WRITE_REQUEST -> writePacer.receive(peer, envelope);
            case PULL -> {
                if (envelope.getPull().getEpoch() != getEpoch()) {
                    return false;
                }
                // A primary that cannot commit would only make the payouts of the batch look sent.
                runIf(isCommitting(), () -> outbox.receivePull(peer, envelope));
            }
            case FOLLOWER_REPORT -> receiveFollowerReport(peer, envelope.getFollowerReport());
            case BATCH_REPORT -> batches.receiveReport(peer, envelope.getBatchReport());
            default -> {
                return isActive() && receiveWhileActive(peer, envelope);
            }
        }
        return true;
    }

    private void receiveFollowerReport(String follower, FollowerReport report) {
        boolean isFork = state.compareHistory(report.getDurable(), report.getEpochHistory()) == Ancestry.FORK;
        FollowerReport checkedReport =
                isFork ? report.toBuilder().setLacksState(true).build() : report;
        if (isActive()) {
            reconciler.observeFollower(follower, report);
            followers.receive(follower, checkedReport, isFork);
            if (!isFork
                    && report.getHasUnconfirmedCopy()
                    && state.checkToken(report.getDurable()) instanceof TokenCheck.Reached) {
                confirmEpoch(() -> followers.confirmCopy(follower, report));
            }
        } else {
            heldReports.put(follower, report);
            recoveryTrimmer.receiveReport(follower, checkedReport);
        }
    }

    private void handleWrites(String router, Envelope envelope) {
        if (!isActive() || !isCommitting() || switchover.isDraining()) {
            WriteHandler.refuse(context, router, envelope, WriteStatus.NOT_PRIMARY);
        } else if (envelope.hasClaimRequest()) {
            writes.receiveClaims(router, envelope);
        } else {
            writes.receiveWrites(router, envelope);
        }
    }

    private static void runIf(boolean condition, Runnable task) {
        if (condition) {
            task.run();
        }
    }

    private boolean receiveWhileActive(String peer, Envelope envelope) {
        switch (envelope.getMessageCase()) {
            case SWITCHOVER_REQUEST -> automaticSwitchovers.receiveRequest(peer, envelope.getSwitchoverRequest());
            case GRANT_REPORT -> batches.receiveGrantReport(peer, envelope.getGrantReport());
            case RECEIPT_NOTICE -> runIf(canConfirmEpoch(), () -> reconciler.receiveNotice(peer, envelope));
            case WAGE_QUERY ->
                runIf(isCommitting(), () -> {
                    if (envelope.getWageQuery().hasHolds()) {
                        payFiles.receiveHoldQuery(peer, envelope);
                    } else if (envelope.getWageQuery().hasRequest()) {
                        payFiles.receiveShardRequest(peer, envelope);
                    } else {
                        wages.receiveQuery(peer, envelope);
                    }
                });
            case CLAIM_SCAN -> runIf(isCommitting(), () -> claimScans.receive(peer, envelope));
            case ADMIN_REQUEST -> {
                return isCommitting() && receiveAdminRequest(peer, envelope);
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private boolean receiveAdminRequest(String router, Envelope envelope) {
        AdminRequest request = envelope.getAdminRequest();
        switch (request.getOperationCase()) {
            case FAILOVER -> {
                return false;
            }
            case SWITCHOVER -> {
                if (!AdminResults.refuseOtherEpoch(context, router, envelope, request.getSwitchover(), getEpoch())) {
                    switchover.beginAttempt(
                            PromotionTrigger.OPERATOR_REQUEST,
                            request.getSwitchover(),
                            (code, message) -> AdminResults.reply(context, router, envelope, code, message));
                }
            }
            case PAY_FILE -> receiveHomeRequest(request, adminRequests.openRequest(router, envelope));
            default -> receiveShardRequest(router, envelope);
        }
        return true;
    }

    /** A token that the applied state satisfies needs no proof of the epoch, so an admission waits for no witness. */
    private void receiveHomeRequest(AdminRequest request, OpenAdminRequests.Request open) {
        Runnable perform = () -> payFiles.handleRequest(
                request.getPayFile(), reply -> open.sendReply(reply.setApplied(state.getApplied())));
        if (AdminResults.findTokenRefusal(state, request).isEmpty()) {
            perform.run();
        } else if (commitLog.isOverloaded()) {
            open.sendReply(AdminReply.newBuilder()
                    .setResult(AdminResults.create(Code.NOT_PRIMARY, "The primary is overloaded.")));
        } else {
            commitLog.confirmEpoch(() -> AdminResults.findTokenRefusal(state, request)
                    .ifPresentOrElse(
                            refusal -> open.sendReply(AdminReply.newBuilder().setResult(refusal)), perform));
        }
    }

    private void receiveShardRequest(String router, Envelope envelope) {
        AdminRequest request = envelope.getAdminRequest();
        boolean isChange = !AdminRequests.isListing(request);
        if (commitLog.isOverloaded()) {
            // The router repeats a listing unasked, and a change only after a refusal.
            runIf(
                    isChange,
                    () -> AdminResults.reply(
                            context, router, envelope, Code.NOT_PRIMARY, "The primary is overloaded."));
            return;
        }
        OpenAdminRequests.Request open = adminRequests.openRequest(router, envelope);
        commitLog.confirmEpoch(() -> {
            Optional<AdminResult.Builder> refusal = AdminResults.findTokenRefusal(state, request);
            if (refusal.isPresent()) {
                open.sendReply(AdminReply.newBuilder().setResult(refusal.get()));
            } else if (isChange && switchover.isDraining()) {
                open.abort();
            } else {
                performRequest(request, open);
            }
        });
    }

    private void performRequest(AdminRequest request, OpenAdminRequests.Request open) {
        switch (request.getOperationCase()) {
            case ACT -> {
                open.markActionsAppended();
                actions.perform(request.getAct(), open::sendReply);
            }
            case PAY_RUN ->
                listingQueue.add(scope.guard(() -> payRuns.handleRequest(
                        request.getPayRun(),
                        reply -> payFiles.completeRunRequest(request.getPayRun(), reply, open::sendReply))));
            case CHECK_REISSUES ->
                listingQueue.add(scope.guard(() ->
                        open.sendReply(ReissueChecker.checkReissues(state, appender, request.getCheckReissues()))));
            case LIST_CHANGES, LIST_PAYOUTS ->
                listingQueue.addAsynchronous(onComplete -> listPage(request, open::sendReply, onComplete));
            case LIST_PROGRESS ->
                open.sendReply(AdminReply.newBuilder()
                        .setResult(AdminResult.getDefaultInstance())
                        .setProgress(context.progress()
                                .listCounts(request.getListProgress(), context.getWallClockMs(), state.getHeader())));
            default -> open.sendReply(listings.list(request));
        }
    }

    /** Another thread reads the rows, because those of an old page are each a read of the disk. */
    private void listPage(AdminRequest request, Consumer<AdminReply.Builder> reply, Runnable onComplete) {
        if (request.getListPayouts().getSalvaged()) {
            scope.guard(() -> {
                        reply.accept(SalvageListing.listPayouts(state, request.getListPayouts(), salvager.isReading()));
                        onComplete.run();
                    })
                    .run();
            return;
        }
        Runnable sendPage = scope.guard(() -> {
            reply.accept(listings.list(request));
            onComplete.run();
        });
        scope.guard(() -> ReadAhead.runWithPayouts(
                        context.environment().loop(), state, listings.listCandidateKeys(request), sendPage))
                .run();
    }

    /** Returns the witness that took the old primary's bodies, once it has answered. */
    private Optional<String> findOldSiteWitness() {
        String oldSite = context.getSite(leadership.epochStart().getOldPrimary());
        return quorum.getLinks().stream()
                .filter(WitnessLink::isReachable)
                .map(WitnessLink::getName)
                .filter(witness -> context.getSite(witness).equals(oldSite))
                .findFirst();
    }

    /** Lists the witnesses, that of the old primary's site first, then this node, and then the followers. */
    private List<String> getReachableBodySources() {
        Set<String> sources = new LinkedHashSet<>();
        findOldSiteWitness().ifPresent(sources::add);
        quorum.getLinks().stream()
                .filter(WitnessLink::isReachable)
                .map(WitnessLink::getName)
                .forEach(sources::add);
        sources.add(context.getName());
        context.getPeerNodes().stream().filter(followers::isReporting).forEach(sources::add);
        return List.copyOf(sources);
    }

    @Override
    public long getReplicatedPosition() {
        return followers.getReplicatedPosition();
    }

    @Override
    public boolean awaitsBodiesFromPeers(WitnessLink witness) {
        // After a forced failover or a restore, no later candidate has a seal quorum until two witnesses are admitted.
        if (!context.areRemoteBodiesEnabled() || EpochStarts.skipsSealQuorum(leadership.epochStart())) {
            return false;
        }
        if (!isActive()) {
            long appliedPosition = state.getApplied().getPosition();
            long endPosition = quorum.getEpochStartPosition();
            return context.getLog().findEndOfWholeChunks(appliedPosition, endPosition) < endPosition
                    || state.getHeader().getFirstBodilessPosition() != 0
                    || state.getHeader().getUnresolvedCount() > 0;
        }
        return quorum.getLinks().stream()
                .map(WitnessLink::getName)
                .anyMatch(name -> !name.equals(witness.getName()) && !bodyRecovery.isSearched(name));
    }

    @Override
    public long getTrimPosition(WitnessLink witness) {
        long position = isActive() ? computeActiveTrimPosition(witness) : recoveryTrimmer.computeTrimPosition(witness);
        // Large records can fill a witness within the retention, and no further write would then advance the position.
        long retainedPositions =
                witness.getUsedCapacityPercent() < 100 ? context.getSetting(Setting.WITNESS_RETENTION_POSITIONS) : 0;
        return Math.max(0, position - retainedPositions);
    }

    /** A witness with room also keeps what a lagging replica lacks, so that it can be promoted if the standby is lost too. */
    private long computeActiveTrimPosition(WitnessLink witness) {
        long position = bodyRecovery.limitTrimPosition(witness.getName(), followers.getReplicatedPosition());
        if (witness.getUsedCapacityPercent() < REPLICA_RETENTION_CAPACITY_PERCENT) {
            position = Math.min(position, followers.getSlowestPosition());
        }
        return position;
    }

    /**
     * Returns the position up to which nodes may trim their logs, whose index is on the heap. Their state keeps the bodies,
     * and the witnesses keep the evidence for a region that lags.
     */
    long getNodeTrimPosition() {
        long retainedPositions = context.getSetting(Setting.WITNESS_RETENTION_POSITIONS)
                + context.getSetting(Setting.NODE_RETENTION_POSITIONS);
        long lagLimitPosition =
                context.getLog().getCommittedPosition() - context.getSetting(Setting.NODE_MAX_LAG_POSITIONS);
        return Math.max(0, Math.max(followers.getReplicatedPosition(), lagLimitPosition) - retainedPositions);
    }

    /** Returns whether no ledger needs a body from the log or the state of {@code node}, as it last reported them. */
    boolean isSearched(String node) {
        return isActive() && bodyRecovery.isSearched(node);
    }

    /** As {@link #isSearched(String)}, for {@code follower} as it was when it sent {@code fetch}. */
    boolean isSearched(String follower, Fetch fetch) {
        FollowerReport report = followers.getReport(follower);
        // Before this epoch, the follower may have received bodies of a gap since its report.
        boolean isReportCurrent =
                (followers.isReporting(follower) && report.getDurable().getEpoch() == getEpoch())
                        || fetch.getCommitted().equals(report.getDurable());
        return fetch.getIncarnation() == report.getIncarnation() && isReportCurrent && isSearched(follower);
    }

    /** Returns whether the shard has every payout of the forked records of {@code follower}, or has salvaged it. */
    boolean isSalvaged(String follower, Fetch fetch) {
        return isActive() && salvager.isSalvaged(follower, fetch);
    }

    /** Returns the incarnation in the last message of a witness or a follower, or 0 if there was none. */
    private long getIncarnation(String peer) {
        for (WitnessLink link : quorum.getLinks()) {
            if (link.getName().equals(peer)) {
                return link.getIncarnation();
            }
        }
        return followers.getReport(peer).getIncarnation();
    }

    PrimaryStatus getStatus() {
        StateHeaderOrBuilder header = state.getHeader();
        String standby = followers.getStandby();
        PrimaryStatus.Builder status = PrimaryStatus.newBuilder()
                .setState(getShardState())
                .setStandby(standby)
                .setPlacement(automaticSwitchovers.getPlacement())
                .setPayoutsAtRisk(Math.max(
                        0,
                        header.getPayoutCount() - followers.getReport(standby).getReceivedPayoutCount()))
                .setLacksStandbyReport(followers.getReport(standby).equals(FollowerReport.getDefaultInstance()))
                .setPendingCount(header.getPendingCount())
                .setHeldCount(header.getHeldCount())
                .setOverdueCount(header.getOverdueCount())
                .setUncertainCount(header.getUncertainCount())
                .setUnresolvedCount(header.getUnresolvedCount())
                .setLateReceiptCount(header.getLateReceiptCount())
                .setConflictCount(header.getConflictCount())
                .addAllConflicts(state.listFirstConflicts())
                .addAllOwedTotals(state.getOwedTotals())
                .setOutboxPaused(header.getOutboxPaused())
                .setAwaitsLostActions(state.getLedgers().awaitsLostActions())
                .setAwaitsFirstRead(state.getLedgers().awaitsFirstRead())
                .setDelayedPayoutCount(outbox.countDelayedPayouts())
                .setDelayedUncertainCount(outbox.countDelayedUncertainPayouts())
                .setOldestDueAgeMs(outbox.getOldestDueAgeMs())
                .setPauseVersion(OperatorActions.computePauseVersion(header.getLastPause()))
                .setPauseAgeMs(context.stateMachine().getPauseAgeMs());
        if (isActive() && !payFiles.hasAllPaymentClaims()) {
            status.setWriteBlocker(Blocker.FILE_REBUILD_PENDING);
        }
        state.findBlocker(ShardOperation.WRITE_NEW_KEY).ifPresent(status::setWriteBlocker);
        findWriteRefusal().map(WriteRefusal::toCondition).ifPresent(status::setWriteRefusal);
        quorum.getLinks().forEach(link -> status.addWitnesses(link.getHealth()));
        context.getProcessNames(ProcessKind.GATEWAY)
                .forEach(gateway -> status.addGateways(
                        PeerHealth.newBuilder().setName(gateway).setReachable(outbox.isPulling(gateway))));
        return status.build();
    }

    private Optional<WriteRefusal> findWriteRefusal() {
        if (quorum.getLinks().stream().filter(WitnessLink::isReachable).count() < 2) {
            return Optional.of(WriteRefusal.NO_WITNESS_QUORUM);
        } else if (!commitLog.acceptsWrites() && !commitLog.isOverloaded()) {
            return Optional.of(WriteRefusal.WITNESSES_FULL);
        } else if (!isCommitting()) {
            return Optional.of(WriteRefusal.COMMITS_STALLED);
        } else if (!state.permits(ShardOperation.TRUST_ROWS)) {
            return Optional.of(WriteRefusal.HISTORY_INCOMPLETE);
        } else if (!state.permits(ShardOperation.WRITE_NEW_KEY)) {
            return Optional.of(WriteRefusal.RESTORE_CHECK_PENDING);
        }
        return commitLog.isOverloaded() ? Optional.of(WriteRefusal.PRIMARY_OVERLOADED) : Optional.empty();
    }

    private NodeStatus.ShardState getShardState() {
        if (!isCommitting()) {
            return NodeStatus.ShardState.UNAVAILABLE;
        }
        if (!state.getLedgers().areAllReconciled()) {
            return NodeStatus.ShardState.RECONCILING;
        }
        return state.getLedgers().areAllSignedOff()
                ? NodeStatus.ShardState.SERVING
                : NodeStatus.ShardState.AWAITING_SIGN_OFF;
    }
}
