package dev.payoutdb.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.testbed.provider.ProviderServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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
                "return page;|return new ReadResult.Page(page.receipts(), null);",
                "R result = call.get();|R result = call.get(); onResult.accept(result); onResult.accept(null);"
            })
    void acceptsExampleAndHarmlessDeviations(String original, String replacement) throws IOException {
        assertThat(checkAdapter(original, replacement, "{}")
                        .expectExit(0)
                        .output()
                        .lines())
                .hasSize(6);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "return new SubmitResult.NotWritten(\"The deadline has passed\");|connection = openConnection(\"/v1/submissions\", json.length);|must give NotWritten",
                ".clearMetadata()|.setIdempotencyKey(request.getIdempotencyKey().substring(0, 35))|has changed the key",
                ".clearMetadata()|.setAmountMinor(100)|another account, amount",
                "cursor.isEmpty() ?|cursor.charAt(0) == 0 ?|Failed[reason=The adapter failed: java.lang.StringIndexOutOfBounds",
                "(deadlineNanos - loop.nanoTime())|bodies.get(9).size()|Unknown[reason=The adapter failed",
                "return page;|return listField.equals(\"data\") ? new ReadResult.Page(null, null) : page;|Failed[reason=The adapter failed",
                "return page;|return new ReadResult.Page(page.receipts().reversed(), page.nextCursor());|must be oldest first",
                "return page;|return new ReadResult.Page(page.receipts().stream().sorted(java.util.Comparator.comparing(receipt -> receipt.getIdempotencyKey())).toList(), page.nextCursor());|must be oldest first",
                "return ReadResult.Failed.CURSOR_REJECTED;|return new ReadResult.Failed(\"expired\");|unknown cursor",
                "return ReadResult.Failed.CURSOR_REJECTED;|return new ReadResult.Page(List.of(), null);|unknown cursor"
            })
    void namesDefect(String original, String replacement, String expectedMessage) throws IOException {
        assertThat(checkAdapter(original, replacement, "{}").expectExit(1).errorOutput())
                .contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"settlement_delay_ms\": 1, \"repeated_event_probability\": 1, \"change_notice_probability\": 1}|0|log is oldest first",
                "{\"settlement_delay_ms\": 600000, \"changes_entries\": true, \"masks_account_numbers\": true}|0|log is oldest first",
                "{\"settlement_delay_ms\": 600000, \"lists_only_settled\": true}|1|lists a payout only once it has settled"
            })
    void checksABankThatSettlesLater(String bankSettings, int expectedExitCode, String expectedText)
            throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("token"), "secret");
        try (ProviderServer bank =
                ProviderServer.start(directory.resolve("bank"), "127.0.0.1", 0, "secret", bankSettings)) {
            CommandRun run = CommandRun.run(
                            "check-adapter",
                            "--sandbox-url=http://127.0.0.1:" + bank.getPort(),
                            "--token-file=" + tokenFile,
                            "--yes")
                    .expectExit(expectedExitCode);

            assertThat(run.output() + run.errorOutput()).contains(expectedText);
            assertThat(bank.getReceiptCount()).isEqualTo(expectedExitCode == 0 ? 3 : 0);
        }
    }

    @Test
    void exampleDoesNotRepeatSubmissionWhoseReplyIsLost() throws IOException {
        assertThat(checkAdapter("final class", "final class", "{\"lost_reply_probability\": 1}")
                        .expectExit(1)
                        .errorOutput())
                .contains("gave Unknown");
    }

    @Test
    void exampleReadsEveryLookupPageOnItsOwnConnectionAndReportsRejectedCursor() throws Exception {
        String receipt =
                "{'idempotency_key': 'k', 'account_id': 'w', 'amount_minor': 1, 'currency': 'USD', 'receipt_id': 'r', 'result': 'paid', 'reference': 'Zo\u00c3'}";
        String returnWithoutEcho = "{'receipt_id': 's', 'result': 'returned', 'returned_receipt_id': 'r'}";
        // These replies do not say that their connections will not be read again.
        List<String> replies = List.of(
                "200 {'receipts': [], 'next_cursor': 'second'}",
                "200 {'receipts': [" + receipt + ", " + returnWithoutEcho + "]}",
                "410 {}");
        AtomicBoolean runsTasks = new AtomicBoolean();
        EventLoop loop = (EventLoop) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, (_, _, arguments) -> {
                    if (runsTasks.get()) {
                        ((Runnable) arguments[0]).run();
                    }
                    return null;
                });
        List<Socket> sockets = new ArrayList<>();
        try (URLClassLoader loader = compileAdapter("final class", "final class");
                ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(30_000);
            BankProvider adapter = loader.loadClass("ExampleAdapter$Factory")
                    .asSubclass(BankProviderFactory.class)
                    .getConstructor()
                    .newInstance()
                    .createProvider(
                            new BankProviderConfig(
                                    "example",
                                    URI.create("http://127.0.0.1:" + listener.getLocalPort()),
                                    "secret",
                                    new BankProvider.Limits(10, 0),
                                    Set.of(),
                                    false,
                                    BankProviderConfig.Connection.DIRECT),
                            loop);
            // The adapter's first task, which starts its probes, is dropped.
            runsTasks.set(true);
            CompletableFuture<ReadResult> lookup = new CompletableFuture<>();
            CompletableFuture<ReadResult> log = new CompletableFuture<>();
            adapter.lookUpReceipts(List.of("k"), result -> {
                lookup.complete(result);
                adapter.readReceiptLog("expired", log::complete);
            });
            for (String reply : replies) {
                sockets.add(listener.accept());
                String body = reply.substring(4).replace('\'', '"');
                sockets.getLast()
                        .getOutputStream()
                        .write("HTTP/1.1 %.3s X\r\nMax-Receipt-Lag-Ms: 600000\r\nContent-Length: %d\r\n\r\n%s"
                                .formatted(reply, body.length(), body)
                                .getBytes(StandardCharsets.ISO_8859_1));
            }
            assertThat(((ReadResult.Page) lookup.get(30, TimeUnit.SECONDS)).receipts())
                    .extracting(Receipt::getIdempotencyKey, Receipt::getReturnedReceiptId, Receipt::getLacksAmount)
                    .containsExactly(tuple("k", "", false), tuple("", "r", true));
            assertThat(adapter.findReceiptLagBoundMs()).hasValue(600_000);
            assertThat(log.get(30, TimeUnit.SECONDS)).isEqualTo(ReadResult.Failed.CURSOR_REJECTED);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private URLClassLoader compileAdapter(String original, String replacement) throws IOException {
        String source = Files.readString(EXAMPLE_DIRECTORY.resolve("ExampleAdapter.java"));
        assertThat(source).contains(original);
        Path sourcePath =
                Files.writeString(directory.resolve("ExampleAdapter.java"), source.replace(original, replacement));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", sourcePath.toString()))
                .isZero();
        URL[] classPath = {
            directory.toUri().toURL(), EXAMPLE_DIRECTORY.normalize().toUri().toURL()
        };
        return new URLClassLoader(classPath, Thread.currentThread().getContextClassLoader());
    }

    private CommandRun checkAdapter(String original, String replacement, String bankSettings) throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("token"), "secret\n");
        ClassLoader parent = Thread.currentThread().getContextClassLoader();
        try (URLClassLoader loader = compileAdapter(original, replacement);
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
