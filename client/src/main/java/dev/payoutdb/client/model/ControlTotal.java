package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the payroll system says a file has. At least one component is set.
 *
 * @param amounts the sum of each of the file's currencies
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ControlTotal(
        @Nullable Long rowCount, @Nullable List<Amount> amounts) {
    public record Amount(String currency, long amountMinor) {}
}
