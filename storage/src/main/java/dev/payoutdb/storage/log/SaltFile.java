package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A copy of the journal's base salt, without which a damaged header would make all its segment's entries unverifiable. */
final class SaltFile {
    static final String NAME = "journal.salt";

    private final ChecksummedFile file;

    SaltFile(Disk disk) {
        file = new ChecksummedFile(disk, NAME);
    }

    Optional<Long> readBaseSalt() {
        return file.readContent().map(ByteBuffer::getLong);
    }

    /** Writes {@code baseSalt} unless the file has it, and returns whether it did so. */
    boolean writeIfDifferent(long baseSalt) {
        if (readBaseSalt().equals(Optional.of(baseSalt))) {
            return false;
        }
        file.writeContent(ByteBuffer.allocate(Long.BYTES).putLong(0, baseSalt));
        return true;
    }
}
