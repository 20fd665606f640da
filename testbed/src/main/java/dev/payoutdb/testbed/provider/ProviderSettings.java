package dev.payoutdb.testbed.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import java.util.Map;

/**
 * The simulated provider's limits and faults, which docs/local-cluster.md describes. A probability applies to each
 * request, except those of a decline and of the events of a settlement, which apply to each payout.
 */
public record ProviderSettings(
        int latencyMs,
        int maxPayoutsPerRequest,
        int maxPageSize,
        int maxRequestsPerSecond,
        double declineProbability,
        double throttleProbability,
        double lostRequestProbability,
        double lostReplyProbability,
        double errorAfterAcceptanceProbability,
        double holdProbability,
        int holdMs,
        int visibilityDelayMs,
        double throttleAfterAcceptanceProbability,
        double rejectionProbability,
        String rejectedAccountNumber,
        boolean normalizesPayouts,
        boolean listsNewestFirst,
        String unloggedKey,
        String changedKey,
        String deletedReturnKey,
        int outageStatus,
        String bankAccountId,
        boolean servesSandbox,
        boolean echoesOrigin,
        int settlementDelayMs,
        double repeatedEventProbability,
        double returnProbability,
        double changeNoticeProbability,
        boolean changesEntries,
        boolean masksAccountNumbers,
        boolean listsOnlySettled) {

    public static final ProviderSettings DEFAULTS = new ProviderSettings(
            40, 1_000, 10_000, 0, 0, 0, 0, 0, 0, 0, 5_000, 0, 0, 0, "", false, false, "", "", "", 0, "", false, false,
            0, 0, 0, 0, false, false, false);

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

    public ProviderSettings {
        checkMinimum("latency_ms", latencyMs, 0);
        checkMinimum("max_payouts_per_request", maxPayoutsPerRequest, 1);
        checkMinimum("max_page_size", maxPageSize, 1);
        checkMinimum("max_requests_per_second", maxRequestsPerSecond, 0);
        checkProbability("decline_probability", declineProbability);
        checkProbability("throttle_probability", throttleProbability);
        checkProbability("lost_request_probability", lostRequestProbability);
        checkProbability("lost_reply_probability", lostReplyProbability);
        checkProbability("error_after_acceptance_probability", errorAfterAcceptanceProbability);
        checkProbability("hold_probability", holdProbability);
        checkMinimum("hold_ms", holdMs, 0);
        checkMinimum("visibility_delay_ms", visibilityDelayMs, 0);
        checkProbability("throttle_after_acceptance_probability", throttleAfterAcceptanceProbability);
        checkProbability("rejection_probability", rejectionProbability);
        checkMinimum("settlement_delay_ms", settlementDelayMs, 0);
        checkProbability("repeated_event_probability", repeatedEventProbability);
        checkProbability("return_probability", returnProbability);
        checkProbability("change_notice_probability", changeNoticeProbability);
        checkArgument(
                outageStatus == 0 || (outageStatus >= 300 && outageStatus <= 599),
                "outage_status must be 0, or from 300 to 599, was %s",
                outageStatus);
        checkArgument(
                bankAccountId != null && bankAccountId.matches("[!-~]*"),
                "bank_account_id must be printable ASCII without spaces");
    }

    /**
     * Returns these settings with the fields of the JSON object {@code changes} replaced.
     *
     * @throws IllegalArgumentException if a field is unknown or invalid
     */
    public ProviderSettings merge(String changes) {
        try {
            JsonNode changedFields = MAPPER.readTree(changes);
            checkArgument(changedFields.isObject(), "The settings must be a JSON object");
            ObjectNode merged = MAPPER.valueToTree(this);
            for (Map.Entry<String, JsonNode> field : changedFields.properties()) {
                checkArgument(merged.has(field.getKey()), "%s is not a provider setting", field.getKey());
                merged.set(field.getKey(), field.getValue());
            }
            return MAPPER.treeToValue(merged, ProviderSettings.class);
        } catch (JsonProcessingException e) {
            String message = e instanceof MismatchedInputException mismatch
                            && !mismatch.getPath().isEmpty()
                    ? mismatch.getPath().getFirst().getFieldName() + " has the wrong type"
                    : Throwables.getRootCause(e).getMessage();
            throw new IllegalArgumentException(message, e);
        }
    }

    public String toJson() {
        return MAPPER.valueToTree(this).toString();
    }

    private static void checkMinimum(String name, int value, int minimum) {
        checkArgument(value >= minimum, "%s must be >= %s, was %s", name, minimum, value);
    }

    private static void checkProbability(String name, double value) {
        checkArgument(value >= 0 && value <= 1, "%s must be from 0 to 1, was %s", name, value);
    }
}
