package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ControlTotal;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.node.payfiles.RowFindings.Collision;
import dev.payoutdb.server.node.state.payrun.ManifestTable;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What one attempt has learned from a file's rows so far, in constant memory. */
final class SealTally {
    private static final int CONFIRMATION_BYTES = 12;

    private final PayFileBook book;
    private final Hasher rowHasher = Hashing.sha256().newHasher();
    private final Hasher collisionHasher = Hashing.sha256().newHasher();
    private final Hasher changedRunHasher = Hashing.sha256().newHasher();
    private final Map<String, BigInteger> amountsByCurrency = new TreeMap<>();
    private int rowCount;
    private int knownRowCount;
    private int correctionCount;
    private int findingPageCount;
    private long collisionCount;
    private long changedRunCount;
    private boolean hasTooLateRow;

    // Distinct keys: those that the run has, those that it lacks, and those that its declared files lack.
    private long runKeyCount;
    private long newKeyCount;
    private long undeclaredKeyCount;
    private long undeclaredOriginalCount;
    private long undeclaredKeyHashSum;
    private boolean addsWage;

    SealTally(PayFileBook book) {
        this.book = book;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean hasUnknownRow() {
        return knownRowCount < rowCount;
    }

    /** Counts the rows of the next page, and stores their findings. */
    void addPage(long fileNumber, List<RowCheck> checks) {
        List<PayFileFinding> findings = new ArrayList<>();
        for (RowCheck check : checks) {
            addRow(check);
            for (Collision collision : check.getFindings().getCollisions()) {
                addCollision(collision);
                findings.add(collision.finding());
            }
        }
        if (!findings.isEmpty()) {
            book.putFindings(fileNumber, findingPageCount++, findings);
            StoredPayFile file = book.getFile(fileNumber);
            book.putFile(file.toBuilder()
                    .setStoredFindingPageCount(Math.max(file.getStoredFindingPageCount(), findingPageCount)));
        }
    }

    private void addRow(RowCheck check) {
        WageClaim row = check.getRow();
        rowCount++;
        rowHasher.putInt(row.getSerializedSize()).putBytes(Protos.serializeForHash(row));
        amountsByCurrency.merge(row.getCurrency(), BigInteger.valueOf(row.getAmountMinor()), BigInteger::add);
        knownRowCount += check.isKnown() ? 1 : 0;
        correctionCount += check.isCorrection() ? 1 : 0;
        if (check.isRepeatedKey()) {
            return;
        }
        runKeyCount += check.isInRun() ? 1 : 0;
        newKeyCount += check.isInRun() ? 0 : 1;
        addsWage |= !check.isInRun() && row.getReplaces().isEmpty();
        if (check.addsDeclaredKey()) {
            undeclaredKeyCount++;
            undeclaredOriginalCount += row.getReplaces().isEmpty() && !check.isCorrection() ? 1 : 0;
            undeclaredKeyHashSum += ManifestTable.hashKey(row.getIdempotencyKey());
        }
    }

    /** Hashes keys and not file numbers, so that another upload of the same file gets the same confirmation. */
    private void addCollision(Collision collision) {
        boolean isChangedRun = RowFindings.isChangedRun(collision);
        changedRunCount += isChangedRun ? 1 : 0;
        collisionCount += isChangedRun ? 0 : 1;
        hasTooLateRow |= collision.finding().getKind() == Kind.TOO_LATE;
        Hasher hasher = isChangedRun ? changedRunHasher : collisionHasher;
        hasher.putInt(collision.finding().getRowIndex())
                .putInt(collision.finding().getKindValue());
        collision.claims().stream()
                .map(WageClaim::getIdempotencyKey)
                .sorted()
                .forEach(key -> hasher.putInt(key.length()).putUnencodedChars(key));
    }

    /** Returns how the rows differ from {@code expected}. */
    Optional<String> findControlMismatch(ControlTotal expected) {
        if (expected.hasRowCount() && expected.getRowCount() != rowCount) {
            return Optional.of("The control total has row_count=%d, but the file has %d rows."
                    .formatted(expected.getRowCount(), rowCount));
        }
        Map<String, BigInteger> expectedAmounts =
                new TreeMap<>(Maps.transformValues(expected.getAmountsByCurrencyMap(), BigInteger::valueOf));
        expectedAmounts.values().removeIf(amount -> amount.signum() == 0);
        return expected.getAmountsByCurrencyCount() == 0 || expectedAmounts.equals(amountsByCurrency)
                ? Optional.empty()
                : Optional.of("The control total has amount_minor %s, but the file has %s."
                        .formatted(expectedAmounts, amountsByCurrency));
    }

    private boolean hasEveryKey(StoredRunFiles run) {
        return runKeyCount >= run.getKeyCount() && !run.getHasUnlistedKeys();
    }

    /** Records the counts and the confirmation in {@code file}. It may be called once. */
    void writeResult(StoredPayFile.Builder file, StoredRunFiles run) {
        // A run without a declared file may be the stored part of this one.
        boolean ignoresChangedRun = run.getDeclaredKeyCount() == 0
                && hasEveryKey(run)
                && !file.getDeclaration().getAddRows();
        PayFileDeclaration declared = file.getDeclaration();
        Hasher confirmation = Hashing.sha256()
                .newHasher()
                .putBytes(rowHasher.hash().asBytes())
                .putBytes(collisionHasher.hash().asBytes())
                .putBytes(
                        ignoresChangedRun
                                ? new byte[0]
                                : changedRunHasher.hash().asBytes())
                .putUnencodedChars(declared.getPayRunId() + '\0' + String.join("\0", declared.getCorrectsList()));
        file.setKnownRowCount(knownRowCount)
                .setCorrectionCount(correctionCount)
                .setFindingCount(collisionCount + (ignoresChangedRun ? 0 : changedRunCount))
                .setFindingPageCount(findingPageCount)
                .setIgnoresChangedRun(ignoresChangedRun)
                .setConfirmation(
                        hasTooLateRow || file.getFindingCount() == 0
                                ? ""
                                : HexFormat.of().formatHex(confirmation.hash().asBytes(), 0, CONFIRMATION_BYTES));
    }

    /** Adds the admitted {@code file} to its {@code run}. */
    void addToRun(StoredPayFile.Builder file, StoredRunFiles.Builder run) {
        PayFileDeclaration declared = file.getDeclaration();
        if (run.getPayTimeMs() == 0) {
            run.setPayTimeMs(file.getReleasedAtMs());
        }
        if (declared.hasControlTotal() && hasEveryKey(run.build())) {
            run.setIsControlled(true);
        } else if (!declared.hasControlTotal() && addsWage) {
            run.setIsControlled(false);
        }
        if (file.getOrigin() == Origin.DECLARED) {
            run.setDeclaredKeyCount(run.getDeclaredKeyCount() + undeclaredKeyCount)
                    .setDeclaredOriginalCount(run.getDeclaredOriginalCount() + undeclaredOriginalCount)
                    .setDeclaredKeyHashSum(run.getDeclaredKeyHashSum() + undeclaredKeyHashSum);
        }
        if (file.getOrigin() == Origin.DECLARED || declared.getAllowRepeatedWages()) {
            run.clearBlockingFile();
        }
        if (declared.hasPeriod() && !run.hasPeriod()) {
            run.setPeriod(declared.getPeriod());
        }
        declared.getCorrectsList().stream()
                .filter(corrected -> !run.getCorrectsList().contains(corrected))
                .forEach(run::addCorrects);
        if (newKeyCount > 0 || hasUnknownRow()) {
            file.setPreviousFileNumber(run.getLastFileNumber())
                    .setIsLinked(!declared.getPayRunId().isEmpty());
            run.setKeyCount(run.getKeyCount() + newKeyCount)
                    .setLastFileNumber(file.getId().getNumber());
        }
    }
}
