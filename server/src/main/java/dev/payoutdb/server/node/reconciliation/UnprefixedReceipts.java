package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EmployerReceipts;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.ReceiptMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Carries a receipt whose key lacks the employer's prefix to that employer's payout. The shard of such a receipt also has the claims of
 * its payment. A new receipt is compared with the claims, and a new claim with the receipts, each after it is applied, so the later of
 * the two finds the earlier. See journal/unprefixed-receipts.md.
 */
public final class UnprefixedReceipts {
    /** Searches this shard's applied payment claims. */
    public interface ClaimSearch {
        /** Returns the stored accounts whose wage {@code echo} may have paid: by its key and account, or by its key and content. */
        List<String> listAccounts(PayoutRequest echo, boolean includesOtherAccounts);
    }

    /** An entry of the bank's log, and what is known of its payment. The account is empty if it has no readable echo. */
    private record Entry(Receipt receipt, PayoutRequest echo) {
        static Entry fromReceipt(Receipt receipt) {
            return new Entry(receipt, Protos.parse(PayoutRequest.parser(), receipt.getBody()));
        }

        /** Release 0.7.0 stored no bank numbers. */
        static Entry fromFinding(UnexplainedReceipt finding) {
            Receipt receipt = finding.getReceipt();
            return !receipt.getBody().isEmpty()
                    ? fromReceipt(receipt)
                    : new Entry(
                            receipt,
                            PayoutRequest.newBuilder()
                                    .setIdempotencyKey(receipt.getIdempotencyKey())
                                    .setAccountId(finding.getAccountId())
                                    .setAmountMinor(finding.getAmountMinor())
                                    .setCurrency(finding.getCurrency())
                                    .setReplaces(
                                            finding.getKind() == UnexplainedReceipt.Kind.UNKNOWN_REPLACEMENT
                                                    ? finding.getIdempotencyKey()
                                                    : "")
                                    .build());
        }

        boolean isPayment() {
            return !echo.getAccountId().isEmpty()
                    && receipt.getReturnedReceiptId().isEmpty();
        }
    }

    private final ShardContext context;
    private final ShardState state;
    private final CommitLog commitLog;
    private final ReceiptNotices notices;
    private BooleanSupplier hasClaims = () -> false;
    private ClaimSearch claims = (_, _) -> List.of();

    UnprefixedReceipts(ShardContext context, CommitLog commitLog, ReceiptNotices notices) {
        this.context = context;
        state = context.getState();
        this.commitLog = commitLog;
        this.notices = notices;
    }

    /** {@code hasClaims} tells whether the log has any payment claim, even an unapplied one. */
    public void setPaymentClaims(BooleanSupplier hasClaims, ClaimSearch claims) {
        this.hasClaims = hasClaims;
        this.claims = claims;
    }

    /** Returns those of {@code receipts} that may concern an employer's payout, because no payout of default explains them. */
    List<Receipt> selectReceipts(List<Receipt> receipts) {
        return receipts.stream()
                .filter(receipt -> EmployerReceipts.lacksPrefix(receipt.getIdempotencyKey()))
                .filter(receipt -> {
                    StoredPayoutOrBuilder payout = state.findPayoutView(receipt.getIdempotencyKey());
                    return payout == null || ReceiptMatch.classify(payout, receipt) == ReceiptMatch.OTHER_CONTENT;
                })
                .toList();
    }

    /** Runs {@code onForwarded} once the employers' shards have committed {@code receipts}, whose findings are appended. */
    void forwardReceipts(List<Receipt> receipts, Runnable onForwarded) {
        List<Entry> entries = receipts.stream()
                .filter(receipt -> !receipt.hasChangeNotice())
                .map(Entry::fromReceipt)
                .toList();
        if (entries.isEmpty()
                || !(hasClaims.getAsBoolean() || entries.stream().anyMatch(UnprefixedReceipts::namesEmployer))) {
            onForwarded.run();
        } else {
            commitLog.awaitAllApplied(() -> {
                List<Receipt> unclaimed = entries.stream()
                        .filter(this::isUnclaimed)
                        .map(Entry::receipt)
                        .toList();
                deliverEntries(
                        entries.stream(),
                        this::listStoredAccounts,
                        () -> forwardUnclaimed(unclaimed, () -> notices.broadcastUnclaimed(unclaimed, onForwarded)));
            });
        }
    }

    /** Returns whether {@code entry} may be an arrival whose wage has another account, and so a claim on any shard. */
    private boolean isUnclaimed(Entry entry) {
        String key = entry.receipt().getIdempotencyKey();
        if (state.findPayoutView(key) != null || state.getUnexplainedReceipts().belongsToOtherSystem(key)) {
            return false;
        }
        if (entry.isPayment()) {
            return !namesEmployer(entry) && listStoredAccounts(entry).isEmpty();
        }
        // Every shard gets an unreadable entry. Only that of its key knows that no account has this key.
        return entry.receipt().getReturnedReceiptId().isEmpty()
                && context.getTopology().getShardMap().getClaimShard(key) == context.shard()
                && "".equals(state.findClaim(key));
    }

    /** Stops the payouts that this shard's claims connect with {@code receipts} by their keys. None of them matches its receipt. */
    void forwardUnclaimed(List<Receipt> receipts, Runnable onForwarded) {
        deliverEntries(
                receipts.stream().map(Entry::fromReceipt),
                entry -> claims.listAccounts(
                        entry.echo().toBuilder()
                                .setIdempotencyKey(entry.receipt().getIdempotencyKey())
                                .build(),
                        true),
                onForwarded);
    }

    /** As {@link #forwardReceipts}, for the stored receipts of {@code claimedKeys}, which are stored IDs whose claims are applied. */
    public void forwardFindings(List<String> claimedKeys, Runnable onForwarded) {
        if (state.getUnexplainedReceipts().getState().getRowCount() == 0) {
            onForwarded.run();
        } else {
            deliverEntries(
                    claimedKeys.stream().flatMap(key -> listFindings(Employers.toLocalId(key))),
                    this::listStoredAccounts,
                    onForwarded);
        }
    }

    private static boolean namesEmployer(Entry entry) {
        String accountId = entry.echo().getAccountId();
        return !accountId.isEmpty() && !EmployerReceipts.lacksPrefix(accountId);
    }

    private Stream<Entry> listFindings(String localKey) {
        return state.getUnexplainedReceipts().findByKey(localKey).stream()
                .filter(finding -> finding.getKind() != UnexplainedReceipt.Kind.NEVER_SENT
                        && !finding.getReceipt().getIdempotencyKey().isEmpty())
                .map(Entry::fromFinding);
    }

    private void deliverEntries(
            Stream<Entry> entries, Function<Entry, List<String>> listAccounts, Runnable onDelivered) {
        Map<Integer, List<Receipt>> receiptsByShard = new TreeMap<>();
        entries.forEach(entry -> {
            List<String> accountIds = listAccounts.apply(entry);
            for (String accountId : accountIds) {
                Receipt copy = addPrefix(entry, Employers.parseEmployer(accountId));
                // One payment has paid at most one of several wages. Without its mask it matches none, so an operator
                // decides.
                receiptsByShard
                        .computeIfAbsent(
                                context.getTopology().getShardMap().getAccountShard(accountId), _ -> new ArrayList<>())
                        .add(
                                accountIds.size() > 1
                                        ? copy.toBuilder().clearMaskedEcho().build()
                                        : copy);
            }
        });
        notices.deliverReceipts(receiptsByShard, onDelivered);
    }

    /** A finding without bank numbers gets a body too, so that it names its account and the key that it replaces. */
    private static Receipt addPrefix(Entry entry, String employer) {
        Receipt receipt = entry.receipt();
        return EmployerReceipts.addPrefix(
                receipt.getBody().isEmpty() && !entry.echo().getAccountId().isEmpty()
                        ? receipt.toBuilder()
                                .setBody(entry.echo().toByteString())
                                .build()
                        : receipt,
                employer);
    }

    /** A return or an unreadable entry concerns the same wages as the payments of its key, because its own echo may differ. */
    private List<String> listStoredAccounts(Entry entry) {
        List<Entry> payments = entry.isPayment()
                ? List.of()
                : listFindings(entry.receipt().getIdempotencyKey())
                        .filter(Entry::isPayment)
                        .toList();
        return (payments.isEmpty() ? Stream.of(entry) : payments.stream())
                .filter(payment -> !payment.echo().getAccountId().isEmpty())
                .flatMap(payment -> namesEmployer(payment)
                        ? Stream.of(payment.echo().getAccountId())
                        : claims.listAccounts(payment.echo(), false).stream())
                .distinct()
                .toList();
    }
}
