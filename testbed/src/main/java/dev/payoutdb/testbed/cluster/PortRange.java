package dev.payoutdb.testbed.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Consecutive free loopback ports below the ephemeral range, reserved against other users of this class.
 *
 * <p>Each block of ports has a lock port, and a bound socket on it is the reservation. The kernel makes that atomic
 * across processes, and releases it when the holder dies.
 */
public final class PortRange implements AutoCloseable {
    private static final int BLOCK_SIZE = 100;
    private static final int BLOCK_COUNT = 80;
    private static final int FIRST_LOCK_PORT = 11_900;
    private static final int FIRST_PORT = 12_000;

    private final int basePort;
    private final List<ServerSocket> locks = new ArrayList<>();

    private PortRange(int basePort) {
        this.basePort = basePort;
    }

    public static PortRange reserve(int portCount) {
        int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
        int candidateCount = BLOCK_COUNT - blockCount + 1;
        // A random start makes it unlikely that the ports of a stopped cluster are taken before it resumes.
        int offset = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int attempt = 0; attempt < candidateCount; attempt++) {
            int firstBlock = (offset + attempt) % candidateCount;
            PortRange range = new PortRange(FIRST_PORT + firstBlock * BLOCK_SIZE);
            if (range.lockBlocks(firstBlock, blockCount)
                    && findBusyPort(range.basePort, portCount).isEmpty()) {
                return range;
            }
            range.close();
        }
        throw new ClusterException("No %d consecutive ports are free from %d to %d. Choose a range with --base-port."
                .formatted(portCount, FIRST_PORT, FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE - 1));
    }

    static OptionalInt findBusyPort(int basePort, int portCount) {
        return IntStream.range(basePort, basePort + portCount)
                .filter(port -> !isFree(port))
                .findFirst();
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() {
        try {
            for (ServerSocket lock : locks) {
                lock.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private boolean lockBlocks(int firstBlock, int blockCount) {
        try {
            for (int block = firstBlock; block < firstBlock + blockCount; block++) {
                locks.add(bindPort(FIRST_LOCK_PORT + block));
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
