package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.server.protocol.ReceiptDigest;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One receipt that differs from its payout blocks the sign-off. */
class AlteredReceiptTest extends Scenario {
    private static final long SEED = 1;

    enum Alteration {
        AMOUNT,
        RESULT,
        RECEIPT_ID,
        KEY,
        SECOND_RECEIPT
    }

    @ParameterizedTest
    @EnumSource
    void blocksTheSignOffForAnAlteredReceiptOfASettledBatch(Alteration alteration) {
        start(SEED);
        stallReplication();
        List<String> keys = writePayouts(5);
        keys.forEach(key -> awaitPayout(key, payout -> !payout.getReceiptId().isEmpty()));

        assertBlocksSignOff(keys.get(2), alteration);
    }

    @ParameterizedTest
    @EnumSource(names = {"AMOUNT", "KEY", "SECOND_RECEIPT"})
    void blocksTheSignOffForAnAlteredReceiptOfAnOpenBatch(Alteration alteration) {
        start(SEED);
        stallReplication();
        network.dropPackets(matchTo(firstPrimary, MessageCase.BATCH_REPORT));
        String key = writePayout();
        awaitReceipts(List.of(key));
        cluster.runFor(300);

        assertBlocksSignOff(key, alteration);
    }

    private void assertBlocksSignOff(String key, Alteration alteration) {
        alterStoredReceipt(key, alteration);

        awaitPromotionAfter(firstPrimary::destroy);
        String newKey = writePayout();
        cluster.runFor(OBSERVATION_MS);

        assertThat(getNewestLedger().isReadyForSignOff()).isTrue();
        assertThat(getNewestLedger().isSignedOff()).isFalse();
        assertThat(getNewestLedger().getContradictions()).singleElement().satisfies(contradiction -> {
            assertThat(contradiction.getIdempotencyKey()).startsWith(key);
            assertThat(contradiction.getSource()).isEqualTo("gateway-central");
        });
        assertThat(bank.findReceipt(newKey)).isNull();

        operator.settleContradictions(0, getModel().getEpoch());
        awaitReceipts(List.of(newKey));
    }

    /** Rewrites the gateway's receipts and their digests, as if the bank had returned the altered receipt. */
    private void alterStoredReceipt(String key, Alteration alteration) {
        KeyValueStore store = getMachine("gateway-central").getStore();
        List<String> storedKeys = new ArrayList<>();
        for (KeyValueStore.Row row : store.scan(new byte[] {'R'}, new byte[] {'S'}, 100)) {
            List<Receipt> receipts = ReceiptPages.readReceipts(Protos.parse(ReceiptPage.parser(), row.value()));
            ReceiptPage.Builder page = ReceiptPage.newBuilder();
            for (Receipt receipt : receipts) {
                storedKeys.add(receipt.getIdempotencyKey());
                page.addAllReceipts(
                        receipt.getIdempotencyKey().equals(key) ? alterReceipt(receipt, alteration) : List.of(receipt));
            }
            byte[] digestKey = row.key().clone();
            digestKey[0] = 'D';
            assertThat(store.get(digestKey)).isEqualTo(encodeDigest(receipts));
            ReceiptPage compressed = ReceiptPage.newBuilder()
                    .setCompressedPages(ReceiptPages.compress(page.build().toByteArray()))
                    .build();
            store.write(List.of(
                    new KeyValueStore.Mutation(row.key(), compressed.toByteArray()),
                    new KeyValueStore.Mutation(digestKey, encodeDigest(page.getReceiptsList()))));
        }
        assertThat(storedKeys).contains(key);
    }

    private static byte[] encodeDigest(List<Receipt> receipts) {
        return Longs.toByteArray(ReceiptDigest.computeOfReceipts(receipts));
    }

    private List<Receipt> alterReceipt(Receipt receipt, Alteration alteration) {
        Receipt.Builder altered = receipt.toBuilder();
        switch (alteration) {
            case AMOUNT -> {
                PayoutRequest request = Protos.parse(
                        PayoutRequest.parser(),
                        requireNonNull(bank.findReceipt(receipt.getIdempotencyKey()))
                                .getBody());
                PayoutRequest echo = request.toBuilder()
                        .setAmountMinor(request.getAmountMinor() + 1)
                        .build();
                altered.setRequestHash(RequestHash.compute(echo.toByteString()))
                        .setPaymentHash(PaymentHash.compute(echo));
            }
            case RESULT -> altered.setDeclined(!receipt.getDeclined());
            case RECEIPT_ID, SECOND_RECEIPT -> altered.setReceiptId(receipt.getReceiptId() + "-2");
            case KEY -> altered.setIdempotencyKey(receipt.getIdempotencyKey() + "-2");
        }
        return alteration == Alteration.SECOND_RECEIPT ? List.of(receipt, altered.build()) : List.of(altered.build());
    }

    /** The final audit expects every receipt to equal the bank's. The monitor still checks each step. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
