package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs a command in a child JVM whose standard output cannot be written. */
class OutputFailureTest {
    @Test
    void failsIfTheOutputIsOnAFullDisk() throws Exception {
        CommandRun run = runWithOutput(Redirect.to(new File("/dev/full"))).expectExit(1);

        assertThat(run.errorOutput()).contains("error: Standard output could not be written");
    }

    @Test
    void succeedsIfTheReaderOfAPipeHasExited() throws Exception {
        assertThat(runWithOutput(Redirect.PIPE).expectExit(0).errorOutput()).doesNotContain("error");
    }

    @Test
    void succeedsIfTheOutputIsDiscarded() throws Exception {
        assertThat(runWithOutput(Redirect.DISCARD).expectExit(0).errorOutput()).doesNotContain("error");
    }

    private static CommandRun runWithOutput(Redirect output) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        PayoutdbCommand.class.getName(),
                        "help")
                .redirectOutput(output)
                .start();
        process.getInputStream().close();
        String errorOutput = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        return new CommandRun(process.waitFor(), "", errorOutput);
    }
}
