package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.MembershipVersion;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessAppendOrBuilder;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.proto.WitnessAppendReply.Result;
import dev.payoutdb.core.proto.WitnessMember;
import dev.payoutdb.core.proto.WitnessSpace;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.WitnessSpaces;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayDeque;
import java.util.Deque;

/** A primary's pipelined stream of appends to one witness, and what it knows about that witness. */
public final class WitnessLink {
    private static final long UNREACHABLE_POSITION = Long.MAX_VALUE;
    private static final long REACHABLE_TIMEOUT_MS = 1_000;
    private static final long REFUSAL_BACKOFF_MS = 500;
    private static final int WINDOW_PAGES = 16;

    private record InFlight(long sequence, int byteCount) {}

    private final ShardContext context;
    private final String name;
    private final WitnessRegistration registration;
    private final Deque<InFlight> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private long nextSequence = 1;

    /** Rejections of appends before this sequence predate the last rewind, and say nothing new. */
    private long rewindSequence;

    /** The process that this link last heard, or until then the one that an earlier primary used in its position. */
    private WitnessMember member;

    private MembershipVersion reportedVersion = MembershipVersion.getDefaultInstance();
    private long lastReplySequence;
    private long sentPosition;
    private long matchedPosition;
    private long retainedAfterPosition;
    private long confirmedRound;
    private long incarnation;

    /** The last process for which the grant is confirmed. See {@link GrantConfirmation}. */
    private long knownIncarnation;

    /** A process that has answered since, or 0. It becomes the known one once the grant is confirmed in {@link #requiredRound}. */
    private long unknownIncarnation;

    private long requiredRound;
    private boolean refusesGrant;
    private long readmitPosition;
    private boolean readmitted;
    private boolean empty = true;
    /** Whether the witness lacks this log's base, and so can take none of its chunks. */
    private boolean behindBase;

    private int usedCapacityPercent;
    private WitnessSpace space = WitnessSpace.SPACE_FOR_PAYOUTS;
    private long refusedAtMs = ShardContext.NEVER_MS;

    private long lastReplyAtMs;
    private long wallClockMs;
    private boolean hasReplied;
    private boolean fenced;

    WitnessLink(
            ShardContext context,
            WitnessRegistration registration,
            String name,
            WitnessMember member,
            long sentPosition) {
        this.context = context;
        this.registration = registration;
        this.member = member;
        knownIncarnation = member.getIncarnation();
        this.name = name;
        this.sentPosition = sentPosition;
        lastReplyAtMs = context.getMonotonicMs();
    }

    public String getName() {
        return name;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public boolean isReachable() {
        return hasReplied && !isSilent();
    }

    /** Returns the witness's time at its last reply, or 0 if it is unreachable. */
    long getWallClockMs() {
        return isReachable() ? wallClockMs : 0;
    }

    private boolean isSilent() {
        return context.getMonotonicMs() - lastReplyAtMs > REACHABLE_TIMEOUT_MS;
    }

    boolean isFenced() {
        return fenced || (hasReplied && !isRegistered() && registration.isRefused());
    }

    /** Returns whether the witness awaits a confirmation of the grant. */
    boolean refusesGrant() {
        return refusesGrant;
    }

    void recordKnownIncarnation(long processIncarnation) {
        knownIncarnation = processIncarnation;
        unknownIncarnation = 0;
    }

    /** Returns whether {@code processIncarnation} is new, so that the grant must be confirmed in {@code nextRound}. */
    boolean requireConfirmation(long processIncarnation, long nextRound) {
        if (processIncarnation == knownIncarnation || processIncarnation == unknownIncarnation) {
            return false;
        }
        unknownIncarnation = processIncarnation;
        requiredRound = nextRound;
        return true;
    }

    /** Takes in that the grant was in effect in {@code round}. */
    void applyConfirmation(long round) {
        if (round >= requiredRound) {
            recordKnownIncarnation(unknownIncarnation);
        }
    }

    boolean awaitsConfirmation() {
        return unknownIncarnation != 0;
    }

    /** Returns the last round whose grant the witness has accepted, registered or not. */
    long getAcceptedRound() {
        return confirmedRound;
    }

    /** Returns whether the witness would count as empty in a seal. */
    boolean isEmpty() {
        return empty;
    }

    WitnessMember getMember() {
        return member;
    }

    /** Makes the process that has answered under this link's name the member to register. */
    void observeProcess(long storeId, long processIncarnation, long locationHash) {
        if (member.getIncarnation() != processIncarnation) {
            member = WitnessMember.newBuilder()
                    .setName(name)
                    .setStoreId(storeId)
                    .setIncarnation(processIncarnation)
                    .setLocationHash(locationHash)
                    .setAdmissionId(context.environment().createRandomId())
                    .build();
        }
    }

    /** Returns whether the process that answers is not the one that is, or is about to be, registered. */
    boolean isExcluded() {
        return incarnation != 0 && member.getIncarnation() != incarnation;
    }

    /** Returns whether every later candidate knows that this epoch may commit on the process that answers. */
    boolean isRegistered() {
        return hasReplied
                && !isExcluded()
                && registration.getMembership().getMembersList().contains(member);
    }

    public int getUsedCapacityPercent() {
        return usedCapacityPercent;
    }

    boolean hasSpace(WitnessSpace needed) {
        return space.compareTo(needed) <= 0;
    }

    public long getMatchedPosition() {
        return matchedPosition;
    }

    /** Returns the position after which the witness has every matched record that a region lacked. */
    public long getRetainedAfterPosition() {
        return retainedAfterPosition;
    }

    /** Returns the position up to which this witness counts in a commit. */
    long getCountedPosition() {
        return isRegistered() ? matchedPosition : 0;
    }

    long getConfirmedRound() {
        return isRegistered() ? confirmedRound : 0;
    }

    public PeerHealth getHealth() {
        return PeerHealth.newBuilder()
                .setName(name)
                .setReachable(isReachable())
                .setReadmitted(readmitted && isRegistered() && !fenced && !refusesGrant)
                .setMatchedPosition(matchedPosition)
                .setUsedCapacityPercent(usedCapacityPercent)
                .build();
    }

    /** Returns whether there are chunks to send, and room for them, in an append with the flags of {@code append}. */
    boolean canSendChunks(WitnessAppendOrBuilder append) {
        return sentPosition < context.getLog().getEnd().getPosition()
                && WitnessSpaces.acceptsChunks(space, append)
                // Below that, even the chunks of an epoch start may not fit.
                && (hasSpace(WitnessSpace.SPACE_FOR_OUTCOMES) || !hasJustRefusedChunks())
                && !behindBase
                && !fenced
                && !isSilent()
                && !isNextChunkDamaged()
                && inFlightBytes < (long) WINDOW_PAGES * context.getPageBytes();
    }

    boolean hasJustRefusedChunks() {
        return context.getMonotonicMs() - refusedAtMs < REFUSAL_BACKOFF_MS;
    }

    private boolean isNextChunkDamaged() {
        ShardLog log = context.getLog();
        return sentPosition >= log.getBase().getPosition() && log.isDamagedAt(sentPosition + 1);
    }

    /** Sends one append, with the next chunks if there is room for them. Those after {@code bodyPosition} lose their bodies. */
    void send(WitnessAppend.Builder append, long bodyPosition) {
        ShardLog log = context.getLog();
        sentPosition = Math.max(sentPosition, log.getBase().getPosition());
        append.setPrevious(context.getLogPoint(sentPosition));
        if (!readmitted && isRegistered()) {
            append.setReadmitIncarnation(incarnation).setReadmitPosition(readmitPosition);
        }
        if (!readmitted || !reportedVersion.equals(registration.getMembership().getVersion())) {
            append.setMembership(registration.getMembership());
        }
        if (canSendChunks(append)) {
            int byteCount = 0;
            for (LogChunk chunk : log.read(sentPosition, log.getEnd().getPosition(), context.getPageBytes())) {
                LogChunk sent = chunk.getFirstPosition() <= bodyPosition ? chunk : Protos.stripBodies(chunk);
                append.addChunks(sent);
                byteCount += sent.getSerializedSize();
                sentPosition = Protos.getLastPosition(chunk);
            }
            inFlight.add(new InFlight(nextSequence, byteCount));
            inFlightBytes += byteCount;
        }
        transmit(append);
    }

    /** Restarts the witness's log at this log's base, unless it has that record. */
    void resetToBase(WitnessAppend.Builder append) {
        LogPoint base = context.getLog().getBase();
        rewindTo(base.getPosition());
        transmit(append.setPrevious(base).setResetToPrevious(true));
    }

    /** Sends an append with chunks that precede this log's base. */
    void sendRefill(WitnessAppend.Builder append) {
        transmit(append);
        rewindSequence = nextSequence;
    }

    private void transmit(WitnessAppend.Builder append) {
        if (!readmitted || refusesGrant) {
            append.setKnownIncarnation(knownIncarnation);
        }
        context.send(name, context.createMessage().setRequestId(nextSequence++).setWitnessAppend(append));
    }

    /** Takes in a reply, and returns whether it shows anew that the witness is behind this log's base. */
    boolean receive(long sequence, WitnessAppendReply reply, WitnessRetention retention) {
        if (reply.getIncarnation() != incarnation && sequence < lastReplySequence) {
            // A late reply of a replaced incarnation must not displace its successor.
            return false;
        }
        if (sequence >= lastReplySequence) {
            wallClockMs = reply.getWallClockMs();
        }
        lastReplySequence = Math.max(lastReplySequence, sequence);
        hasReplied = true;
        lastReplyAtMs = context.getMonotonicMs();
        usedCapacityPercent = reply.getUsedCapacityPercent();
        space = reply.getSpace();
        if (reply.getResult() == Result.FULL) {
            refusedAtMs = lastReplyAtMs;
        }
        while (!inFlight.isEmpty() && inFlight.getFirst().sequence() <= sequence) {
            inFlightBytes -= inFlight.removeFirst().byteCount();
        }
        refusesGrant = reply.getResult() == Result.UNCONFIRMED_GRANT;
        if (reply.getResult() == Result.FENCED || refusesGrant) {
            fenced |= !refusesGrant;
            return false;
        }
        if (reply.getIncarnation() != incarnation) {
            // Its earlier incarnations may have acknowledged anything up to the present log end.
            incarnation = reply.getIncarnation();
            readmitPosition = context.getLog().getEnd().getPosition();
            matchedPosition = 0;
            retainedAfterPosition = 0;
        }
        reportedVersion = reply.getMembershipVersion();
        retainedAfterPosition = Math.max(retainedAfterPosition, reply.getRetainedAfterPosition());
        if (reply.getEmpty() && retention.awaitsBodiesFromPeers(this)) {
            readmitPosition = UNREACHABLE_POSITION;
        } else if (readmitPosition == UNREACHABLE_POSITION) {
            readmitPosition = context.getLog().getEnd().getPosition();
        }
        readmitted = reply.getReadmitted();
        empty = reply.getEmpty();
        confirmedRound = Math.max(confirmedRound, reply.getRound());
        if (reply.getResult() == Result.ACCEPTED) {
            matchedPosition = Math.max(matchedPosition, reply.getMatchedPosition());
            behindBase &= reply.getMatchedPosition() < sentPosition;
        } else if (sequence >= rewindSequence) {
            rewindTo(LogSummaries.findCommonPosition(context.getLog().getSummary(), reply.getLog()));
            return behindBase;
        }
        return false;
    }

    /** Sends the chunks after {@code position} again, if they were sent. */
    void resendAfter(long position) {
        sentPosition = Math.min(sentPosition, position);
    }

    /** Continues after {@code commonPosition}, or waits at this log's base if the witness shares no retained record. */
    private void rewindTo(long commonPosition) {
        behindBase = commonPosition == LogSummaries.NO_COMMON_POSITION;
        sentPosition = behindBase ? context.getLog().getBase().getPosition() : commonPosition;
        rewindSequence = nextSequence;
    }
}
