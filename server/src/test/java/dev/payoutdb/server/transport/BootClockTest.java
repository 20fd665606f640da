package dev.payoutdb.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BootClockTest {
    private static final long SUSPENDED_SECONDS = 1_000_000;

    /** A time namespace offsets only the boot clock, as a suspension of the host does. */
    @Test
    void includesTheTimeForWhichTheHostWasSuspended() throws Exception {
        assumeTrue(startInTimeNamespace("true").waitFor() == 0, "The kernel permits no time namespace");

        Process process = startInTimeNamespace(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ClockOffsetPrinter.class.getName());

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(Long.parseLong(output.strip())).isGreaterThanOrEqualTo(SUSPENDED_SECONDS);
    }

    private static Process startInTimeNamespace(String... command) throws IOException {
        List<String> unshare =
                List.of("unshare", "--map-root-user", "--time", "--fork", "--boottime=" + SUSPENDED_SECONDS);
        return new ProcessBuilder(
                        Stream.concat(unshare.stream(), Stream.of(command)).toList())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    static final class ClockOffsetPrinter {
        private ClockOffsetPrinter() {}

        public static void main(String[] arguments) {
            NettyEventLoop loop = new NettyEventLoop(new DefaultEventLoop(), Runnable::run, _ -> {});
            long systemNanos = System.nanoTime();
            System.out.println(TimeUnit.NANOSECONDS.toSeconds(loop.nanoTime() - systemNanos));
        }
    }
}
