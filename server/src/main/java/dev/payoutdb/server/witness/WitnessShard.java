package dev.payoutdb.server.witness;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.SalvagePage;
import dev.payoutdb.core.proto.SalvageRead;
import dev.payoutdb.core.proto.Seal;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.proto.WitnessAppendReply.Result;
import dev.payoutdb.core.proto.WitnessMembership;
import dev.payoutdb.core.proto.WitnessMetadata;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.ChunkPages;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Memberships;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A witness's promise and evidence for one shard. No reply leaves before what it states is fsynced. */
final class WitnessShard {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessShard.class);
    private static final int MAX_EARLIER_STORE_IDS = 16;
    private static final int MAX_STORE_INCARNATIONS = 64;

    /** A seal's reply shares its connection with heartbeats, so its tail is at most this fraction of a page. */
    private static final int TAILS_PER_PAGE = 4;

    private final Environment environment;
    private final LogStore store;
    private final WitnessCapacity capacity;
    private final int shard;
    private final WitnessStorage storage;
    private final long incarnation;
    private final PrimaryLiveness liveness;

    /** In memory only, so that every restart needs a new readmission. So does a change of this witness's member entry. */
    private boolean readmitted;

    /** Whether another process took this one's entry while it ran. It is then reached only through an old topology file. */
    private boolean replaced;

    private long locationHash;

    /** The last grant that this process has accepted. The promise may instead be from a rolled-back disk, its own or a peer's. */
    private EpochGrant acceptedGrant = EpochGrant.getDefaultInstance();

    /** Whether a primary has sent a record that contradicts the trimmed ones, so that they are of an abandoned history. */
    private boolean isBaseAbandoned;

    /** The log is committed up to here. In memory only: it lets a standby catch up early, and no safety rule needs it. */
    private long committedPosition;

    /** The last grant whose holder has appended as an active primary, and so has applied its gap. */
    private EpochGrant activeGrant = EpochGrant.getDefaultInstance();

    WitnessShard(Environment environment, LogStore store, WitnessCapacity capacity, int shard, long incarnation) {
        this.environment = environment;
        this.store = store;
        this.capacity = capacity;
        this.shard = shard;
        this.incarnation = incarnation;
        liveness = new PrimaryLiveness(environment);
        storage = new WitnessStorage(store, shard);
        if (!storage.getMetadata().hasHistory() && hasReceivedRecords()) {
            // Records without a promise show lost metadata, and not format version 1.
            storage.saveMetadata(storage.getMetadata().toBuilder()
                    .setHistory(getPromise().getEpoch() > 0 ? Histories.BEFORE_UPGRADE : Histories.EMPTY));
        }
    }

    /** Gives the store a new ID if it has none, or was last opened at another {@code location}. */
    void identifyStore(String location) {
        locationHash =
                Hashing.farmHashFingerprint64().hashString(location, UTF_8).asLong();
        WitnessMetadata metadata = storage.getMetadata();
        if (getStoreId() != 0 && metadata.getLocation().equals(location)) {
            return;
        }
        List<Long> earlierIds = new ArrayList<>(metadata.getEarlierStoreIdsList());
        if (getStoreId() != 0) {
            earlierIds.add(getStoreId());
        }
        if (earlierIds.size() > MAX_EARLIER_STORE_IDS) {
            // The registered ID stays, however often the witness moves before a primary reaches it.
            earlierIds.remove(
                    getMembership().getMembersList().stream()
                                    .anyMatch(member -> member.getStoreId() == earlierIds.getFirst())
                            ? 1
                            : 0);
        }
        storage.saveMetadata(metadata.toBuilder()
                .setStoreId(incarnation)
                .setLocation(location)
                .clearEarlierStoreIds()
                .addAllEarlierStoreIds(earlierIds));
    }

    History getHistory() {
        return storage.getMetadata().getHistory();
    }

    /** A primary names a history only once its first epoch start is committed. Until then the witness has none. */
    private void adoptHistory(History committed) {
        History adopted = getHistory().getId() == 0 && committed.getId() != 0 ? committed : getHistory();
        if (!storage.getMetadata().hasHistory() || !adopted.equals(getHistory())) {
            storage.saveMetadata(storage.getMetadata().toBuilder().setHistory(adopted));
        }
    }

    long getStoreId() {
        return storage.getMetadata().getStoreId();
    }

    private WitnessMembership getMembership() {
        return storage.getMetadata().getMembership();
    }

    private void adoptMembership(WitnessMembership membership) {
        if (Memberships.isNewer(membership, getMembership())) {
            replaced |= readmitted
                    && Memberships.findMember(membership, incarnation).isEmpty();
            readmitted &= hasCurrentEntry(membership);
            storage.saveMetadata(storage.getMetadata().toBuilder().setMembership(membership));
        }
    }

    /**
     * Returns whether another process has this witness's entry. A restarted one knows that if its store was in use, and the
     * member of its name has another store at another location. At the same location, it is that member with a rolled-back disk.
     */
    private boolean isReplaced() {
        WitnessMetadata metadata = storage.getMetadata();
        return replaced
                || (metadata.getAdmittedOnce()
                        && getMembership().getMembersList().stream()
                                .anyMatch(member -> member.getName().equals(environment.processName())
                                        && member.getLocationHash() != locationHash
                                        && !Memberships.hasStore(
                                                member, getStoreId(), metadata.getEarlierStoreIdsList())));
    }

    /** Stores this incarnation before a primary can register it. */
    private void recordIncarnation() {
        List<Long> stored = storage.getMetadata().getStoreIncarnationsList();
        if (!stored.isEmpty() && stored.getLast() == incarnation) {
            return;
        }
        List<Long> incarnations = new ArrayList<>(stored);
        int registeredIndex = Iterables.indexOf(
                stored,
                earlier -> Memberships.findMember(getMembership(), earlier).isPresent());
        incarnations.subList(0, Math.max(0, registeredIndex)).clear();
        if (incarnations.size() >= MAX_STORE_INCARNATIONS) {
            incarnations.remove(1);
        }
        incarnations.add(incarnation);
        storage.saveMetadata(
                storage.getMetadata().toBuilder().clearStoreIncarnations().addAllStoreIncarnations(incarnations));
    }

    /** Returns whether {@code membership} has the entry that the stored membership has for this incarnation. */
    private boolean hasCurrentEntry(WitnessMembership membership) {
        return Memberships.findMember(getMembership(), incarnation)
                .filter(membership.getMembersList()::contains)
                .isPresent();
    }

    EpochGrant getPromise() {
        return storage.getMetadata().getPromise();
    }

    boolean isFormattedAndUnused() {
        return getPromise().getEpoch() == 0 && storage.getMetadata().getAdmittedOnce();
    }

    boolean hasReceivedRecords() {
        return storage.getActiveLog().getEnd().getPosition() > 0;
    }

    /**
     * Is called at the start if another witness has records. All three witnesses promise a shard's first epoch before its
     * first record, so one that is formatted and has no promise is a replacement, and counts as empty.
     */
    void revokeFormatIfUnused() {
        if (isFormattedAndUnused()) {
            storage.saveMetadata(storage.getMetadata().toBuilder().setAdmittedOnce(false));
        }
    }

    /** Takes over a promise that an earlier incarnation may have made. */
    void adoptPromise(EpochGrant grant) {
        if (grant.getEpoch() > getPromise().getEpoch()) {
            storage.saveMetadata(storage.getMetadata().toBuilder().setPromise(grant));
        } else if (grant.getEpoch() == getPromise().getEpoch()
                && grant.getCandidacyId() != getPromise().getCandidacyId()) {
            // The epoch was issued twice, and it is unknown which candidacy this witness had accepted.
            storage.saveMetadata(storage.getMetadata().toBuilder()
                    .setPromise(getPromise().toBuilder().clearCandidacyId().clearNode()));
        }
    }

    PrimaryLiveness getLiveness() {
        return liveness;
    }

    ShardLog getActiveLog() {
        return storage.getActiveLog();
    }

    /** A witness counts as empty while a chunk is damaged, because a candidate could not copy its whole log. */
    private boolean isReadmitted() {
        return readmitted && !getActiveLog().hasDamage();
    }

    WitnessStatus getStatus() {
        return liveness.createStatus()
                .mergeFrom(getLogStatus())
                .setIncarnation(incarnation)
                .setLocationHash(locationHash)
                .setPromise(getPromise())
                .setReadmitted(isReadmitted())
                .setEmptySinceReadmission(!storage.getMetadata().getAdmittedOnce()
                        || getActiveLog().hasDamage())
                .setCommittedPosition(committedPosition)
                .setFormattedForRestore(storage.getMetadata().getFormattedForRestore())
                .build();
    }

    /** Returns the part of the status that is valid before the epochs are adopted. */
    WitnessStatus getLogStatus() {
        return WitnessStatus.newBuilder()
                .setStoreId(getStoreId())
                .addAllEarlierStoreIds(storage.getMetadata().getEarlierStoreIdsList())
                .addAllStoreIncarnations(storage.getMetadata().getStoreIncarnationsList())
                .setMembership(getMembership())
                .setReplaced(isReplaced())
                .setStoreDefect(storage.findDefect())
                .setLog(storage.getReadableSummary())
                .addAllLogsAfterDamage(storage.listSummariesAfterDamage())
                .setForcedEpoch(storage.getMetadata().getForcedEpoch())
                .build();
    }

    /** Adds the oldest record after {@code afterPosition} to {@code status}, if nothing else identifies this witness's cluster. */
    WitnessStatus addSample(WitnessStatus status, long afterPosition) {
        ShardLog log = getActiveLog();
        long position = Math.max(afterPosition, log.getBase().getPosition()) + 1;
        if (!getHistory().getPredatesUpgrade() || position > log.getEnd().getPosition()) {
            return status;
        }
        return status.toBuilder()
                .setSample(log.getPointAt(position))
                .setSampleTimestampMs(ChunkPages.readTimestampMs(log, position))
                .build();
    }

    void receiveSeal(Seal seal, Consumer<WitnessStatus> reply) {
        if (acceptGrant(seal.getGrant())) {
            liveness.recordSeal(seal.getProgress());
        }
        WitnessStatus status =
                getStatus().toBuilder().addAllTail(readTail(seal)).build();
        store.sync(() -> reply.accept(status));
    }

    /** Returns the chunks that {@code seal} asks for, which save the candidate a round trip, or none if it needs a read anyway. */
    private List<LogChunk> readTail(Seal seal) {
        ShardLog log = getActiveLog();
        long endPosition = log.getEnd().getPosition();
        if (!seal.hasTailAfterPosition()
                || !seal.getGrant().equals(getPromise())
                || seal.getTailAfterPosition() < log.getBase().getPosition()) {
            return List.of();
        }
        int maxBytes = Math.toIntExact(environment.getSetting(Setting.PAGE_BYTES)) / TAILS_PER_PAGE;
        List<LogChunk> chunks = log.read(seal.getTailAfterPosition(), endPosition, maxBytes);
        return !chunks.isEmpty() && Protos.getLastPosition(chunks.getLast()) == endPosition ? chunks : List.of();
    }

    /** Raises the promise to {@code grant} if it is newer, and returns whether the promise is now that grant. */
    private boolean acceptGrant(EpochGrant grant) {
        if (grant.getEpoch() > getPromise().getEpoch()) {
            LOG.info("Sealed shard={} for epoch={} of node={}", shard, grant.getEpoch(), grant.getNode());
            liveness.recordNewPromise(getPromise().getEpoch());
            storage.saveMetadata(storage.getMetadata().toBuilder().setPromise(grant));
        }
        if (getHistory().getPredatesUpgrade()) {
            storage.saveMetadata(storage.getMetadata().toBuilder().setHistory(Histories.UNIDENTIFIED));
        }
        recordIncarnation();
        acceptedGrant = grant.equals(getPromise()) ? grant : acceptedGrant;
        return grant.equals(getPromise());
    }

    void receiveAppend(WitnessAppend append, History history, Consumer<WitnessAppendReply> output) {
        WitnessAppendReply.Builder reply = WitnessAppendReply.newBuilder()
                .setEpoch(append.getGrant().getEpoch())
                .setIncarnation(incarnation)
                .setStoreId(getStoreId())
                .setRound(append.getRound())
                .setWallClockMs(environment.loop().currentTimeMillis())
                .setSpace(capacity.computeSpace())
                .setUsedCapacityPercent(capacity.computeUsedPercent());
        if (append.getGrant().getEpoch() >= getPromise().getEpoch()
                && !append.getGrant().equals(acceptedGrant)
                && append.getKnownIncarnation() != incarnation) {
            // This process may have started in a rollback that the sender has outlived.
            reply.setResult(Result.UNCONFIRMED_GRANT);
        } else if (acceptGrant(append.getGrant())) {
            adoptHistory(history);
            capacity.recordBacklog(shard, append.getBacklogCount());
            adoptMembership(append.getMembership());
            reply.setResult(appendChunks(append, reply));
        } else {
            reply.setResult(Result.FENCED).setPromise(getPromise());
        }
        boolean readmits = !readmitted
                && reply.getResult() == Result.ACCEPTED
                && append.getReadmitIncarnation() == incarnation
                && hasCurrentEntry(append.getMembership())
                && reply.getMatchedPosition() >= append.getReadmitPosition();
        if (readmits
                && (!storage.getMetadata().getAdmittedOnce()
                        || storage.getMetadata().getLastWriteDiscarded())) {
            storage.saveMetadata(
                    storage.getMetadata().toBuilder().setAdmittedOnce(true).clearLastWriteDiscarded());
        }
        store.sync(() -> {
            readmitted |= readmits
                    && hasCurrentEntry(append.getMembership())
                    && append.getForcedEpoch() >= storage.getMetadata().getForcedEpoch();
            output.accept(reply.setReadmitted(isReadmitted())
                    .setRetainedAfterPosition(storage.getRetainedAfterPosition())
                    .setReplaced(isReplaced())
                    .setLocationHash(locationHash)
                    .setMembershipVersion(getMembership().getVersion())
                    .setEmpty(!storage.getMetadata().getAdmittedOnce())
                    .build());
        });
    }

    private Result appendChunks(WitnessAppend append, WitnessAppendReply.Builder reply) {
        liveness.recordAppend(append);
        LogPoint previous = append.getPrevious();
        isBaseAbandoned |= contradictsBase(append);
        // After a forced failover, even the trimmed records may belong to a history that was abandoned.
        boolean predatesForcedEpoch =
                append.getForcedEpoch() > storage.getMetadata().getForcedEpoch();
        if (predatesForcedEpoch) {
            committedPosition = 0;
            // A forced failover may return to a group that an earlier one has left.
            replaced = false;
        }
        if (predatesForcedEpoch && storage.getMetadata().getAdmittedOnce()) {
            readmitted = false;
            storage.saveMetadata(storage.getMetadata().toBuilder().setAdmittedOnce(false));
        }
        if (predatesForcedEpoch
                ? !LogSummaries.contains(storage.getActiveLog().getSummary(), previous)
                : !hasRecord(previous)) {
            if (!append.getResetToPrevious()) {
                reply.setLog(storage.getActiveLog().getSummary());
                return Result.LOG_MISMATCH;
            }
            storage.recordIrregularTrim(previous.getPosition());
            if (mayHaveDiscardedRecords(append)) {
                storage.abandonLog(previous);
            } else {
                storage.resetTo(previous);
            }
            isBaseAbandoned = false;
            committedPosition = Math.min(committedPosition, previous.getPosition());
        }
        if (predatesForcedEpoch) {
            storage.saveMetadata(storage.getMetadata().toBuilder().setForcedEpoch(append.getForcedEpoch()));
        }
        if (mayHaveDiscardedRecords(append) && append.getChunksList().stream().anyMatch(this::replacesRecord)) {
            // The primary refills this witness like an empty one.
            storage.abandonLog(LogPoint.getDefaultInstance());
            committedPosition = 0;
            reply.setLog(storage.getActiveLog().getSummary());
            return Result.LOG_MISMATCH;
        }
        // A primary that does not know this incarnation has not searched its disk for bodies.
        if (readmitted || append.getReadmitIncarnation() == incarnation) {
            long trimPosition = Math.min(append.getTrimPosition(), previous.getPosition());
            storage.recordIrregularTrim(append.getTrimsForRecovery() ? trimPosition : 0);
            storage.trimThrough(trimPosition);
        }

        if (append.getChunksCount() > 0 && !capacity.acceptsChunks(append)) {
            reply.setLog(storage.getActiveLog().getSummary());
            return Result.FULL;
        }
        reply.setMatchedPosition(previous.getPosition()).setBodiesAfterPosition(previous.getPosition());
        for (LogChunk chunk : append.getChunksList()) {
            storeChunk(chunk);
            checkState(
                    hasRecord(Protos.getLastPoint(chunk)),
                    "The log lacks the end of the stored chunk with epoch=%s and first_position=%s",
                    chunk.getEpoch(),
                    chunk.getFirstPosition());
            reply.setMatchedPosition(Protos.getLastPosition(chunk));
            if (chunk.getBodiesMissing()) {
                reply.setBodiesAfterPosition(reply.getMatchedPosition());
            }
        }
        // Records after the matched position may be an uncommitted tail of an older epoch.
        committedPosition =
                Math.max(committedPosition, Math.min(append.getCommittedPosition(), reply.getMatchedPosition()));
        if (!append.getTrimsForRecovery()) {
            activeGrant = append.getGrant();
        }
        return Result.ACCEPTED;
    }

    /** Returns whether a record of {@code append} at or before the log's base is on another history than that base. */
    private boolean contradictsBase(WitnessAppend append) {
        LogPoint base = storage.getActiveLog().getBase();
        if (append.getPrevious().getPosition() > base.getPosition()) {
            return false;
        }
        LogPoint newest = append.getPrevious();
        for (LogChunk chunk : append.getChunksList()) {
            if (chunk.getFirstPosition() <= base.getPosition()) {
                newest = Epoch.of(chunk).createPoint(Math.min(base.getPosition(), Protos.getLastPosition(chunk)));
            }
        }
        return Ancestry.compare(newest, LogSummaries.describePoint(base)) == Ancestry.FORK;
    }

    /** Returns whether the log has {@code point}. Trimmed records are committed, so a primary of the same history has the same ones. */
    private boolean hasRecord(LogPoint point) {
        ShardLog log = storage.getActiveLog();
        return point.getPosition() < log.getBase().getPosition() ? !isBaseAbandoned : log.contains(point);
    }

    /** Returns whether the log is from before the last forced failover, so that any record which the primary lacks may be acknowledged. */
    private boolean mayHaveDiscardedRecords(WitnessAppend append) {
        return getActiveLog().getEnd().getEpoch() < append.getForcedEpoch();
    }

    private boolean replacesRecord(LogChunk chunk) {
        return chunk.getFirstPosition() <= getActiveLog().getEnd().getPosition()
                && !hasRecord(Protos.getFirstPoint(chunk));
    }

    private void storeChunk(LogChunk chunk) {
        ShardLog log = storage.getActiveLog();
        long position = chunk.getFirstPosition();
        if (!hasRecord(Protos.getFirstPoint(chunk))) {
            if (position <= log.getEnd().getPosition()) {
                log.truncateAfter(position - 1);
                // The removed records may be committed on a history that a rollback has abandoned.
                committedPosition = Math.min(committedPosition, position - 1);
            }
            log.append(chunk);
        } else if (position > log.getBase().getPosition()
                && !chunk.getBodiesMissing()
                && log.areBodiesMissing(position)) {
            log.replaceChunk(chunk);
        }
    }

    /**
     * Answers a follower in the primary's place, with what that primary has committed. While a primary is being replaced, the
     * candidate needs this witness. A forced failover may require the follower's data, and only the primary can tell it so.
     */
    FetchReply.Builder readCommitted(Fetch fetch) {
        ShardLog log = getActiveLog();
        long afterPosition = fetch.getCommitted().getPosition();
        FetchReply.Builder reply =
                FetchReply.newBuilder().setPrevious(fetch.getCommitted()).setCommittedPosition(committedPosition);
        boolean relaysPrimary = liveness.isHolderHeard()
                && activeGrant.equals(getPromise())
                && getPromise().getEpoch() >= fetch.getPrimaryEpoch()
                && storage.getMetadata().getForcedEpoch() <= fetch.getPrimaryEpoch();
        if (!relaysPrimary || afterPosition > committedPosition || !log.contains(fetch.getCommitted())) {
            return reply.setResult(FetchReply.Result.UNAVAILABLE);
        }
        // A chunk without bodies would look sendable on the follower, and only an epoch start can mark its payouts.
        long endPosition = log.findEndOfWholeChunks(afterPosition, committedPosition);
        boolean isProbe = fetch.getMaxBytes() == 0;
        if (!isProbe) {
            int maxBytes = Math.clamp(fetch.getMaxBytes(), 1, Network.MAX_MESSAGE_BYTES / 2);
            reply.addAllChunks(log.read(afterPosition, Math.min(endPosition, fetch.getEndPosition()), maxBytes));
        }
        return reply.setResult(
                (isProbe ? endPosition > afterPosition : reply.getChunksCount() > 0)
                                || afterPosition == committedPosition
                        ? FetchReply.Result.CHUNKS
                        : FetchReply.Result.UNAVAILABLE);
    }

    /** Serves a recovery read. One without a grant needs no fence: its reader checks it against sealed evidence. */
    ChunkPage readPage(ChunkRead read) {
        boolean isFenced = !read.getGrant().equals(getPromise()) || read.getWitnessIncarnation() != incarnation;
        if (read.hasGrant() && isFenced) {
            return ChunkPages.createRefusal(read);
        }
        return storage.readPage(read, Math.toIntExact(environment.getSetting(Setting.PAGE_BYTES)));
    }

    SalvagePage.Builder readSalvage(SalvageRead read, boolean isInUse) {
        return storage.readSalvage(
                read,
                isInUse && !getHistory().getPredatesUpgrade(),
                Math.toIntExact(environment.getSetting(Setting.PAGE_BYTES)));
    }
}
