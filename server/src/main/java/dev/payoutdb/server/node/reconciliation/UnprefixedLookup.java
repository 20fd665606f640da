package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.payoutdb.core.payout.EmployerReceipts;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Looks a payout up under the key that the bank knows, which lacks the prefix if its receipt is one of the {@link UnprefixedReceipts}. */
final class UnprefixedLookup {
    private final ShardState state;
    private final ReceiptRead read;
    private final Set<String> unchangedKeys = new LinkedHashSet<>();
    private final ListMultimap<String, String> storedKeysByLocalKey = ArrayListMultimap.create();
    private final Set<String> bankKeys = new LinkedHashSet<>();

    UnprefixedLookup(ShardState state, ReceiptRead read) {
        this.state = state;
        this.read = read;
        if (state.getUnexplainedReceipts().getState().getRowCount() == 0) {
            return;
        }
        for (String key : read.getLookup().getIdempotencyKeysList()) {
            if (hasUnprefixedReceipt(key)) {
                storedKeysByLocalKey.put(Employers.toLocalId(key), key);
                bankKeys.add(Employers.toLocalId(key));
            } else {
                unchangedKeys.add(key);
                bankKeys.add(key);
            }
        }
    }

    private boolean hasUnprefixedReceipt(String key) {
        return !EmployerReceipts.lacksPrefix(key)
                && state.getUnexplainedReceipts().findByKey(key).stream()
                        .anyMatch(finding -> finding.getReceipt().getLacksEmployerPrefix()
                                && isOwnReceipt(key, finding.getReceipt().getReceiptId()));
    }

    private boolean isOwnReceipt(String key, String receiptId) {
        StoredPayoutOrBuilder payout = state.findPayoutView(key);
        return payout != null && !receiptId.isEmpty() && payout.getReceiptId().equals(receiptId);
    }

    ReceiptRead getBankRead() {
        return storedKeysByLocalKey.isEmpty()
                ? read
                : read.toBuilder()
                        .setIncludeBodies(true)
                        .setLookup(read.getLookup().toBuilder()
                                .clearIdempotencyKeys()
                                .addAllIdempotencyKeys(bankKeys))
                        .build();
    }

    /** Returns the answer to the original read. Another payment under a key without the prefix may be another employer's wage. */
    List<Receipt> convertAnswer(List<Receipt> entries) {
        if (storedKeysByLocalKey.isEmpty()) {
            return entries;
        }
        List<Receipt> converted = new ArrayList<>();
        for (Receipt entry : entries) {
            List<String> storedKeys = storedKeysByLocalKey.get(entry.getIdempotencyKey());
            if (storedKeys.isEmpty() || unchangedKeys.contains(entry.getIdempotencyKey())) {
                converted.add(entry);
            }
            storedKeys.stream()
                    .filter(key -> entry.getBody().isEmpty()
                            || isOwnReceipt(key, entry.getReceiptId())
                            || !entry.getReturnedReceiptId().isEmpty())
                    .forEach(key -> converted.add(EmployerReceipts.addPrefix(entry, Employers.parseEmployer(key))));
        }
        return converted;
    }
}
