package dev.payoutdb.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Starts a main class of the tests in another process. */
public final class ChildJvm {
    private ChildJvm() {}

    public static Process startProcess(Class<?> mainClass, Path directory, Path temporaryDirectory) throws IOException {
        return createBuilder(mainClass, directory, temporaryDirectory).start();
    }

    public static ProcessBuilder createBuilder(Class<?> mainClass, Path directory, Path temporaryDirectory) {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
    }
}
