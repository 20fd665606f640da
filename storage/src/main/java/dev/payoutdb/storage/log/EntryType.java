package dev.payoutdb.storage.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kinds of journal entries. The codes are stored, so they never change. They are consecutive from 1. */
enum EntryType {
    /** Begins each write. It proves that all earlier bytes of the segment had been fsynced. No payload. */
    WRITE_START(1),
    /** Follows the last entry of a segment once the next segment is durable. No payload. */
    SEGMENT_END(2),
    /** The payload is a LogChunk. */
    APPEND(3),
    /** The payload is another copy of a retained LogChunk: one with its bodies, or one moved out of an old segment. */
    REPLACE(4),
    /** The payload is the LogPoint of the new end. */
    TRUNCATE(5),
    /** The payload is the LogPoint of the new base. */
    TRIM(6),
    /** The payload is the LogPoint of the new base and end. */
    RESET(7),
    /** The payload is the committed LogPoint. Its epoch is 0 in format version 1, and below the base. */
    COMMIT(8),
    /** The payload is a BytesValue. */
    METADATA(9),
    /** The payload is a LogCheckpoint, which repeats what the earlier entries imply. */
    CHECKPOINT(10),
    /** Replaces unreadable entries once no log needs them. The payload is zeros. */
    FILLER(11);

    private static final List<EntryType> ALL = List.of(values());

    private final byte code;

    EntryType(int code) {
        this.code = (byte) code;
    }

    boolean hasChunk() {
        return this == APPEND || this == REPLACE;
    }

    byte getCode() {
        return code;
    }

    static @Nullable EntryType findByCode(byte code) {
        return code >= 1 && code <= ALL.size() ? ALL.get(code - 1) : null;
    }
}
