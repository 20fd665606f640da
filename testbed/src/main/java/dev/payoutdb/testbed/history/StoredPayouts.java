package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.util.List;
import java.util.Objects;

/** What the final lookups showed of each payout of one history. Threads may write different indexes. */
final class StoredPayouts {
    private static final List<String> STATES =
            List.of("absent", "pending", "uncertain", "paid", "declined", "cancelled", "submitted", "returned");

    private final History history;
    private final byte[] states;
    private final boolean[] unresolved;
    private final boolean[] reconstructed;
    private final int[] shards;
    private final int[] epochs;
    private final int[] receiptIdHashes;

    StoredPayouts(History history) {
        this.history = history;
        int size = history.getPayoutCount();
        states = new byte[size];
        unresolved = new boolean[size];
        reconstructed = new boolean[size];
        shards = new int[size];
        epochs = new int[size];
        receiptIdHashes = new int[size];
    }

    void put(int index, Payout payout) {
        int state = STATES.indexOf(payout.getBankState());
        checkArgument(state > 0, "payout has an undocumented state: %s", payout);
        states[index] = (byte) state;
        unresolved[index] = payout.isUnresolved();
        reconstructed[index] = payout.gap() != null && payout.gap().status().equals("reconstructed");
        shards[index] = payout.commit().shard();
        epochs[index] = Math.toIntExact(payout.commit().epoch());
        receiptIdHashes[index] = Objects.hashCode(payout.receiptId());
    }

    History getHistory() {
        return history;
    }

    int getSize() {
        return states.length;
    }

    boolean isStored(int index) {
        return states[index] != 0;
    }

    String getState(int index) {
        return STATES.get(states[index]);
    }

    boolean isUnresolved(int index) {
        return unresolved[index];
    }

    boolean isReconstructed(int index) {
        return reconstructed[index];
    }

    int getShard(int index) {
        return shards[index];
    }

    int getEpoch(int index) {
        return epochs[index];
    }

    boolean matchesReceiptId(int index, String receiptId) {
        return receiptIdHashes[index] == receiptId.hashCode();
    }

    String describe(int index) {
        return "%s (state=%s, shard=%d, epoch=%d)"
                .formatted(history.getKeySpace().formatKey(index), getState(index), shards[index], epochs[index]);
    }
}
