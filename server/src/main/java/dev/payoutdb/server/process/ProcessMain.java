package dev.payoutdb.server.process;

import dev.payoutdb.server.config.ConfigurationException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts one process without the command-line library, which would lengthen each start in a large local cluster. */
public final class ProcessMain {
    private static final List<String> OPTION_NAMES = List.of("--topology", "--name", "--data-directory");

    private ProcessMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Map<String, String> options = new HashMap<>();
        for (int index = 0; index + 1 < arguments.length; index += 2) {
            options.put(arguments[index], arguments[index + 1]);
        }
        String topology = options.get("--topology");
        String name = options.get("--name");
        String dataDirectory = options.get("--data-directory");
        if (topology == null
                || name == null
                || arguments.length % 2 != 0
                || !OPTION_NAMES.containsAll(options.keySet())) {
            System.err.println("usage: ProcessMain --topology FILE --name NAME [--data-directory DIRECTORY]");
            System.exit(2);
            return;
        }
        try {
            ServerProcess.run(Path.of(topology), name, dataDirectory == null ? null : Path.of(dataDirectory), null);
        } catch (ConfigurationException e) {
            System.err.println("error: " + e.getMessage());
            System.exit(1);
        }
    }
}
