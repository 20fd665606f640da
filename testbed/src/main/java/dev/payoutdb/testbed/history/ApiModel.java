package dev.payoutdb.testbed.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of the public API and of the provider, as an outside tool reads it. These types share no code with the
 * server or the SDK, so that a defect there cannot hide itself from the checker.
 */
public final class ApiModel {
    public static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private ApiModel() {}

    /** Converts an RFC 3339 time to microseconds since the Unix epoch. */
    public static long parseMicros(String time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time));
    }

    /** Returns whether {@code state}, as in {@link Payout#getBankState}, is a result of the bank. */
    public static boolean isFinalState(String state) {
        return state.equals("paid") || state.equals("declined") || state.equals("returned");
    }

    /** Returns whether a payout that the bank has received may go from the bank state {@code earlier} to {@code later}. */
    public static boolean mayFollow(String earlier, String later) {
        return earlier.equals(later)
                || switch (earlier) {
                    case "submitted" -> isFinalState(later);
                    case "paid" -> later.equals("returned");
                    default -> !isFinalState(earlier);
                };
    }

    /** The fields that a client submits. */
    public interface Content {
        String idempotencyKey();

        String accountId();

        long amountMinor();

        String currency();

        @Nullable
        Destination destination();

        @Nullable
        String reference();
    }

    public record Request(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            Destination destination,
            String reference,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> metadata)
            implements Content {}

    public record Destination(String routingNumber, String accountNumber, String holderName) {}

    public record Commit(int shard, long epoch, long position) {}

    public record BankReturn(String receiptId) {}

    public record Gap(List<String> ledgerIds, String status) {}

    public record Payout(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            @Nullable Destination destination,
            @Nullable String reference,
            String state,
            long version,
            @Nullable String receiptId,
            String createdAt,
            String updatedAt,
            Commit commit,
            String location,
            @Nullable Gap gap,
            boolean replayed,
            @JsonProperty("return") @Nullable BankReturn bankReturn)
            implements Content {
        /** Returns the state, or {@code returned} for a payout that is declined because its money came back. */
        public String getBankState() {
            return bankReturn != null && state.equals("declined") ? "returned" : state;
        }

        public boolean isUnresolved() {
            return gap != null && gap.status().equals("unresolved");
        }
    }

    public record Problem(
            int status, @Nullable String code, @Nullable String outcome) {
        public boolean isNotFound() {
            return "not_found".equals(code);
        }
    }

    /** One item of the reply to a batch or a bulk lookup. */
    public record Result(@Nullable Payout payout, @Nullable Problem error) {}

    public record Results(List<Result> results) {}

    public record PayoutPage(List<Payout> data, @Nullable String nextCursor) {}

    public record Account(String accountId, int shard, long payoutCount, JsonNode totals) {}

    public record Node(
            String name,
            String role,
            String site,
            @Nullable Long appliedPosition,
            @Nullable Long stalenessMs) {
        /** Returns -1 if the position is unknown. */
        public long getAppliedPosition() {
            return appliedPosition == null ? -1 : appliedPosition;
        }
    }

    public record Witness(String name, boolean reachable, boolean readmitted) {}

    public record Shard(
            int shard,
            long epoch,
            String state,
            @Nullable String primary,
            @Nullable String standby,
            @Nullable Long payoutsAtRisk,
            @Nullable Long pendingCount,
            List<Node> nodes,
            List<Witness> witnesses) {}

    public record Ledger(
            String id,
            int shard,
            long oldEpoch,
            long newEpoch,
            long replayPosition,
            long endPosition,
            String cause,
            @Nullable String trigger,
            boolean complete,
            boolean signedOff,
            @Nullable String promotedAt,
            @Nullable String reconciledAt,
            @Nullable String signedOffAt,
            Map<String, Long> counts,
            JsonNode totals,
            @Nullable JsonNode signedOffTotals,
            long contradictionCount,
            JsonNode timeline) {
        public boolean containsPosition(long position) {
            return position > replayPosition && position <= endPosition;
        }

        public long getCount(String status) {
            return counts.getOrDefault(status, 0L);
        }

        public long getEntryCount() {
            return getCount("recovered") + getCount("reconstructed") + getCount("unresolved");
        }
    }

    public record ProviderMasking(boolean masksAccountNumbers) {}

    public record Receipt(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            @Nullable Destination destination,
            @Nullable String reference,
            String receiptId,
            String result,
            String receivedAt)
            implements Content {}
}
