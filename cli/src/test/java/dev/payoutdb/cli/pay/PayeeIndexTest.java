package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayeeIndexTest {
    /** All workers share a bank, an amount and a surname, and 20 share each value of the visible digits. */
    @ParameterizedTest
    @ValueSource(ints = {2, 100, 5_000, 100_000})
    void matchesOnlyIndexedWorkersOfLargeFile(int indexedCount) {
        PayeeIndex index = new PayeeIndex();
        for (int worker = 0; worker < indexedCount; worker++) {
            index.addPayout("old" + worker, createDestination(worker), 950, "USD");
        }
        for (int worker = 0; worker < 200_000; worker++) {
            PayoutRequest request = new PayoutRequest("key", "new" + worker, 950, "USD", createDestination(worker));
            assertThat(index.findOtherAccountIds(request))
                    .isEqualTo(worker < indexedCount ? Set.of("old" + worker) : Set.of());
        }
    }

    private static Destination createDestination(int worker) {
        return new Destination("011000015", Integer.toString(55_000_000 + worker), worker + " Example");
    }
}
