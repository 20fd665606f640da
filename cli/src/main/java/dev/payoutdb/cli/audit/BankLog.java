package dev.payoutdb.cli.audit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.payoutdb.cli.bank.BankReader;
import dev.payoutdb.cli.bank.BankReader.Position;
import dev.payoutdb.core.proto.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The entries of one bank. */
final class BankLog {
    private final BankReader reader;

    /** The last page of the last {@link #scanFurtherEntries}, and its entries, which the next scan reads again. */
    private Optional<Position> resumePosition = Optional.empty();

    private final Multiset<BankEntry> repeatedEntries = HashMultiset.create();

    /** What tells a bank from the others. */
    record Identity(Optional<String> bankAccountId, List<BankEntry> firstEntries) {
        /** Without an account, two banks may number their receipts alike, so only a difference between the logs tells them apart. */
        boolean mayBeSameBank(Identity other) {
            if (bankAccountId.isPresent() && other.bankAccountId.isPresent()) {
                return bankAccountId.equals(other.bankAccountId);
            }
            int commonCount = Math.min(firstEntries.size(), other.firstEntries.size());
            return commonCount > 0
                    && firstEntries.subList(0, commonCount).equals(other.firstEntries.subList(0, commonCount));
        }
    }

    BankLog(BankReader reader) {
        this.reader = reader;
    }

    Identity readIdentity() {
        BankReader.Page page = reader.readLogPage(Position.START);
        return new Identity(page.bankAccountId(), convertReceipts(page.receipts()));
    }

    boolean hasBeenScanned() {
        return resumePosition.isPresent();
    }

    /**
     * Hands {@code pageConsumer} the entries that no earlier call has, until it returns false or the log ends. The first call begins
     * at {@code start}. One thread calls it at a time.
     */
    void scanFurtherEntries(Position start, Predicate<List<BankEntry>> pageConsumer) {
        Multiset<BankEntry> knownEntries = HashMultiset.create(repeatedEntries);
        scanPages(resumePosition.orElse(start), (position, entries, isLast) -> {
            List<BankEntry> newEntries = new ArrayList<>(entries);
            if (!knownEntries.isEmpty()) {
                newEntries.removeIf(knownEntries::remove);
            }
            boolean continues = pageConsumer.test(newEntries) && !isLast;
            if (!continues) {
                resumePosition = Optional.of(position);
                repeatedEntries.clear();
                repeatedEntries.addAll(entries);
            }
            return continues;
        });
    }

    void scanAllEntries(Consumer<BankEntry> consumer) {
        scanPages(Position.START, (_, entries, _) -> {
            entries.forEach(consumer);
            return true;
        });
    }

    List<BankEntry> lookUpEntries(List<String> keys) {
        return convertReceipts(reader.lookUpReceipts(keys));
    }

    @FunctionalInterface
    private interface PageVisitor {
        /** Returns whether the scan goes on. */
        boolean visitPage(Position position, List<BankEntry> entries, boolean isLast);
    }

    /** The log has one cursor, so it sets the audit's time. Each page is therefore read while the one before it is processed. */
    private void scanPages(Position start, PageVisitor visitor) {
        Position position = start;
        BankReader.Page page = reader.readLogPage(start);
        while (true) {
            Optional<CompletableFuture<BankReader.Page>> nextPage = page.next()
                    .map(next ->
                            CompletableFuture.supplyAsync(() -> reader.readLogPage(next), Thread::startVirtualThread));
            if (!visitor.visitPage(position, convertReceipts(page.receipts()), nextPage.isEmpty())
                    || nextPage.isEmpty()) {
                return;
            }
            position = page.next().orElseThrow();
            try {
                page = nextPage.orElseThrow().join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
    }

    private static List<BankEntry> convertReceipts(List<Receipt> receipts) {
        // A notification of change moves no money.
        return receipts.stream()
                .filter(receipt -> !receipt.hasChangeNotice())
                .map(BankEntry::fromReceipt)
                .toList();
    }
}
