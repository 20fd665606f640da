package dev.payoutdb.server.router.api.http;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The limits of the HTTP API. docs/api.md states them. */
public final class ApiLimits {
    public static final int MAX_REQUEST_LINE_BYTES = 12 << 10;
    /** Holds the longest session token. */
    public static final int MAX_HEADER_BYTES = 20 << 10;

    public static final int MAX_SINGLE_BODY_BYTES = 64 << 10;
    public static final int MAX_BATCH_BODY_BYTES = 16 << 20;
    public static final int MAX_NESTING_DEPTH = 8;
    public static final int MAX_ITEM_COUNT = 10_000;
    public static final int DEFAULT_PAGE_SIZE = 100;
    public static final int MAX_REASON_LENGTH = 1_000;

    /** Closes a connection that is idle, or that has not authenticated a request, for this long. */
    public static final int IDLE_TIMEOUT_MS = 60_000;
    /** Bounds how long one request holds a part of the {@link BufferBudget}. */
    static final int BUFFERED_REQUEST_TIMEOUT_MS = 60_000;

    /** The items that are parsed or written before the event loop serves other requests. */
    public static final int SLICE_ITEM_COUNT = 250;

    /** A connection's share of the heap. It covers the headers and a request that is too small to be budgeted. */
    private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;

    private ApiLimits() {}

    /** Leaves half of the file descriptors for files and for the connections to the cluster. */
    public static int getMaxConnectionCount(long heapBytes) {
        return (int) Longs.min(50_000, heapBytes / HEAP_BYTES_PER_CONNECTION, readDescriptorLimit() / 2);
    }

    /** Returns the soft RLIMIT_NOFILE, or no limit on a system other than Linux. */
    private static long readDescriptorLimit() {
        try {
            Matcher limit =
                    Pattern.compile("Max open files +(\\d+)").matcher(Files.readString(Path.of("/proc/self/limits")));
            return limit.find() ? Long.parseLong(limit.group(1)) : Long.MAX_VALUE;
        } catch (IOException _) {
            return Long.MAX_VALUE;
        }
    }

    public static long getMaxBufferedBytes(long heapBytes) {
        return heapBytes / 4;
    }
}
