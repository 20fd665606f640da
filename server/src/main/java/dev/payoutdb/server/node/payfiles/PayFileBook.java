package dev.payoutdb.server.node.payfiles;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFindings;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.StoredEmployer;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageClaimList;
import dev.payoutdb.server.node.state.payrun.HomeTable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/** One employer's rows of the home table. docs/formats.md lists them. */
final class PayFileBook {
    private static final int CACHED_ROW_COUNT = 4_096;
    private static final int TERM_HASH_BYTES = 16;

    private final HomeRows rows;
    private final String employerName;
    private final ByteString prefix;
    private final ByteString employerKey;

    private final SequencedMap<FileKey, StoredPayFile> cachedFiles;
    private final SequencedMap<String, StoredRunFiles> cachedRuns;

    /** Identifies a file among those of all employers. */
    record FileKey(String employer, long number) {}

    /** Each claim names a file, whose row, and perhaps that of its run, every comparison with that claim needs. */
    static final class Cache {
        private final SequencedMap<FileKey, StoredPayFile> files = new LinkedHashMap<>();
        private final SequencedMap<String, StoredRunFiles> runs = new LinkedHashMap<>();
    }

    PayFileBook(HomeRows rows, Cache cache, String employer) {
        cachedFiles = cache.files;
        cachedRuns = cache.runs;
        this.rows = rows;
        employerName = employer;
        prefix = ByteString.copyFromUtf8(employer + '\0');
        employerKey = createKey('e', ByteString.EMPTY);
    }

    String getEmployerName() {
        return employerName;
    }

    FileKey getFileKey(long number) {
        return new FileKey(employerName, number);
    }

    HomeRows getRows() {
        return rows;
    }

    private ByteString createKey(char table, ByteString id) {
        ByteBuffer key = ByteBuffer.allocate(prefix.size() + 1 + id.size());
        prefix.copyTo(key);
        id.copyTo(key.put((byte) table));
        return UnsafeByteOperations.unsafeWrap(key.array());
    }

    private ByteString createClaimsKey(byte keyPrefix, char table, ByteString id) {
        byte[] key = new byte[prefix.size() + 2 + id.size()];
        key[0] = keyPrefix;
        prefix.copyTo(key, 1);
        key[prefix.size() + 1] = (byte) table;
        id.copyTo(key, prefix.size() + 2);
        return UnsafeByteOperations.unsafeWrap(key);
    }

    private ByteString createKey(char table, long fileNumber, int index) {
        return createKey(
                table,
                ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                        .putLong(fileNumber)
                        .putInt(index)
                        .array()));
    }

    StoredEmployer getEmployer() {
        return Protos.parse(StoredEmployer.parser(), rows.getRow(employerKey));
    }

    void updateEmployer(Consumer<StoredEmployer.Builder> change) {
        StoredEmployer.Builder employer = getEmployer().toBuilder();
        change.accept(employer);
        rows.putRow(employerKey, employer.build().toByteString());
    }

    /** Returns the default instance for an unknown run, and for the empty ID. */
    StoredRunFiles getRun(String payRunId) {
        StoredRunFiles run = payRunId.isEmpty() ? StoredRunFiles.getDefaultInstance() : cachedRuns.get(payRunId);
        return run != null
                ? run
                : cacheRow(
                        cachedRuns,
                        payRunId,
                        Protos.parse(
                                StoredRunFiles.parser(),
                                rows.getRow(createKey('r', ByteString.copyFromUtf8(payRunId)))));
    }

    /** As {@link #getRun}, without the changes that are not committed yet. */
    StoredRunFiles getAppliedRun(String payRunId) {
        return Protos.parse(
                StoredRunFiles.parser(), rows.getAppliedRow(createKey('r', ByteString.copyFromUtf8(payRunId))));
    }

    /** Has no effect for the empty ID. */
    void updateRun(String payRunId, Consumer<StoredRunFiles.Builder> change) {
        StoredRunFiles before = getRun(payRunId);
        StoredRunFiles.Builder run = before.toBuilder();
        change.accept(run);
        if (!payRunId.isEmpty() && !run.build().equals(before)) {
            PayTimeIndex.moveRun(rows, payRunId, before.getPayTimeMs(), run.getPayTimeMs());
            rows.putRow(
                    createKey('r', ByteString.copyFromUtf8(payRunId)),
                    cacheRow(cachedRuns, payRunId, run.build()).toByteString());
        }
    }

    /** Returns whether the run is cancelled, and a corrected file may still follow. Cancelling a correction reopens what it closed. */
    boolean isOpenCancelled(String payRunId) {
        return isOpenCancelled(payRunId, new HashSet<>());
    }

    private boolean isOpenCancelled(String payRunId, Set<String> visitedIds) {
        StoredRunFiles run = getRun(payRunId);
        return run.hasCancelledBy()
                && (!visitedIds.add(payRunId)
                        || run.getClosuresList().stream()
                                .allMatch(corrector -> isOpenCancelled(corrector, visitedIds)));
    }

    StoredPayFile createFile(PayFileDeclaration declaration, Origin origin, long nonce, long nowMs) {
        long number = getEmployer().getFileCount() + 1;
        updateEmployer(employer -> employer.setFileCount(number));
        FileExpiry.enqueueFile(rows, getFileKey(number));
        return putFile(StoredPayFile.newBuilder()
                .setId(PayFileId.newBuilder()
                        .setNumber(number)
                        .setNonce(nonce)
                        .setEmployer(employerName.equals(Employers.DEFAULT) ? "" : employerName))
                .setDeclaration(declaration)
                .setOrigin(origin)
                .setCreatedAtMs(nowMs));
    }

    /** Returns the default instance for a file that was deleted. */
    StoredPayFile getFile(long number) {
        StoredPayFile file = cachedFiles.get(getFileKey(number));
        return file != null
                ? file
                : cacheRow(
                        cachedFiles,
                        getFileKey(number),
                        Protos.parse(StoredPayFile.parser(), rows.getRow(createKey('f', number, 0))));
    }

    StoredPayFile getFile(WageClaim claim) {
        return getFile(claim.getFileNumber());
    }

    String getPayRunId(WageClaim claim) {
        return getFile(claim).getDeclaration().getPayRunId();
    }

    /** Returns the period of the claim's file. Else that of its run, which a later file may have stated, or of the wage that it replaces. */
    Optional<PayPeriod> findPeriod(WageClaim claim) {
        PayFileDeclaration declaration = getFile(claim).getDeclaration();
        if (declaration.hasPeriod()) {
            return Optional.of(declaration.getPeriod());
        }
        StoredRunFiles run = getRun(declaration.getPayRunId());
        return run.hasPeriod() ? Optional.of(run.getPeriod()) : findWagePeriod(claim);
    }

    /** Returns the period of the wage that {@code claim} replaces: that of its run, or of its file if it has no run. */
    Optional<PayPeriod> findWagePeriod(WageClaim claim) {
        if (!claim.getOriginalPayRunId().isEmpty() || claim.getWageFileNumber() == 0) {
            return Optional.of(getRun(claim.getOriginalPayRunId()))
                    .filter(StoredRunFiles::hasPeriod)
                    .map(StoredRunFiles::getPeriod);
        }
        return Optional.of(getFile(claim.getWageFileNumber()).getDeclaration())
                .filter(declaration -> declaration.getPayRunId().isEmpty() && declaration.hasPeriod())
                .map(PayFileDeclaration::getPeriod);
    }

    /** Returns the hold of an admitted claim, which has the ID 0 if there is none. */
    PayoutHold getHold(WageClaim claim) {
        return claim.hasHold() ? claim.getHold() : getFile(claim).getHold();
    }

    boolean isAdmitted(WageClaim claim) {
        StoredPayFile file = getFile(claim);
        return file.getState() == State.ADMITTED && file.getAttempt() == claim.getAttempt();
    }

    @CanIgnoreReturnValue
    StoredPayFile putFile(StoredPayFile.Builder changed) {
        StoredPayFile file = changed.build();
        rows.putRow(createKey('f', file.getId().getNumber(), 0), file.toByteString());
        return cacheRow(cachedFiles, getFileKey(file.getId().getNumber()), file);
    }

    void deleteFile(long number) {
        rows.putRow(createKey('f', number, 0), ByteString.EMPTY);
        cachedFiles.remove(getFileKey(number));
    }

    private static <K, V> V cacheRow(SequencedMap<K, V> cache, K key, V row) {
        cache.put(key, row);
        if (cache.size() > CACHED_ROW_COUNT) {
            cache.pollFirstEntry();
        }
        return row;
    }

    /** Returns a page without rows if none begins at {@code firstRowIndex}. */
    PayFilePage getPage(long fileNumber, int firstRowIndex) {
        return Protos.parse(PayFilePage.parser(), rows.getRow(createKey('p', fileNumber, firstRowIndex)));
    }

    void addPage(long fileNumber, int firstRowIndex, List<WageClaim> pageRows) {
        StoredPayFile file = getFile(fileNumber);
        PayFilePage.Builder page =
                PayFilePage.newBuilder().setFirstRowIndex(firstRowIndex).addAllRows(pageRows);
        if (file.hasLastPageIndex()) {
            page.setPreviousPageIndex(file.getLastPageIndex());
        }
        rows.putRow(createKey('p', fileNumber, firstRowIndex), page.build().toByteString());
        putFile(file.toBuilder().setLastPageIndex(firstRowIndex).setRowCount(file.getRowCount() + pageRows.size()));
    }

    /** Deletes {@code page}, which must be the one that was added last. */
    void deleteLastPage(long fileNumber, PayFilePage page) {
        rows.putRow(createKey('p', fileNumber, page.getFirstRowIndex()), ByteString.EMPTY);
        StoredPayFile.Builder file = getFile(fileNumber).toBuilder();
        putFile(
                page.hasPreviousPageIndex()
                        ? file.setLastPageIndex(page.getPreviousPageIndex())
                        : file.clearLastPageIndex());
    }

    /** Calls {@code visitor} with each page of the file in a task of its own, and then {@code onComplete}. */
    void visitPages(long fileNumber, Consumer<PayFilePage> visitor, Runnable onComplete) {
        StoredPayFile file = getFile(fileNumber);
        if (file.hasLastPageIndex()) {
            visitPage(file, file.getLastPageIndex(), visitor, onComplete);
        } else {
            rows.queueTask(1, onComplete);
        }
    }

    private void visitPage(StoredPayFile file, int pageIndex, Consumer<PayFilePage> visitor, Runnable onComplete) {
        rows.queueTask(Math.min(file.getRowCount(), WageClaims.PAGE_ROW_COUNT), () -> {
            PayFilePage page = getPage(file.getId().getNumber(), pageIndex);
            visitor.accept(page);
            if (page.hasPreviousPageIndex()) {
                visitPage(file, page.getPreviousPageIndex(), visitor, onComplete);
            } else {
                onComplete.run();
            }
        });
    }

    List<PayFileFinding> getFindings(long fileNumber, int pageNumber) {
        return Protos.parse(PayFileFindings.parser(), rows.getRow(createKey('n', fileNumber, pageNumber)))
                .getFindingsList();
    }

    /** An empty list deletes the page. */
    void putFindings(long fileNumber, int pageNumber, List<PayFileFinding> findings) {
        rows.putRow(
                createKey('n', fileNumber, pageNumber),
                PayFileFindings.newBuilder().addAllFindings(findings).build().toByteString());
    }

    /** Returns the key of the claims with this idempotency key. They never expire. */
    ByteString getManifestKey(String idempotencyKey) {
        return createClaimsKey(HomeTable.PERMANENT_KEY_PREFIX, 'k', ByteString.copyFromUtf8(idempotencyKey));
    }

    ByteString getDestinationKey(WageClaim row) {
        return createClaimsKey(HomeTable.EXPIRING_KEY_PREFIX, 'd', row.getDestinationHash());
    }

    /** Accounts that differ only in their spelling share a key. */
    ByteString getAccountKey(WageClaim row) {
        return createClaimsKey(
                HomeTable.EXPIRING_KEY_PREFIX, 'a', ByteString.copyFromUtf8(WageClaims.normalizeAccountId(row)));
    }

    /** Returns the key of the claims that share {@code parts}. The first names the index, and none has a control character. */
    ByteString getTermKey(String... parts) {
        byte[] hash = Hashing.sha256()
                .hashString(String.join("\0", parts), StandardCharsets.UTF_8)
                .asBytes();
        return createClaimsKey(HomeTable.EXPIRING_KEY_PREFIX, 't', ByteString.copyFrom(hash, 0, TERM_HASH_BYTES));
    }

    WageClaimList getClaims(ByteString key) {
        ByteString row = rows.getRow(key);
        return row.isEmpty() ? WageClaimList.getDefaultInstance() : Protos.parse(WageClaimList.parser(), row);
    }

    void putClaims(ByteString key, WageClaimList.Builder claims) {
        rows.putRow(key, claims.build().toByteString());
    }
}
