package dev.payoutdb.storage.log;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.List;
import java.util.Optional;

/** The chunks of one shard in {@code (base, end]}. Every position argument is a chunk boundary unless stated. */
public interface ShardLog {
    /** Returns the last trimmed record, or (0, 0). */
    LogPoint getBase();

    /** Returns the last record, or the base if the log is empty. */
    LogPoint getEnd();

    LogSummary getSummary();

    /** Returns the epoch number of the record at any {@code position} from the base to the end, both included. */
    long getEpochAt(long position);

    /** Returns the record at any {@code position} from the base to the end, both included. */
    LogPoint getPointAt(long position);

    /** Returns whether {@code point} is the base or a retained record. */
    default boolean contains(LogPoint point) {
        long position = point.getPosition();
        return position >= getBase().getPosition()
                && position <= getEnd().getPosition()
                && getPointAt(position).equals(point);
    }

    /** Returns whether the chunk that holds any retained {@code position} has {@code bodies_missing}, or is damaged. */
    boolean areBodiesMissing(long position);

    /** Returns the position before the first chunk of the retained range that lacks its bodies, or else {@code endPosition}. */
    long findEndOfWholeChunks(long afterPosition, long endPosition);

    /** The positions {@code (afterPosition, endPosition]}, whose epochs are known and whose chunks are unreadable. */
    record DamagedRange(long afterPosition, long endPosition) {}

    /** Returns whether any retained chunk is known to be unreadable. */
    boolean hasDamage();

    /** Returns whether the chunk that holds any retained {@code position} is known to be unreadable. */
    boolean isDamagedAt(long position);

    /** Returns the first known damage after any {@code afterPosition}. It searches linearly if the log has damage. */
    Optional<DamagedRange> findDamage(long afterPosition);

    /**
     * Returns whether the journal had unreadable entries at its open that may have been the newest changes of this log.
     * The log then has a state that it had earlier. The next change makes that state the exact one.
     */
    boolean mayHaveLostChanges();

    /**
     * Marks as damaged the chunks without bodies in {@code (afterPosition, endPosition]} that precede entries which the open could not read.
     * Those entries may have been their replacements.
     */
    void invalidateBodilessChunks(long afterPosition, long endPosition);

    /** Appends {@code chunk}, which must start at the end position + 1 and must have the end's epoch or a higher number. */
    void append(LogChunk chunk);

    /** Replaces the retained or damaged chunk of the same epoch and positions. {@code chunk} must not lack bodies that it has. */
    void replaceChunk(LogChunk chunk);

    /**
     * Reads the consecutive chunks that hold the positions {@code (afterPosition, endPosition]}, neither of which has to
     * be a boundary. It stops after the chunk that reaches {@code maxBytes}, or earlier in a sparse store, and before a
     * damaged chunk. Only damage makes it return nothing of a retained range. {@code afterPosition} must be at least the base.
     * If it stops before {@code endPosition}, other threads begin to read what follows.
     */
    List<LogChunk> read(long afterPosition, long endPosition, int maxBytes);

    /** Removes the chunks after {@code position}, which must be at least the base and the committed position. */
    void truncateAfter(long position);

    /** Copies the chunks after {@code position} to a durable archive file, blocking. */
    void archiveAfter(long position);

    /**
     * Removes the chunks that end at or before any {@code position}. Segments that no shard needs are deleted later.
     */
    void trimThrough(long position);

    /** Removes all chunks, makes {@code base} the base and the end, and sets the committed position to 0. */
    void reset(LogPoint base);

    /** Returns the last value of {@link #markCommitted}, or 0. */
    long getCommittedPosition();

    /** Records that the chunks up to {@code position} are committed. It counts as a change even if it is equal. */
    void markCommitted(long position);

    /** Returns the last value of {@link #setMetadata}, or empty. Trimming and resetting keep it. */
    ByteString getMetadata();

    void setMetadata(ByteString metadata);
}
