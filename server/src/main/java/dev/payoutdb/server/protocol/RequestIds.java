package dev.payoutdb.server.protocol;

/** Consecutive request IDs. The first is random, so that no reply to another sequence or an earlier process matches. */
public final class RequestIds {
    private long nextId;

    /** {@code firstId} comes from {@code Environment.createRandomId}. */
    public RequestIds(long firstId) {
        nextId = firstId;
    }

    public long takeId() {
        return nextId++;
    }

    public long getLastId() {
        return nextId - 1;
    }
}
