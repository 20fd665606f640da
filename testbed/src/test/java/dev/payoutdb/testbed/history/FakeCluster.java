package dev.payoutdb.testbed.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.history.ApiModel.Account;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An in-memory cluster of one shard whose answers a test can change. Derived answers are correct by default. */
final class FakeCluster implements ClusterView {
    static final String LEDGER_ID = "s0-e2";

    final Map<String, Payout> payouts = new LinkedHashMap<>();
    final List<Payout> ledgerEntries = new ArrayList<>();
    final List<Receipt> receipts = new ArrayList<>();
    final List<String> missingReceiptKeys = new ArrayList<>();
    long replayPosition;
    long endPosition;
    long promotedMicros;
    long signedOffMicros;
    long contradictionCount;
    boolean masksAccountNumbers;
    UnaryOperator<List<Payout>> accountList = UnaryOperator.identity();
    UnaryOperator<List<Payout>> accountTotals = UnaryOperator.identity();
    UnaryOperator<List<Payout>> ledgerTotals = UnaryOperator.identity();

    static String formatTime(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }

    @Override
    public List<Shard> listShards() {
        return List.of();
    }

    @Override
    public List<Ledger> listLedgers() {
        List<Payout> counted = ledgerTotals.apply(ledgerEntries);
        return List.of(new Ledger(
                LEDGER_ID,
                0,
                1,
                2,
                replayPosition,
                endPosition,
                "automatic_failover",
                null,
                true,
                true,
                formatTime(promotedMicros),
                null,
                formatTime(signedOffMicros),
                counted.stream()
                        .collect(Collectors.groupingBy(entry -> entry.gap().status(), Collectors.counting())),
                createTotals(counted, true),
                null,
                contradictionCount,
                ApiModel.JSON.nullNode()));
    }

    @Override
    public void forEachLedgerEntry(String ledgerId, Consumer<Payout> consumer) {
        ledgerEntries.forEach(consumer);
    }

    @Override
    public Stream<Payout> streamPayouts(String state) {
        return payouts.values().stream().filter(payout -> payout.state().equals(state));
    }

    @Override
    public List<Optional<Payout>> lookUpPayouts(List<String> keys) {
        return keys.stream().map(key -> Optional.ofNullable(payouts.get(key))).toList();
    }

    @Override
    public Optional<Account> getAccount(String accountId) {
        List<Payout> counted = accountTotals.apply(findAccountPayouts(accountId));
        return counted.isEmpty()
                ? Optional.empty()
                : Optional.of(new Account(accountId, 0, counted.size(), createTotals(counted, false)));
    }

    @Override
    public List<Payout> listAccountPayouts(String accountId) {
        return accountList.apply(findAccountPayouts(accountId));
    }

    @Override
    public List<String> listMissingReceiptKeys() {
        return missingReceiptKeys;
    }

    @Override
    public void forEachReceipt(Consumer<Receipt> consumer) {
        receipts.forEach(consumer);
    }

    @Override
    public boolean masksAccountNumbers() {
        return masksAccountNumbers;
    }

    @Override
    public List<Receipt> lookUpReceipts(List<String> keys) {
        return receipts.stream()
                .filter(receipt -> keys.contains(receipt.idempotencyKey()))
                .toList();
    }

    private List<Payout> findAccountPayouts(String accountId) {
        return payouts.values().stream()
                .filter(payout -> payout.accountId().equals(accountId))
                .toList()
                .reversed();
    }

    private static JsonNode createTotals(List<Payout> counted, boolean withStatus) {
        return ApiModel.JSON.valueToTree(counted.stream()
                .map(payout -> Map.of(
                        "status",
                        withStatus ? payout.gap().status() : "",
                        "state",
                        payout.state(),
                        "currency",
                        payout.currency(),
                        "count",
                        1,
                        "amount_minor",
                        payout.amountMinor()))
                .toList());
    }
}
