package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.FailureTimeouts;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.function.Supplier;

/**
 * Brings a witness whose log ends before the primary's base up to that base. A log that begins at a snapshot can begin
 * after the other region's position. The witnesses' log in between is then all that would survive the primary's region, so the
 * witness may not skip it, and gets it from another witness. See journal/witnesses.md.
 */
final class WitnessRefill {
    private final ShardContext context;
    private final Scope scope;
    private final ShardRecord shardRecord;
    private final WitnessRetention retention;
    private final WitnessLink link;
    private final Supplier<WitnessAppend.Builder> appendFactory;
    private boolean running;

    WitnessRefill(
            ShardContext context,
            Scope scope,
            ShardRecord shardRecord,
            WitnessRetention retention,
            WitnessLink link,
            Supplier<WitnessAppend.Builder> appendFactory) {
        this.context = context;
        this.scope = scope;
        this.shardRecord = shardRecord;
        this.retention = retention;
        this.link = link;
        this.appendFactory = appendFactory;
    }

    /** Advances the witness, whose log is {@code targetLog}, by one step. Its next rejection begins the next step. */
    void advance(LogSummary targetLog) {
        if (running) {
            return;
        }
        if (retention.getReplicatedPosition() >= context.getLog().getBase().getPosition()) {
            skipToBase();
        } else if (!link.hasJustRefusedChunks()) {
            running = true;
            new SourceSearch(targetLog).start();
        }
    }

    private void skipToBase() {
        running = false;
        link.resetToBase(appendFactory.get());
    }

    /** Asks the other witnesses for their logs, and copies from the first that has the records before the base. */
    private final class SourceSearch {
        private final LogSummary targetLog;
        private final LogPoint queriedBase = context.getLog().getBase();
        private int openQueryCount;
        private boolean allAnswered = true;
        private boolean hasTrimmedWitness;
        private boolean copying;

        SourceSearch(LogSummary targetLog) {
            this.targetLog = targetLog;
        }

        void start() {
            for (String witness : context.getWitnesses(shardRecord.getWitnessGroup())) {
                if (!witness.equals(link.getName())) {
                    openQueryCount++;
                    scope.request(
                            witness,
                            context.createMessage().setWitnessQuery(WitnessQuery.getDefaultInstance()),
                            FailureTimeouts.getQueryTimeoutMs(context.getTopology()),
                            reply -> receiveStatus(witness, reply.getWitnessStatus()),
                            () -> {
                                allAnswered = false;
                                finishQuery();
                            });
                }
            }
        }

        private void receiveStatus(String witness, WitnessStatus status) {
            if (copying) {
                return;
            }
            LogSummary sourceLog = status.getLog();
            LogPoint base = context.getLog().getBase();
            boolean isTrimmed = sourceLog.getBase().getPosition() >= base.getPosition();
            if (!isTrimmed && LogSummaries.contains(sourceLog, base)) {
                copying = true;
                copyChunks(witness, status, targetLog);
            } else {
                // A witness trims only what each region has.
                hasTrimmedWitness |= isTrimmed && status.getForcedEpoch() >= shardRecord.getForcedEpoch();
                finishQuery();
            }
        }

        private void finishQuery() {
            if (--openQueryCount > 0 || copying) {
                return;
            }
            running = false;
            // A forced failover is the operator's statement that the silent witnesses are dead.
            boolean maySkip = allAnswered
                    || hasTrimmedWitness
                    || shardRecord.getForcedEpoch() == shardRecord.getGrant().getEpoch();
            // The answers say nothing about the records that this node has trimmed since it asked.
            if (maySkip && queriedBase.equals(context.getLog().getBase())) {
                skipToBase();
            }
        }
    }

    /** Forwards one request's pages from {@code source}, whose log contains this node's base. */
    private void copyChunks(String source, WitnessStatus status, LogSummary targetLog) {
        LogSummary fullLog = LogSummaries.extendBackward(context.getLog().getSummary(), status.getLog());
        long afterPosition =
                Math.max(fullLog.getBase().getPosition(), LogSummaries.findCommonPosition(fullLog, targetLog));

        ChunkRead.Builder read = ChunkRead.newBuilder()
                .setContent(context.areRemoteBodiesEnabled() ? ChunkRead.Content.RECORDS : ChunkRead.Content.EVIDENCE)
                .setAfterPosition(afterPosition)
                .setEndPosition(context.getLog().getBase().getPosition())
                .setGrant(shardRecord.getGrant())
                .setWitnessIncarnation(status.getIncarnation());
        ChunkFetcher.fetch(context, scope, source, read, new ChunkFetcher.Sink() {
            @Override
            public void accept(List<LogChunk> chunks) {
                if (!chunks.isEmpty()) {
                    long position = chunks.getFirst().getFirstPosition() - 1;
                    link.sendRefill(appendFactory
                            .get()
                            .setPrevious(LogSummaries.getPointAt(fullLog, position))
                            .setResetToPrevious(position == fullLog.getBase().getPosition())
                            .addAllChunks(chunks));
                }
            }

            @Override
            public void awaitCapacity(Runnable requestMore) {
                running = false;
            }

            @Override
            public void finish(boolean isComplete) {
                running = false;
            }
        });
    }
}
