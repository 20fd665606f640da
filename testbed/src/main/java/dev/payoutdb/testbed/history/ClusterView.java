package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Account;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the checker reads from the public API, with a staleness budget of 0, and from the provider. Thread-safe. */
public interface ClusterView {
    List<Shard> listShards();

    List<Ledger> listLedgers();

    void forEachLedgerEntry(String ledgerId, Consumer<Payout> consumer);

    /** Returns a lazy stream of the payouts in {@code state}, which is {@code pending}, {@code submitted} or {@code uncertain}. */
    Stream<Payout> streamPayouts(String state);

    /** Returns one element for each of {@code keys}, in order. */
    List<Optional<Payout>> lookUpPayouts(List<String> keys);

    Optional<Account> getAccount(String accountId);

    List<Payout> listAccountPayouts(String accountId);

    /** Returns the keys whose receipts the cluster has reported as missing at the provider. */
    List<String> listMissingReceiptKeys();

    /** Reads the provider's whole log, in order. */
    void forEachReceipt(Consumer<Receipt> consumer);

    List<Receipt> lookUpReceipts(List<String> keys);

    /** Returns whether the provider's settings say that its receipts show only the end of an account number. */
    boolean masksAccountNumbers();
}
