package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ScanFingerprints;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.protocol.ReceiptFingerprint;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The fingerprints of the receipts and claims that this primary has recently applied. An entry of the bank's log that has them
 * repeats what the rows say, so it needs no row. Any other entry is verified as usual. See journal/scan-fingerprints.md.
 */
final class KnownReceipts implements RowListener {
    private static final int MAX_IRREGULAR_KEY_COUNT = 100_000;

    /** Two generations cover a backlog of a minute, and each of the three reads of a receipt. */
    private static final long MIN_GENERATION_MS = 30_000;

    private final ShardContext context;
    private final ShardMap shardMap;
    private final RecentHashes fingerprints = new RecentHashes();

    /** The keys whose payout has more than one plain receipt, so that an earlier fingerprint may no longer describe it. */
    private final LongSet irregularKeyHashes = new LongOpenHashSet();

    private long generationStartedAtMs;

    KnownReceipts(ShardContext context) {
        this.context = context;
        shardMap = context.getTopology().getShardMap();
        generationStartedAtMs = context.getMonotonicMs();
    }

    @Override
    public void onClaimAdded(String idempotencyKey, String accountId, long position) {
        addClaim(idempotencyKey, accountId);
    }

    /** Remembers a claim of the applied state. */
    void addClaim(String idempotencyKey, String accountId) {
        fingerprints.addHash(ReceiptFingerprint.hashClaim(ReceiptFingerprint.hashText(idempotencyKey), accountId));
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (payout.getReceiptId().isEmpty()) {
            return;
        }
        PayoutEvidence evidence = payout.getEvidence();
        long keyHash = ReceiptFingerprint.hashText(evidence.getIdempotencyKey());
        PayoutLifecycle lifecycle = PayoutLifecycle.from(payout);
        if (lifecycle.bank() instanceof BankResult.Returned
                || !lifecycle.conflicts().receipts().isEmpty()) {
            addIrregularKey(keyHash);
        } else if (payout.getGapStatus() != GapStatus.UNRESOLVED) {
            // An unresolved payout still needs the body of its receipt.
            long payment = ReceiptFingerprint.hashPayment(
                    keyHash,
                    evidence.getPaymentHash(),
                    payout.getReceiptId(),
                    lifecycle.bank() instanceof BankResult.Declined,
                    lifecycle.bank() instanceof BankResult.Submitted);
            fingerprints.addHash(
                    ReceiptFingerprint.addTrace(payment, payout.getBankDetails().getTrace()));
        }
    }

    private void addIrregularKey(long keyHash) {
        if (irregularKeyHashes.size() == MAX_IRREGULAR_KEY_COUNT) {
            irregularKeyHashes.clear();
            fingerprints.clearHashes();
        }
        irregularKeyHashes.add(keyHash);
    }

    /** Forgets the fingerprints that no further read of the log needs. It is called when a scan has reached the log's end. */
    void expireFingerprints(long lagBoundMs) {
        long nowMs = context.getMonotonicMs();
        if (nowMs - generationStartedAtMs >= MIN_GENERATION_MS + lagBoundMs) {
            generationStartedAtMs = nowMs;
            fingerprints.startGeneration();
        }
    }

    /** Returns a filter for one scan. {@code onLoggedKey} gets the key hash of each of the shard's own receipts that it passes over. */
    ReceiptReader.ScanFilter createFilter(LongConsumer onLoggedKey) {
        return new ReceiptReader.ScanFilter() {
            @Override
            public boolean confirmFingerprints(ScanFingerprints page) {
                for (int index = 0; index < page.getClaimsCount(); index++) {
                    if (!fingerprints.containsHash(page.getClaims(index))) {
                        return false;
                    }
                }
                for (int index = 0; index < page.getPaymentsCount(); index++) {
                    if (!hasPayment(page.getKeyHashes(index), page.getPayments(index))) {
                        return false;
                    }
                    onLoggedKey.accept(page.getKeyHashes(index));
                }
                return true;
            }

            @Override
            public List<Receipt> selectUnconfirmed(List<Receipt> receipts) {
                List<Receipt> unconfirmed = new ArrayList<>();
                for (Receipt receipt : receipts) {
                    if (!confirmReceipt(receipt, onLoggedKey)) {
                        unconfirmed.add(receipt);
                    }
                }
                return unconfirmed;
            }
        };
    }

    private boolean hasPayment(long keyHash, long payment) {
        return fingerprints.containsHash(payment) && !irregularKeyHashes.contains(keyHash);
    }

    private boolean confirmReceipt(Receipt receipt, LongConsumer onLoggedKey) {
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        if (!ReceiptFingerprint.coversReceipt(receipt, echo)) {
            return false;
        }
        ReceiptFingerprint fingerprint = ReceiptFingerprint.create(receipt, echo);
        if (shardMap.getClaimShard(receipt.getIdempotencyKey()) == context.shard()
                && !fingerprints.containsHash(fingerprint.claim())) {
            return false;
        }
        if (shardMap.getAccountShard(echo.getAccountId()) == context.shard()) {
            if (!hasPayment(fingerprint.keyHash(), fingerprint.payment())) {
                return false;
            }
            onLoggedKey.accept(fingerprint.keyHash());
        }
        return true;
    }
}
