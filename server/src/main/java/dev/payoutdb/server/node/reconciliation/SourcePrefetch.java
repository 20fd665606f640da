package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bodies and the receipts of the probable gap while the standby waits out the failure timeout, so that the
 * cross-check does not wait for the network. Each part is handed out once. The cross-check reads whatever is missing.
 */
public final class SourcePrefetch {
    private long afterPosition;
    private long endPosition;
    private boolean includesReceiptBodies;
    private @Nullable BodyPrefetch bodies;
    private final Map<String, ReceiptPrefetch> receipts = new TreeMap<>();

    /**
     * Starts the reads of the records after this node's committed position, up to {@code gapEndPosition}.
     *
     * @param bodyWitness the witness that took the primary's bodies. If it is silent too, receipts are read with theirs.
     */
    public void start(ShardContext context, Optional<String> bodyWitness, long gapEndPosition) {
        cancel();
        afterPosition = context.getLog().getCommittedPosition();
        endPosition = gapEndPosition;
        if (afterPosition >= endPosition) {
            return;
        }
        long maxBytes = context.getSetting(Setting.STATE_GENERATION_BYTES) / 2;
        includesReceiptBodies = bodyWitness.isEmpty();
        bodies = bodyWitness
                .map(witness -> new BodyPrefetch(context, witness, afterPosition, endPosition, maxBytes))
                .orElse(null);
        ReceiptRead read = ReceiptReader.createStoreRead(afterPosition, includesReceiptBodies);
        for (String gateway : context.getProcessNames(ProcessKind.GATEWAY)) {
            receipts.put(gateway, new ReceiptPrefetch(context, gateway, read, maxBytes));
        }
    }

    /** Cancels the reads unless the gap lies within their range. A longer gap means that the primary went on. */
    public void retainIfCovering(long gapAfterPosition, long gapEndPosition) {
        if (gapAfterPosition < afterPosition || gapEndPosition > endPosition) {
            cancel();
        }
    }

    public void cancel() {
        takeBodies().ifPresent(BodyPrefetch::stop);
        receipts.values().forEach(ReceiptPrefetch::stop);
        receipts.clear();
    }

    Optional<BodyPrefetch> takeBodies() {
        Optional<BodyPrefetch> taken = Optional.ofNullable(bodies);
        bodies = null;
        return taken;
    }

    /** Returns whether receipts are being read with their bodies, because reconstruction is likely. */
    boolean hasReceiptBodies() {
        return includesReceiptBodies && !receipts.isEmpty();
    }

    /** Returns the first pages of the receipts at {@code gateway}, or nothing if they were not asked for. */
    Optional<List<ReceiptPage>> takeReceipts(String gateway) {
        return Optional.ofNullable(receipts.remove(gateway)).map(ReceiptPrefetch::stop);
    }
}
