package dev.payoutdb.server.node.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.Total;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AccountTest {
    @Test
    void encodesAndDecodesTheBytesThatProtobufGives() {
        Random random = new Random(1);
        TotalSet expectedTotals = new TotalSet(List.of());
        Account account = new Account();

        for (int payoutCount = 1; payoutCount <= 2_000; payoutCount++) {
            PayoutEvidence payout = PayoutEvidence.newBuilder()
                    .setIdempotencyKey("k" + "€".repeat(random.nextInt(200)))
                    .setCurrency(List.of("USD", "EUR", "JPY").get(random.nextInt(3)))
                    .setAmountMinor(Long.MAX_VALUE >> random.nextInt(63))
                    .build();
            PayoutState state = PayoutState.forNumber(random.nextInt(1, 6));
            RecordStamp stamp =
                    new RecordStamp(Long.MAX_VALUE >> random.nextInt(63), Long.MAX_VALUE >> random.nextInt(63), 0);
            account.addPayout(StateLayout.encodeString(payout.getIdempotencyKey()), payout, PayoutState.PENDING, stamp);
            account.movePayout(payout, PayoutState.PENDING, state, stamp);
            expectedTotals.add(payout, state, GapStatus.GAP_STATUS_UNSPECIFIED, 1);

            byte[] row = account.encodeRow();

            assertThat(row)
                    .isEqualTo(StoredAccount.newBuilder()
                            .setPayoutCount(payoutCount)
                            .addAllTotals(expectedTotals.toTotals())
                            .setNewestKey(payout.getIdempotencyKey())
                            .setVersionEpoch(stamp.epoch())
                            .setVersion(stamp.position())
                            .build()
                            .toByteArray());
            // Releases before 0.7.0 wrote keys in field 6.
            account = Account.decodeRow(Bytes.concat(row, new byte[] {6 << 3 | 2, 1, 'k'}));
        }
    }

    @Test
    void coversEveryFieldOfTheSchema() {
        assertThat(StoredAccount.getDescriptor().getFields()).hasSize(5);
        assertThat(Total.getDescriptor().getFields()).hasSize(6);
    }
}
