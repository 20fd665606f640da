package dev.payoutdb.cli.support;

import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Hold;
import java.util.List;
import java.util.stream.Collectors;

/** Describes the hold of a pay run. */
public final class HoldTexts {
    private HoldTexts() {}

    public static String describeHold(Hold hold) {
        String state = switch (hold.state()) {
            case AWAITING_APPROVAL -> "The run is held until a second person approves it. See payoutdb pay-run review.";
            case SCHEDULED ->
                hold.releaseAt() == null
                        ? "The run is held until the outbox is resumed, because a threshold may be lost."
                        : "The run is scheduled.";
            case RELEASED -> "The run was released at %s.".formatted(Text.formatTime(hold.releasedAt()));
            case CANCELLED -> "The run was cancelled while it was held.";
        };
        String time =
                hold.releaseAt() == null ? "" : " Its release time is %s.".formatted(Text.formatTime(hold.releaseAt()));
        String move = hold.effectiveDate() == null || hold.effectiveDate().equals(hold.payDate())
                ? ""
                : " The banks are closed on %s, so the employer's policy has moved it to %s."
                        .formatted(hold.payDate(), hold.effectiveDate());
        Hold.Approval approval = hold.approval();
        return state
                + time
                + move
                + (approval == null
                        ? ""
                        : " %s approved it at %s.".formatted(approval.actor(), Text.formatTime(approval.approvedAt())));
    }

    public static String formatAmounts(List<ControlTotal.Amount> amounts) {
        return amounts.stream()
                .map(amount -> Text.formatAmount(amount.amountMinor(), amount.currency()) + " " + amount.currency())
                .collect(Collectors.joining(", "));
    }
}
