package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Commit;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * What the client knows of each payout, in 40 bytes a row. Updates are thread-safe. A getter that races with an update
 * may return the older value.
 */
final class PayoutTable {
    static final long NEVER = Long.MAX_VALUE;

    private static final int PAGE_BITS = 14;
    private static final int PAGE_ROWS = 1 << PAGE_BITS;
    private static final int ACCOUNT = 0;
    private static final int EPOCH = 4;
    private static final int POSITION = 8;
    private static final int FIRST_SENT_MICROS = 16;
    private static final int ACKNOWLEDGED_MICROS = 24;
    private static final int SHARD = 32;
    private static final int OPEN_ATTEMPTS = 36;
    private static final int CREATED = 38;
    private static final int ROW_BYTES = 40;

    private final ByteBuffer[] pages = new ByteBuffer[1 << (31 - PAGE_BITS)];
    private volatile int size;

    /** Adds a row for each of {@code accounts}, and returns the index of the first. */
    synchronized int addRows(int[] accounts) {
        int firstIndex = size;
        int endIndex = Math.addExact(firstIndex, accounts.length);
        for (int index = firstIndex; index < endIndex; index++) {
            if (index % PAGE_ROWS == 0) {
                pages[index >> PAGE_BITS] = ByteBuffer.allocate(PAGE_ROWS * ROW_BYTES);
            }
            getPage(index)
                    .putInt(getOffset(index, ACCOUNT), accounts[index - firstIndex])
                    .putLong(getOffset(index, FIRST_SENT_MICROS), NEVER)
                    .putLong(getOffset(index, ACKNOWLEDGED_MICROS), NEVER);
        }
        size = endIndex;
        return firstIndex;
    }

    int getSize() {
        return size;
    }

    int getAccount(int index) {
        return getPage(index).getInt(getOffset(index, ACCOUNT));
    }

    long getFirstSentMicros(int index) {
        return getPage(index).getLong(getOffset(index, FIRST_SENT_MICROS));
    }

    long getAcknowledgedMicros(int index) {
        return getPage(index).getLong(getOffset(index, ACKNOWLEDGED_MICROS));
    }

    /** Returns the commit of the first acknowledgement. */
    Commit getCommit(int index) {
        ByteBuffer page = getPage(index);
        return new Commit(
                page.getInt(getOffset(index, SHARD)),
                page.getInt(getOffset(index, EPOCH)),
                page.getLong(getOffset(index, POSITION)));
    }

    /** Returns whether some attempt was sent and not answered with {@code not_committed}. */
    boolean hasOpenAttempt(int index) {
        return getPage(index).getShort(getOffset(index, OPEN_ATTEMPTS)) > 0;
    }

    void addAttempt(int index, long nowMicros) {
        ByteBuffer page = getPage(index);
        synchronized (page) {
            page.putLong(getOffset(index, FIRST_SENT_MICROS), Math.min(nowMicros, getFirstSentMicros(index)));
            addOpenAttempts(index, 1);
        }
    }

    /** A count that reaches {@link Short#MAX_VALUE} stays there. */
    void addOpenAttempts(int index, int delta) {
        ByteBuffer page = getPage(index);
        synchronized (page) {
            short count = page.getShort(getOffset(index, OPEN_ATTEMPTS));
            if (count < Short.MAX_VALUE) {
                page.putShort(getOffset(index, OPEN_ATTEMPTS), (short) (count + delta));
            }
        }
    }

    /** Stores the first acknowledgement, and returns its commit. */
    Commit acknowledge(int index, Commit commit, long nowMicros) {
        ByteBuffer page = getPage(index);
        synchronized (page) {
            if (getAcknowledgedMicros(index) == NEVER) {
                page.putInt(getOffset(index, SHARD), commit.shard())
                        .putInt(getOffset(index, EPOCH), Math.toIntExact(commit.epoch()))
                        .putLong(getOffset(index, POSITION), commit.position())
                        .putLong(getOffset(index, ACKNOWLEDGED_MICROS), nowMicros);
            }
            return getCommit(index);
        }
    }

    /** Notes a reply that was not a replay, and returns whether it is the first. */
    boolean markCreated(int index) {
        ByteBuffer page = getPage(index);
        synchronized (page) {
            boolean first = page.get(getOffset(index, CREATED)) == 0;
            page.put(getOffset(index, CREATED), (byte) 1);
            return first;
        }
    }

    synchronized void write(DataOutputStream output) throws IOException {
        output.writeInt(size);
        for (int index = 0; index < size; index += PAGE_ROWS) {
            output.write(getPage(index).array());
        }
    }

    synchronized void read(DataInputStream input) throws IOException {
        size = input.readInt();
        for (int index = 0; index < size; index += PAGE_ROWS) {
            pages[index >> PAGE_BITS] = ByteBuffer.allocate(PAGE_ROWS * ROW_BYTES);
            input.readFully(getPage(index).array());
        }
    }

    private ByteBuffer getPage(int index) {
        return pages[index >> PAGE_BITS];
    }

    private static int getOffset(int index, int field) {
        return (index % PAGE_ROWS) * ROW_BYTES + field;
    }
}
