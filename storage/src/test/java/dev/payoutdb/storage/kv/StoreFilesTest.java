package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.StoreFiles.Checkpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFilesTest {
    private static final int TABLE_ROW_COUNT = 5_000;

    @TempDir
    Path directory;

    @Test
    void resumesACopyAfterBothStoresRestart() {
        StoreFile firstTable;
        try (KeyValueStore source = openWithTwoTables("source");
                KeyValueStore target = openStore("target");
                Checkpoint checkpoint = source.getFiles().createCheckpoint()) {
            firstTable = target.getFiles().beginCopy(checkpoint.listFiles()).getFirst();
            copyFile(checkpoint, firstTable, target);
        }
        try (KeyValueStore source = openStore("source");
                KeyValueStore target = openStore("target")) {
            source.write(List.of(new Mutation(Ints.toByteArray(0), null)));
            target.writeStaged(List.of(createRow(-1)));
            try (Checkpoint checkpoint = source.getFiles().createCheckpoint()) {
                source.write(List.of(createRow(-2)));
                List<StoreFile> missing = target.getFiles().beginCopy(checkpoint.listFiles());
                assertThat(missing).doesNotContain(firstTable);
                missing.forEach(file -> copyFile(checkpoint, file, target));
            }

            target.getFiles().stageCopy();
            target.installStaged(false);

            for (int index = -2; index < 2 * TABLE_ROW_COUNT; index++) {
                assertThat(target.get(Ints.toByteArray(index)))
                        .isEqualTo(index <= 0 ? null : createRow(index).value());
            }
        }
    }

    @Test
    void keepsNoFileOfAnotherStoreWithTheSameRows() {
        try (KeyValueStore first = openWithTwoTables("first");
                KeyValueStore second = openWithTwoTables("second");
                KeyValueStore target = openStore("target");
                Checkpoint firstCheckpoint = first.getFiles().createCheckpoint();
                Checkpoint secondCheckpoint = second.getFiles().createCheckpoint()) {
            target.getFiles()
                    .beginCopy(firstCheckpoint.listFiles())
                    .forEach(file -> copyFile(firstCheckpoint, file, target));

            assertThat(target.getFiles().beginCopy(secondCheckpoint.listFiles()))
                    .isEqualTo(secondCheckpoint.listFiles());
        }
    }

    @Test
    void refusesADamagedTableAndStagesTheRowsOfTheIntactOne() {
        try (KeyValueStore source = openWithTwoTables("source");
                KeyValueStore target = openStore("target");
                Checkpoint checkpoint = source.getFiles().createCheckpoint()) {
            List<StoreFile> files = target.getFiles().beginCopy(checkpoint.listFiles());
            copyFile(checkpoint, files.getFirst(), target);
            byte[] damaged = checkpoint
                    .readFile(files.get(1).getName(), 0, Integer.MAX_VALUE)
                    .toByteArray();
            damaged[100] ^= 1;
            target.getFiles().writeCopy(files.get(1), 0, ByteString.copyFrom(damaged));

            assertThatThrownBy(() -> target.getFiles().completeFile(files.get(1)))
                    .isInstanceOf(DamagedStoreException.class);
            target.getFiles().stageRowsOfPartialCopy();

            assertThat(target.findDamage()).isEmpty();
            assertThat(target.scanStaged(new byte[0], Integer.MAX_VALUE)).hasSize(TABLE_ROW_COUNT);
        }
    }

    @Test
    void stagesNoRowsOfACopyThatWasDiscarded() {
        try (KeyValueStore target = openStore("target")) {
            assertThat(target.getFiles().beginCopy(List.of())).isEmpty();
            target.discardStaged();

            target.getFiles().stageRowsOfPartialCopy();

            assertThat(target.scanStaged(new byte[0], Integer.MAX_VALUE)).isEmpty();
        }
    }

    @Test
    void refusesAFileNameOutsideTheCopy() {
        try (KeyValueStore target = openStore("target")) {
            StoreFile file =
                    StoreFile.newBuilder().setName("../current/CURRENT").build();

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> target.getFiles().writeCopy(file, 0, ByteString.EMPTY));
        }
    }

    private KeyValueStore openStore(String name) {
        return RocksKeyValueStore.open(directory.resolve(name));
    }

    private KeyValueStore openWithTwoTables(String name) {
        KeyValueStore store = openStore(name);
        for (int firstIndex : List.of(0, TABLE_ROW_COUNT)) {
            store.write(IntStream.range(firstIndex, firstIndex + TABLE_ROW_COUNT)
                    .mapToObj(StoreFilesTest::createRow)
                    .toList());
            store.flush();
        }
        return store;
    }

    private static Mutation createRow(int index) {
        return new Mutation(
                Ints.toByteArray(index), Hashing.sha256().hashInt(index).asBytes());
    }

    private static void copyFile(Checkpoint checkpoint, StoreFile file, KeyValueStore target) {
        int pageBytes = 10_000;
        for (long offset = 0; offset < file.getByteCount(); offset += pageBytes) {
            target.getFiles().writeCopy(file, offset, checkpoint.readFile(file.getName(), offset, pageBytes));
        }
        target.getFiles().completeFile(file);
    }
}
