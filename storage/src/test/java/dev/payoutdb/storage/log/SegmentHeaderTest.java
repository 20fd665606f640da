package dev.payoutdb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentHeaderTest {
    /** Verification and repair encode the header of an existing segment again, in that segment's version. */
    @ParameterizedTest
    @CsvSource({"1, 0, 97", "2, 0, 97", "3, 7, 105"})
    void encodesAndReadsEachVersion(int version, int epochId, int expectedSize) {
        Epoch epoch = new Epoch(2, epochId);
        ShardCheckpoint checkpoint =
                new ShardCheckpoint(4, epoch.createPoint(10), epoch.createPoint(20), 15, ByteString.copyFromUtf8("m"));
        SegmentHeader header = new SegmentHeader(version, 1, 2, 3, List.of(checkpoint));
        DiskFile file = new CrashingDisk().openFile("segment");

        ByteBuffer bytes = header.encode();
        assertThat(bytes.remaining()).isEqualTo(expectedSize);
        file.write(0, bytes);

        assertThat(SegmentHeader.read(file, "segment")).contains(header);
    }
}
