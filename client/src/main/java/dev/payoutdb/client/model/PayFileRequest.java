package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of a payroll file.
 *
 * @param payRunId null for rows in no run, which are still compared with other files
 * @param corrects the cancelled runs whose stopped wages the rows replace
 * @param addRows whether the file may add keys to a run that has some
 * @param allowRepeatedWages whether the rows are new wages, even if they equal earlier ones
 * @param salvaged whether the rows were lost in a forced failover or a restore, so that any payment since may repeat them
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record PayFileRequest(
        @Nullable String payRunId,
        @Nullable PayPeriod period,
        @Nullable RunType runType,
        List<String> corrects,
        boolean addRows,
        boolean allowRepeatedWages,
        boolean salvaged,
        @Nullable ControlTotal controlTotal) {
    public PayFileRequest {
        corrects = List.copyOf(corrects);
    }

    public PayFileRequest(@Nullable String payRunId) {
        this(payRunId, null, null, List.of(), false, false, false, null);
    }

    public PayFileRequest withPeriod(PayPeriod newPeriod, RunType newRunType) {
        return new PayFileRequest(
                payRunId, newPeriod, newRunType, corrects, addRows, allowRepeatedWages, salvaged, controlTotal);
    }

    public PayFileRequest withCorrects(List<String> payRunIds) {
        return new PayFileRequest(
                payRunId, period, runType, payRunIds, addRows, allowRepeatedWages, salvaged, controlTotal);
    }

    public PayFileRequest withAddRows() {
        return new PayFileRequest(
                payRunId, period, runType, corrects, true, allowRepeatedWages, salvaged, controlTotal);
    }

    public PayFileRequest withAllowRepeatedWages() {
        return new PayFileRequest(payRunId, period, runType, corrects, addRows, true, salvaged, controlTotal);
    }

    public PayFileRequest withControlTotal(ControlTotal newControlTotal) {
        return new PayFileRequest(
                payRunId, period, runType, corrects, addRows, allowRepeatedWages, salvaged, newControlTotal);
    }
}
