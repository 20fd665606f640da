package dev.payoutdb.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.runtime.DiskFile;
import dev.payoutdb.storage.ChildJvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path root;

    @Test
    void storesPrivateFiles() throws IOException {
        byte[] expected = new byte[3 << 20];
        new Random(1).nextBytes(expected);
        try (FileDisk disk = new FileDisk(root.resolve("a/b"));
                DiskFile file = disk.openFile("first")) {
            file.write(5, ByteBuffer.wrap(expected));
            file.sync();
            disk.renameFile("first", "second");
            disk.syncDirectory();
            ByteBuffer actual = ByteBuffer.allocate(expected.length);
            file.read(5, actual);
            assertThat(actual.array()).isEqualTo(expected);
            assertThat(disk.listFiles()).containsExactly("second");
            assertThatThrownBy(() -> file.read(6, actual.clear())).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> disk.openFile("../outside")).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("a/b"))))
                .isEqualTo("rwx------");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("a/b/second"))))
                .isEqualTo("rw-------");
    }

    @Test
    void failsOnceAnOpenFileIsDeletedOrReplaced() throws IOException {
        try (FileDisk disk = new FileDisk(root)) {
            try (DiskFile file = disk.openFile("segment")) {
                file.sync();
                disk.verifyOpenFiles();

                Files.delete(root.resolve("segment"));
                assertThatThrownBy(file::sync).hasMessageContaining("was deleted");
                assertThatThrownBy(disk::verifyOpenFiles).hasMessageContaining("was deleted");

                Files.createFile(root.resolve("segment"));
                assertThatThrownBy(file::sync).hasMessageContaining("replaced");
            }
            disk.verifyOpenFiles();
        }
    }

    @Test
    void lockExcludesOtherProcessEvenAfterRefusedOpenInThisOne() throws Exception {
        try (FileDisk _ = new FileDisk(root)) {
            assertThatThrownBy(() -> new FileDisk(root)).hasMessageContaining("locked");
            assertThat(ChildJvm.startProcess(DiskOpener.class, root, root).waitFor())
                    .isEqualTo(1);
        }
        assertThat(ChildJvm.startProcess(DiskOpener.class, root, root).waitFor())
                .isZero();
    }

    static final class DiskOpener {
        public static void main(String[] arguments) {
            new FileDisk(Path.of(arguments[0])).close();
        }

        private DiskOpener() {}
    }
}
