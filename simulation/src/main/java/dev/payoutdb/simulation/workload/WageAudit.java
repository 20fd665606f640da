package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts what each worker nets at the bank, under any key. A wage is identified by its reference, which the cluster never compares. */
public final class WageAudit {
    private static final String REFERENCE_PREFIX = "wage ";

    private final SimulatedBank bank;
    private final SetMultimap<String, String> sentKeysByWage = LinkedHashMultimap.create();
    private final Set<String> resolvedKeys = new HashSet<>();

    public WageAudit(SimulatedCluster cluster) {
        bank = cluster.getBank();
        bank.addSendObserver((_, request) -> {
            if (isWage(request)) {
                sentKeysByWage.put(request.getReference(), request.getIdempotencyKey());
            }
        });
        cluster.getShards()
                .forEach(shard -> cluster.getMonitor().getHistory(shard).addCommitObserver(record -> {
                    if (record.content().getOperatorAction().hasResolve()) {
                        resolvedKeys.add(record.content()
                                .getOperatorAction()
                                .getResolve()
                                .getIdempotencyKey());
                    }
                }));
    }

    static boolean isWage(PayoutRequest request) {
        return request.getReference().startsWith(REFERENCE_PREFIX);
    }

    public static String createReference(String wageName) {
        return REFERENCE_PREFIX + wageName;
    }

    /** Returns the keys under which the bank has paid the wage, and has not got the money back. */
    public List<String> listNetPayments(String reference) {
        return sentKeysByWage.get(reference).stream()
                .filter(key -> {
                    Receipt receipt = bank.findReceipt(key);
                    return receipt != null && !receipt.getDeclined() && !bank.isReturned(key);
                })
                .toList();
    }

    /**
     * A payment does not count if an operator has stated that it will never be paid, or if only an unreadable receipt shows it
     * after a data loss.
     */
    public void verifyNoWagePaidTwice() {
        for (String reference : sentKeysByWage.keySet()) {
            List<String> keys = listNetPayments(reference).stream()
                    .filter(key -> !resolvedKeys.contains(key) && !bank.isReceiptInvalid(key))
                    .toList();
            verify(keys.size() <= 1, "wage-paid-twice", "%s was paid as %s", reference, keys);
        }
    }
}
