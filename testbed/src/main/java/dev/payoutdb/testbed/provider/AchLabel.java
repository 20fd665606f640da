package dev.payoutdb.testbed.provider;

import dev.payoutdb.core.proto.PayoutRequest;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the log keeps of a NACHA entry beside its payout. Such an entry has no origin tag, so the label takes that field.
 *
 * @param earlierCount the earlier arrivals of the same payout
 */
record AchLabel(String reference, String traceNumber, long earlierCount) {
    private static final Pattern FORMAT = Pattern.compile("ach:(\\w+):(\\d+):(\\d{1,9})");

    static Optional<AchLabel> parse(PayoutRequest payout) {
        if (!payout.getOrigin().startsWith("ach:")) {
            return Optional.empty();
        }
        return Optional.of(FORMAT.matcher(payout.getOrigin()))
                .filter(Matcher::matches)
                .map(fields -> new AchLabel(fields.group(1), fields.group(2), Long.parseLong(fields.group(3))));
    }

    String format() {
        return "ach:%s:%s:%d".formatted(reference, traceNumber, earlierCount);
    }

    /** A second arrival has an ID of its own, so that no reader takes it for a repeated event. */
    String getReceiptId() {
        return earlierCount == 0 ? reference : reference + "-" + (earlierCount + 1);
    }
}
