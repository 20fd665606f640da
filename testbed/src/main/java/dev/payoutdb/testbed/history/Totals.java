package dev.payoutdb.testbed.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Counts and amounts by ledger status, state and currency. The status is empty in an account's totals. */
record Totals(Map<Group, Sum> sums) {
    record Group(String status, String state, String currency) {}

    record Sum(long count, BigInteger amountMinor) {
        Sum add(Sum other) {
            return new Sum(count + other.count, amountMinor.add(other.amountMinor));
        }
    }

    Totals() {
        this(new HashMap<>());
    }

    /** Reads the API's list of totals. */
    static Totals parse(JsonNode rows) {
        Totals totals = new Totals();
        for (JsonNode row : rows) {
            if (row.required("count").asLong() != 0
                    || row.required("amount_minor").bigIntegerValue().signum() != 0) {
                totals.sums.merge(
                        new Group(
                                row.path("status").asText(""),
                                row.required("state").asText(),
                                row.required("currency").asText()),
                        new Sum(
                                row.required("count").asLong(),
                                row.required("amount_minor").bigIntegerValue()),
                        Sum::add);
            }
        }
        return totals;
    }

    void add(Payout payout, String status) {
        sums.merge(
                new Group(status, payout.state(), payout.currency()),
                new Sum(1, BigInteger.valueOf(payout.amountMinor())),
                Sum::add);
    }

    long getCount(String status) {
        return sums.entrySet().stream()
                .filter(entry -> entry.getKey().status().equals(status))
                .mapToLong(entry -> entry.getValue().count())
                .sum();
    }
}
