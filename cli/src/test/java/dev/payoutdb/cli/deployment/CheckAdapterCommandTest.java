package dev.payoutdb.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.testbed.provider.ProviderServer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles the example adapter, also with planted defects, and checks it against the simulated provider. */
class CheckAdapterCommandTest {
    private static final Path EXAMPLE_DIRECTORY = Path.of("../examples/adapter").toAbsolutePath();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "final class|final class",
                "reply.path(\"next_cursor\").asText(\"\")|null",
                "loop.execute(() -> onResult.accept(result));|onResult.accept(result); onResult.accept(null);"
            })
    void acceptsExampleAndHarmlessDeviations(String original, String replacement) throws IOException {
        assertThat(checkAdapter(original, replacement, "{}")
                        .expectExit(0)
                        .output()
                        .lines())
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "System.nanoTime() - deadlineNanos >= 0|false|must give NotWritten",
                ".clearMetadata()|.setIdempotencyKey(request.getIdempotencyKey().substring(0, 35))|has changed the key",
                ".clearMetadata()|.setAmountMinor(100)|another account, amount",
                "cursor.isEmpty() ?|cursor.charAt(0) == 0 ?|Failed[reason=The adapter failed: java.lang.StringIndexOutOfBounds",
                "(deadlineNanos - loop.nanoTime())|bodies.get(9).size()|Unknown[reason=The adapter failed",
                "parseReceipts(reply, listField),|null,|Failed[reason=The adapter failed"
            })
    void namesDefect(String original, String replacement, String expectedMessage) throws IOException {
        assertThat(checkAdapter(original, replacement, "{}").expectExit(1).errorOutput())
                .contains(expectedMessage);
    }

    @Test
    void exampleDoesNotRepeatSubmissionWhoseReplyIsLost() throws IOException {
        assertThat(checkAdapter("final class", "final class", "{\"lost_reply_probability\": 1}")
                        .expectExit(1)
                        .errorOutput())
                .contains("gave Unknown");
    }

    private CommandRun checkAdapter(String original, String replacement, String bankSettings) throws IOException {
        String source = Files.readString(EXAMPLE_DIRECTORY.resolve("ExampleAdapter.java"));
        assertThat(source).contains(original);
        Path sourcePath =
                Files.writeString(directory.resolve("ExampleAdapter.java"), source.replace(original, replacement));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", sourcePath.toString()))
                .isZero();
        Path tokenFile = Files.writeString(directory.resolve("token"), "secret\n");
        ClassLoader parent = Thread.currentThread().getContextClassLoader();
        URL[] classPath = {
            directory.toUri().toURL(), EXAMPLE_DIRECTORY.normalize().toUri().toURL()
        };
        try (URLClassLoader loader = new URLClassLoader(classPath, parent);
                ProviderServer bank =
                        ProviderServer.start(directory.resolve("bank"), "127.0.0.1", 0, "secret", bankSettings)) {
            Thread.currentThread().setContextClassLoader(loader);
            CommandRun run = CommandRun.run(
                    "check-adapter",
                    "--adapter=example",
                    "--sandbox-url=http://127.0.0.1:" + bank.getPort(),
                    "--token-file=" + tokenFile,
                    "--yes");
            assertThat(bank.getDuplicateCount()).isZero();
            return run;
        } finally {
            Thread.currentThread().setContextClassLoader(parent);
        }
    }
}
