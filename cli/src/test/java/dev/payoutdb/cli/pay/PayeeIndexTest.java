package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({"03-15-07,3/15/2007", "emp-2024-03-15,emp-15.03.2024"})
    void matchesOnlyRespelledAccountAmongThoseOfDestination(String storedId, String rewrittenId) {
        PayeeIndex index = new PayeeIndex();
        index.addPayout(storedId, createDestination(1), 950, "USD");
        index.addPayout("second", createDestination(1), 950, "USD");

        assertThat(index.findOtherAccountIds(new PayoutRequest("key", rewrittenId, 950, "USD", createDestination(1))))
                .containsExactly(storedId);
        assertThat(index.findOtherAccountIds(new PayoutRequest("key", storedId, 950, "USD", createDestination(1))))
                .isEmpty();
    }

    @Test
    void countsRepeatedWordOfHolderOnce() {
        PayeeIndex index = new PayeeIndex();
        index.addPayout("old", new Destination("011000015", "77700011", "Pepe Garcia Garcia"), 950, "USD");
        PayoutRequest request = new PayoutRequest(
                "key", "new", 950, "USD", new Destination("011000015", "77700011", "Jose Garcia Garcia"));

        assertThat(index.findOtherAccountIds(request)).containsExactly("old");

        index.addPayout("namesake", new Destination("011000015", "77700022", "Ana Garcia"), 950, "USD");
        assertThat(index.findOtherAccountIds(request)).isEmpty();
    }

    private static Destination createDestination(int worker) {
        return new Destination("011000015", Integer.toString(55_000_000 + worker), worker + " Example");
    }
}
