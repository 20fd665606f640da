package dev.payoutdb.server.node.state;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Total;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Counts and sums of payouts by currency, state and gap status. Sums have 128 bits, which no history overflows. */
final class TotalSet {

    /** One group, in a linked list: most sets have one or two. */
    private static final class Group {
        final String currency;
        PayoutState state;
        GapStatus gapStatus;
        long count;
        long amountLow;
        long amountHigh;

        @Nullable
        Group next;

        Group(String currency, PayoutState state, GapStatus gapStatus, @Nullable Group next) {
            this.currency = currency;
            this.state = state;
            this.gapStatus = gapStatus;
            this.next = next;
        }
    }

    private static final Comparator<Total> ORDER = Comparator.comparing(Total::getCurrency)
            .thenComparing(Total::getState)
            .thenComparing(Total::getGapStatus);

    private @Nullable Group first;

    TotalSet(List<Total> totals) {
        for (Total total : totals) {
            Group group = getGroup(total.getCurrency(), total.getState(), total.getGapStatus());
            group.count = total.getCount();
            group.amountLow = total.getAmountLow();
            group.amountHigh = total.getAmountHigh();
        }
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) one payout. */
    void add(PayoutEvidence payout, PayoutState state, GapStatus gapStatus, int sign) {
        Group group = getGroup(payout.getCurrency(), state, gapStatus);
        group.count += sign;
        checkState(group.count >= 0, "Removed a payout from the empty total of state=%s", state);
        long amountLow = group.amountLow + sign * payout.getAmountMinor();
        if (sign * Long.compareUnsigned(amountLow, group.amountLow) < 0) {
            group.amountHigh += sign;
        }
        group.amountLow = amountLow;
    }

    void addAll(TotalSet other) {
        for (Group added = other.first; added != null; added = added.next) {
            Group group = getGroup(added.currency, added.state, added.gapStatus);
            group.count += added.count;
            group.amountLow += added.amountLow;
            group.amountHigh += added.amountHigh + (Long.compareUnsigned(group.amountLow, added.amountLow) < 0 ? 1 : 0);
        }
    }

    private Group getGroup(String currency, PayoutState state, GapStatus gapStatus) {
        Group empty = null;
        for (Group group = first; group != null; group = group.next) {
            if (group.currency.equals(currency)) {
                if (group.state == state && group.gapStatus == gapStatus) {
                    return group;
                }
                empty = group.count == 0 ? group : empty;
            }
        }
        if (empty == null) {
            empty = new Group(currency, state, gapStatus, first);
            first = empty;
        }
        empty.state = state;
        empty.gapStatus = gapStatus;
        return empty;
    }

    long count(BiPredicate<PayoutState, GapStatus> filter) {
        long count = 0;
        for (Group group = first; group != null; group = group.next) {
            count += filter.test(group.state, group.gapStatus) ? group.count : 0;
        }
        return count;
    }

    /** Returns the groups that are not empty, in an order that is the same on every node. */
    List<Total> toTotals() {
        List<Total> totals = new ArrayList<>(2);
        for (Group group = first; group != null; group = group.next) {
            if (group.count > 0) {
                totals.add(Total.newBuilder()
                        .setCurrency(group.currency)
                        .setState(group.state)
                        .setGapStatus(group.gapStatus)
                        .setCount(group.count)
                        .setAmountLow(group.amountLow)
                        .setAmountHigh(group.amountHigh)
                        .build());
            }
        }
        totals.sort(ORDER);
        return totals;
    }
}
