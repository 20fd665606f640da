package dev.payoutdb.cli.audit;

import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.client.model.PayoutState;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The result of an audit.
 *
 * @param findings the first findings of each kind
 * @param foreignPayments the accepted receipts and those of declared systems, which have no payout and are in no other number
 */
record AuditReport(
        boolean balanced,
        long payoutCount,
        long receiptCount,
        List<Balance> currencies,
        Map<String, Long> findingCounts,
        List<Finding> findings,
        List<ForeignTotal> foreignPayments) {
    record ForeignTotal(String currency, long count, BigInteger amountMinor) {}

    /** One currency. {@code differenceMinor} is what the provider paid, less its returns and less what the database calls paid. */
    record Balance(
            String currency,
            long databasePaidCount,
            BigInteger databasePaidMinor,
            long providerPaidCount,
            BigInteger providerPaidMinor,
            BigInteger differenceMinor,
            long pendingCount,
            BigInteger pendingMinor,
            long uncertainCount,
            BigInteger uncertainMinor,
            long returnedCount,
            BigInteger returnedMinor,
            long submittedCount,
            BigInteger submittedMinor) {}

    /** Sums the keys that have been compared. It is thread-safe. */
    static final class Builder {
        private static final int MAX_FINDINGS_PER_KIND = 20;

        private record Group(String currency, boolean isReceipt, PayoutState state) {}

        private final Consumer<Finding> findingListener;
        private final Map<Group, Sum> sums = new HashMap<>();
        private final Map<String, Sum> returnsByCurrency = new HashMap<>();
        private final Map<Finding.Kind, Long> findingCounts = new EnumMap<>(Finding.Kind.class);
        private final List<Finding> findings = new ArrayList<>();

        Builder(Consumer<Finding> findingListener) {
            this.findingListener = findingListener;
        }

        void addKeys(Collection<KeyRecords> keys) {
            Map<Group, Sum> addedSums = new HashMap<>();
            for (KeyRecords records : keys) {
                if (records.payout != null) {
                    addRecord(addedSums, records.payout, records.payout.state());
                }
                records.receipts.forEach(receipt -> addRecord(addedSums, receipt, records.getResultForSums(receipt)));
                records.returns.forEach(bankReturn -> addReturn(records.getAmountForSums(bankReturn)));
                records.listFindings().forEach(this::addFinding);
            }
            synchronized (this) {
                addedSums.forEach((group, sum) ->
                        sums.computeIfAbsent(group, _ -> new Sum()).add(sum.getCount(), sum.getAmountMinor()));
            }
        }

        private static void addRecord(Map<Group, Sum> sums, AuditRecord record, PayoutState state) {
            sums.computeIfAbsent(new Group(record.currency(), record.isReceipt(), state), _ -> new Sum())
                    .add(record.amountMinor());
        }

        private synchronized void addReturn(KeyRecords.ReturnedAmount amount) {
            returnsByCurrency.computeIfAbsent(amount.currency(), _ -> new Sum()).add(amount.amountMinor());
        }

        private synchronized void addFinding(Finding finding) {
            findingListener.accept(finding);
            if (findingCounts.merge(finding.kind(), 1L, Long::sum) <= MAX_FINDINGS_PER_KIND) {
                findings.add(finding);
            }
        }

        synchronized AuditReport build(List<ForeignTotal> foreignPayments) {
            List<Balance> balances = Stream.concat(
                            sums.keySet().stream().map(Group::currency), returnsByCurrency.keySet().stream())
                    .filter(currency -> !currency.isEmpty())
                    .distinct()
                    .sorted()
                    .map(this::createBalance)
                    .toList();
            Map<String, Long> counts = new LinkedHashMap<>();
            for (Finding.Kind kind : Finding.Kind.values()) {
                counts.put(kind.toString(), findingCounts.getOrDefault(kind, 0L));
            }
            return new AuditReport(
                    findings.isEmpty()
                            && balances.stream()
                                    .allMatch(
                                            balance -> balance.differenceMinor().signum() == 0),
                    countRecords(false),
                    countRecords(true),
                    balances,
                    counts,
                    findings.stream()
                            .sorted(Comparator.comparing(Finding::kind).thenComparing(Finding::idempotencyKey))
                            .toList(),
                    foreignPayments);
        }

        private long countRecords(boolean isReceipt) {
            return sums.entrySet().stream()
                    .filter(entry -> entry.getKey().isReceipt() == isReceipt)
                    .mapToLong(entry -> entry.getValue().getCount())
                    .sum();
        }

        private Balance createBalance(String currency) {
            Sum database = getSum(currency, false, PayoutState.PAID);
            Sum provider = getSum(currency, true, PayoutState.PAID);
            Sum pending = getSum(currency, false, PayoutState.PENDING);
            Sum uncertain = getSum(currency, false, PayoutState.UNCERTAIN);
            Sum submitted = getSum(currency, false, PayoutState.SUBMITTED);
            Sum returned = returnsByCurrency.getOrDefault(currency, new Sum());
            return new Balance(
                    currency,
                    database.getCount(),
                    database.getAmountMinor(),
                    provider.getCount(),
                    provider.getAmountMinor(),
                    provider.getAmountMinor()
                            .subtract(returned.getAmountMinor())
                            .subtract(database.getAmountMinor()),
                    pending.getCount(),
                    pending.getAmountMinor(),
                    uncertain.getCount(),
                    uncertain.getAmountMinor(),
                    returned.getCount(),
                    returned.getAmountMinor(),
                    submitted.getCount(),
                    submitted.getAmountMinor());
        }

        private Sum getSum(String currency, boolean isReceipt, PayoutState state) {
            return sums.getOrDefault(new Group(currency, isReceipt, state), new Sum());
        }
    }
}
