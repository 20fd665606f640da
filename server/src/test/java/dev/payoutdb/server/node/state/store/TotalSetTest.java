package dev.payoutdb.server.node.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class TotalSetTest {
    private static final long LARGEST_AMOUNT = (1L << 53) - 1;

    @Test
    void staysExactAcrossThe64BitBoundaryInBothDirections() {
        PayoutEvidence payout = PayoutEvidence.newBuilder()
                .setCurrency("USD")
                .setAmountMinor(LARGEST_AMOUNT)
                .build();
        TotalSet totals = new TotalSet(List.of());
        for (int count = 1; count <= 5_000; count++) {
            totals.add(payout, PayoutState.PAID, GapStatus.RECOVERED, 1);
            assertThat(Totals.getAmount(totals.toTotals().getFirst())).isEqualTo(multiplyLargestAmount(count));
        }
        for (int count = 5_000; count >= 1; count--) {
            assertThat(Totals.getAmount(totals.toTotals().getFirst())).isEqualTo(multiplyLargestAmount(count));
            totals.add(payout, PayoutState.PAID, GapStatus.RECOVERED, -1);
        }
        assertThat(totals.toTotals()).isEmpty();
    }

    private static BigInteger multiplyLargestAmount(int count) {
        return BigInteger.valueOf(LARGEST_AMOUNT).multiply(BigInteger.valueOf(count));
    }
}
