package dev.payoutdb.server.node.state.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Total;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Counts and sums of payouts by currency, state and gap status. Sums have 128 bits, which no history overflows. */
public final class TotalSet {

    /** One group, in a linked list: most sets have one or two. */
    private static final class Group {
        String currency;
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

    private static final Comparator<Group> ORDER = Comparator.<Group, String>comparing(group -> group.currency)
            .thenComparing(group -> group.state)
            .thenComparing(group -> group.gapStatus);

    private @Nullable Group first;

    public TotalSet() {}

    public TotalSet(List<Total> totals) {
        for (int index = 0; index < totals.size(); index++) {
            Total total = totals.get(index);
            Group group = getGroup(total.getCurrency(), total.getState(), total.getGapStatus());
            group.count = total.getCount();
            group.amountLow = total.getAmountLow();
            group.amountHigh = total.getAmountHigh();
        }
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) one payout. */
    public void add(PayoutEvidence payout, PayoutState state, GapStatus gapStatus, int sign) {
        Group group = getGroup(payout.getCurrency(), state, gapStatus);
        group.count += sign;
        checkState(group.count >= 0, "Removed a payout from the empty total of state=%s", state);
        long amountLow = group.amountLow + sign * payout.getAmountMinor();
        if (sign * Long.compareUnsigned(amountLow, group.amountLow) < 0) {
            group.amountHigh += sign;
        }
        group.amountLow = amountLow;
    }

    public void addAll(TotalSet other) {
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

    /** Returns the count of an arbitrary group. */
    long getFirstCount() {
        return first == null ? 0 : first.count;
    }

    public long count(BiPredicate<PayoutState, GapStatus> filter) {
        long count = 0;
        for (Group group = first; group != null; group = group.next) {
            count += filter.test(group.state, group.gapStatus) ? group.count : 0;
        }
        return count;
    }

    /** Returns the groups that are not empty, in an order that is the same on every node. */
    private List<Group> listGroups() {
        Group filled = null;
        int filledCount = 0;
        for (Group group = first; group != null; group = group.next) {
            if (group.count > 0) {
                filled = group;
                filledCount++;
            }
        }
        if (filledCount <= 1) {
            return filled == null ? List.of() : List.of(filled);
        }
        List<Group> groups = new ArrayList<>(2);
        for (Group group = first; group != null; group = group.next) {
            if (group.count > 0) {
                groups.add(group);
            }
        }
        groups.sort(ORDER);
        return groups;
    }

    /** Writes {@link #toTotals} as the repeated field {@code fieldNumber}, without building the messages. */
    public void writeTotals(int fieldNumber, RowWriter writer) {
        List<Group> groups = listGroups();
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            int start = writer.beginMessage(fieldNumber);
            writer.writeString(Total.CURRENCY_FIELD_NUMBER, group.currency);
            writer.writeVarint(Total.STATE_FIELD_NUMBER, group.state.getNumber());
            writer.writeVarint(Total.GAP_STATUS_FIELD_NUMBER, group.gapStatus.getNumber());
            writer.writeVarint(Total.COUNT_FIELD_NUMBER, group.count);
            writer.writeVarint(Total.AMOUNT_LOW_FIELD_NUMBER, group.amountLow);
            writer.writeVarint(Total.AMOUNT_HIGH_FIELD_NUMBER, group.amountHigh);
            writer.endMessage(start);
        }
    }

    /** Adds the group of one length-delimited {@link Total}, without building the message. */
    void readTotal(CodedInputStream input) throws IOException {
        Group group = new Group("", PayoutState.PAYOUT_STATE_UNSPECIFIED, GapStatus.GAP_STATUS_UNSPECIFIED, first);
        first = group;
        int outerLimit = input.pushLimit(input.readUInt32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Total.CURRENCY_FIELD_NUMBER -> group.currency = CurrencyCodes.readCode(input);
                case Total.STATE_FIELD_NUMBER -> group.state = PayoutState.forNumber(input.readEnum());
                case Total.GAP_STATUS_FIELD_NUMBER -> group.gapStatus = GapStatus.forNumber(input.readEnum());
                case Total.COUNT_FIELD_NUMBER -> group.count = input.readUInt64();
                case Total.AMOUNT_LOW_FIELD_NUMBER -> group.amountLow = input.readUInt64();
                case Total.AMOUNT_HIGH_FIELD_NUMBER -> group.amountHigh = input.readUInt64();
                default -> throw new IOException("Unknown tag=" + tag);
            }
        }
        input.popLimit(outerLimit);
    }

    public List<Total> toTotals() {
        List<Total> totals = new ArrayList<>(2);
        for (Group group : listGroups()) {
            totals.add(Total.newBuilder()
                    .setCurrency(group.currency)
                    .setState(group.state)
                    .setGapStatus(group.gapStatus)
                    .setCount(group.count)
                    .setAmountLow(group.amountLow)
                    .setAmountHigh(group.amountHigh)
                    .build());
        }
        return totals;
    }
}
