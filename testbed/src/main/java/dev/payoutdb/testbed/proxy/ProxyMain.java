package dev.payoutdb.testbed.proxy;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the fault proxy until the process is signalled. The one argument is a {@link ProxyConfig} in JSON. */
public final class ProxyMain {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProxyMain.class);

    private ProxyMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        checkArgument(arguments.length == 1, "Usage: ProxyMain CONFIG_FILE");
        ProxyConfig config = JsonFiles.read(Path.of(arguments[0]), ProxyConfig.class);
        try (FaultProxy proxy = FaultProxy.start(config);
                ProxyControlServer _ = new ProxyControlServer(config, proxy)) {
            LOGGER.info("The proxy listens on port={} with threadCount={}", config.port(), config.threadCount());
            Thread.currentThread().join();
        }
    }
}
