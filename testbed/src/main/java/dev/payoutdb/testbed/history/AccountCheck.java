package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Account;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** P1: an account lists each of its stored payouts once, and its totals are the sum of that list. */
final class AccountCheck {
    private static final int SAMPLED_PAYOUTS = 1000;

    private final CheckContext context;

    AccountCheck(CheckContext context) {
        this.context = context;
    }

    /** Samples accounts at even intervals of each history, and returns the keys that the lookups found for each. */
    Map<Integer, Set<String>> sampleAccounts() {
        BitSet sampled = new BitSet();
        for (StoredPayouts store : context.getStores()) {
            int stride = Math.max(
                    1, store.getSize() / SAMPLED_PAYOUTS * context.getStores().size());
            for (int index = 0; index < store.getSize(); index += stride) {
                sampled.set(store.getHistory().getAccount(index));
            }
        }
        Map<Integer, Set<String>> keysByAccount = new HashMap<>();
        for (StoredPayouts store : context.getStores()) {
            for (int index = 0; index < store.getSize(); index++) {
                int account = store.getHistory().getAccount(index);
                if (sampled.get(account)) {
                    Set<String> keys = keysByAccount.computeIfAbsent(account, _ -> new HashSet<>());
                    if (store.isStored(index)) {
                        keys.add(store.getHistory().getKeySpace().formatKey(index));
                    }
                }
            }
        }
        return keysByAccount;
    }

    void checkAccount(int account, Set<String> expectedKeys, ClusterView view) {
        String accountId = KeySpace.formatAccountId(account);
        Optional<Account> summary = view.getAccount(accountId);
        List<Payout> payouts = view.listAccountPayouts(accountId);
        context.addCount(Tally.CHECKED_ACCOUNTS, 1);
        Set<String> missingKeys = new HashSet<>(expectedKeys);
        Totals totals = new Totals();
        long previousPosition = Long.MAX_VALUE;
        for (Payout payout : payouts) {
            boolean ownKey = context.verifyListedPayout(payout, accountId).isPresent();
            if (!payout.accountId().equals(accountId) || (ownKey && !missingKeys.remove(payout.idempotencyKey()))) {
                context.report(
                        Promise.P1,
                        "an account lists a payout twice, or one that is not its own",
                        accountId + ": " + payout);
            }
            if (payout.commit().position() > previousPosition) {
                context.report(Promise.API, "an account's payouts are not newest first", accountId + ": " + payout);
            }
            previousPosition = payout.commit().position();
            totals.add(payout, "");
        }
        if (!missingKeys.isEmpty()) {
            context.report(
                    Promise.P1,
                    "an account does not list its payout",
                    accountId + " lacks " + missingKeys.iterator().next());
        }
        boolean matches = summary.map(found -> found.payoutCount() == payouts.size()
                        && Totals.parse(found.totals()).equals(totals))
                .orElse(payouts.isEmpty());
        // The totals are live, so they are evidence only if they did not change while the list was read.
        if (!matches && view.getAccount(accountId).equals(summary)) {
            context.report(
                    Promise.P1,
                    "an account's totals differ from its payouts",
                    "%s: %s, payouts=%s".formatted(accountId, summary, totals));
        }
    }
}
