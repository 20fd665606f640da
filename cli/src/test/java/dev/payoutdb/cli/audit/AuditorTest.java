package dev.payoutdb.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.model.PayoutState;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class AuditorTest {
    private final FakeSources sources = new FakeSources();

    @Test
    void findsEachPlantedDifference() throws Exception {
        for (int index = 0; index < 1_000; index++) {
            sources.payouts.add(createPayout("matching-" + index, 100, PayoutState.PAID));
            sources.receipts.add(createReceipt("matching-" + index, 100, PayoutState.PAID));
        }
        sources.receipts.addAll(List.of(
                createReceipt("matching-7", 100, PayoutState.PAID),
                createReceipt("foreign", 1_000, PayoutState.PAID),
                createReceipt("amount", 101, PayoutState.PAID),
                createReceipt("cancelled", 20, PayoutState.PAID),
                createReceipt("stuck", 30, PayoutState.PAID),
                createReceipt("declined", 9, PayoutState.DECLINED)));
        sources.payouts.addAll(List.of(
                createPayout("missing", 500, PayoutState.PAID),
                createPayout("amount", 100, PayoutState.PAID),
                createPayout("cancelled", 20, PayoutState.CANCELLED),
                createPayout("stuck", 30, PayoutState.PENDING),
                createPayout("declined", 9, PayoutState.DECLINED),
                createPayout("unsent", 40, PayoutState.UNCERTAIN)));
        AuditReport report = runAudit(Duration.ZERO);
        assertThat(report.findings())
                .map(finding -> finding.kind() + " " + finding.idempotencyKey())
                .containsExactly(
                        "duplicate matching-7",
                        "receipt_without_payout foreign",
                        "paid_without_receipt missing",
                        "differing_amount amount",
                        "differing_record cancelled",
                        "unrecorded_receipt stuck");
        assertThat(report.currencies().getFirst().differenceMinor()).isEqualTo(100 + 1_000 - 500 + 1 + 20 + 30);
        assertThat(report.balanced()).isFalse();
    }

    @Test
    void findsASecondArrivalOutsideTheScannedTimeRange() throws Exception {
        sources.scansWholeLog = false;
        for (String key : List.of("once", "twice")) {
            sources.payouts.add(createPayout(key, 5, PayoutState.PAID));
            sources.receipts.add(createReceipt(key, 5, PayoutState.PAID));
        }
        sources.laterRecords.addAll(sources.receipts);
        sources.laterRecords.add(new AuditRecord(
                true, "twice", "w1", 5, "USD", PayoutState.PAID, "later", false, "", false, "", false, false, 0, ""));
        assertThat(runAudit(Duration.ZERO).findings())
                .map(finding -> finding.kind() + " " + finding.idempotencyKey())
                .containsExactly("duplicate twice");
    }

    @Test
    void balancesPayoutsThatChangeDuringScan() throws Exception {
        sources.payouts.addAll(List.of(
                createPayout("in-flight", 1, PayoutState.PENDING), createPayout("invisible", 2, PayoutState.PAID)));
        sources.receipts.addAll(
                List.of(createReceipt("in-flight", 1, PayoutState.PAID), createReceipt("late", 4, PayoutState.PAID)));
        sources.laterRecords.addAll(List.of(
                createPayout("in-flight", 1, PayoutState.PAID),
                createPayout("late", 4, PayoutState.PAID),
                createReceipt("invisible", 2, PayoutState.PAID)));
        AuditReport report = runAudit(Duration.ofMinutes(1));
        assertThat(report.balanced()).isTrue();
        assertThat(report.currencies().getFirst().databasePaidMinor()).isEqualTo(7);
    }

    @Test
    void readsTheReturnOfAPayoutThatChangesInTheLastRound() throws Exception {
        AuditRecord receipt = createReceipt("returned", 5, PayoutState.PAID);
        sources.payouts.add(createPayout("returned", 5, PayoutState.PENDING));
        sources.receipts.add(receipt);
        sources.laterRecords.addAll(List.of(
                new AuditRecord(
                        false,
                        "returned",
                        "w1",
                        5,
                        "USD",
                        PayoutState.DECLINED,
                        receipt.receiptId(),
                        false,
                        "",
                        true,
                        "",
                        false,
                        false,
                        0,
                        ""),
                new AuditRecord(
                        true,
                        "returned",
                        "w1",
                        5,
                        "USD",
                        PayoutState.DECLINED,
                        "return",
                        false,
                        "",
                        true,
                        "",
                        false,
                        false,
                        0,
                        "receipt-returned")));
        assertThat(runAudit(Duration.ZERO).findings()).isEmpty();
    }

    @Test
    void waitsForUncertainPayoutThatSlowBankThenPays() throws Exception {
        sources.payouts.add(new AuditRecord(
                false, "slow", "w1", 5, "USD", PayoutState.UNCERTAIN, "", false, "", false, "", true, false, 0, ""));
        sources.laterRecords.addAll(
                List.of(createPayout("slow", 5, PayoutState.PAID), createReceipt("slow", 5, PayoutState.PAID)));
        assertThat(runAudit(Duration.ofMinutes(1)).findings()).isEmpty();
    }

    @Test
    void findsKeylessReturnOfReceiptThatOnlyALookupShows() throws Exception {
        sources.payouts.add(createPayout("imported", 5, PayoutState.PAID));
        sources.laterRecords.add(createReceipt("imported", 5, PayoutState.PAID));
        sources.keylessReturn = new AuditRecord(
                true,
                "",
                "",
                0,
                "",
                PayoutState.DECLINED,
                "return",
                false,
                "",
                true,
                "",
                false,
                false,
                0,
                "receipt-imported");
        assertThat(runAudit(Duration.ZERO).findings())
                .map(finding -> finding.kind() + " " + finding.idempotencyKey())
                .containsExactly("unrecorded_receipt imported");
    }

    @Test
    void sumsBeyond64Bits() throws Exception {
        long amountMinor = (1L << 53) - 1;
        IntStream.range(0, 3_000)
                .forEach(index -> sources.payouts.add(createPayout("key-" + index, amountMinor, PayoutState.PENDING)));
        assertThat(runAudit(Duration.ZERO).currencies().getFirst().pendingMinor())
                .isEqualTo(BigInteger.valueOf(amountMinor).multiply(BigInteger.valueOf(3_000)));
    }

    @Test
    void reportsPayoutsThatNothingWillPay() throws Exception {
        sources.payouts.addAll(List.of(
                new AuditRecord(
                        false,
                        "uncertain",
                        "w1",
                        5,
                        "USD",
                        PayoutState.UNCERTAIN,
                        "",
                        false,
                        "",
                        false,
                        "",
                        true,
                        false,
                        0,
                        ""),
                createPayout("queued", 5, PayoutState.PENDING)));
        AuditReport report = runAudit(Duration.ZERO);
        assertThat(report.balanced()).isFalse();
        assertThat(report.findings())
                .map(finding -> finding.kind() + " " + finding.idempotencyKey())
                .containsExactly("unpaid uncertain");
    }

    @Test
    void namesBothPaymentsOfReplacedPayout() throws Exception {
        sources.payouts.addAll(List.of(
                createReplacedPayout("late", PayoutState.PAID, "second"),
                createReplacedPayout("second", PayoutState.CANCELLED, "third"),
                createPayout("third", 5, PayoutState.PAID),
                createReplacedPayout("in-time", PayoutState.PAID, "stopped"),
                createPayout("stopped", 5, PayoutState.CANCELLED)));
        Stream.of("late", "third", "in-time")
                .forEach(key -> sources.receipts.add(createReceipt(key, 5, PayoutState.PAID)));
        assertThat(runAudit(Duration.ZERO).findings())
                .containsExactly(new Finding(
                        Finding.Kind.PAID_AND_REPLACED,
                        "late",
                        "receipt receipt-late paid 0.05 USD to w1, and its replacement third is paid"));
    }

    @Test
    void balancesReturnedAndReplacedPayout() throws Exception {
        sources.payouts.addAll(
                List.of(createPayout("first", 5, PayoutState.PAID), createPayout("second", 5, PayoutState.PAID)));
        sources.receipts.addAll(List.of(
                createReceipt("first", 5, PayoutState.PAID),
                createReceipt("second", 5, PayoutState.PAID),
                new AuditRecord(
                        true,
                        "first",
                        "w1",
                        5,
                        "USD",
                        PayoutState.DECLINED,
                        "return",
                        false,
                        "",
                        true,
                        "",
                        false,
                        false,
                        0,
                        "receipt-first")));
        assertThat(runAudit(Duration.ZERO).findings())
                .map(Finding::kind)
                .containsExactly(Finding.Kind.UNRECORDED_RECEIPT);

        sources.laterRecords.add(new AuditRecord(
                false,
                "first",
                "w1",
                5,
                "USD",
                PayoutState.DECLINED,
                "",
                false,
                "",
                true,
                "second",
                false,
                false,
                0,
                ""));
        AuditReport report = runAudit(Duration.ZERO);
        assertThat(report.balanced()).isTrue();
        assertThat(report.currencies().getFirst().returnedMinor()).isEqualTo(5);
    }

    @Test
    void findsReplacedPayoutOfWhichOnlyAPartWasReturned() throws Exception {
        sources.payouts.addAll(List.of(
                createReplacedPayout("first", PayoutState.PAID, "second"),
                createPayout("second", 5, PayoutState.PAID)));
        sources.receipts.addAll(List.of(
                createReceipt("first", 5, PayoutState.PAID),
                createReceipt("second", 5, PayoutState.PAID),
                new AuditRecord(
                        true,
                        "first",
                        "w1",
                        1,
                        "USD",
                        PayoutState.DECLINED,
                        "return",
                        false,
                        "",
                        true,
                        "",
                        false,
                        false,
                        0,
                        "receipt-first")));
        assertThat(runAudit(Duration.ZERO).findings())
                .map(Finding::kind)
                .containsExactly(Finding.Kind.DIFFERING_AMOUNT, Finding.Kind.PAID_AND_REPLACED);
    }

    private static AuditRecord createReplacedPayout(String key, PayoutState state, String replacedBy) {
        return new AuditRecord(
                false, key, "w1", 5, "USD", state, "", false, "", false, replacedBy, false, false, 0, "");
    }

    private AuditReport runAudit(Duration settleTimeout) throws Exception {
        sources.hasScannedReceipts = false;
        try (SpillPartitions<AuditRecord> partitions = new SpillPartitions<>(0, AuditRecord.CODEC);
                Progress progress = new Terminal(new CommandLine(new AuditCommand())).startProgress("Auditing", 0)) {
            Auditor auditor = new Auditor(sources, settleTimeout, partitions);
            auditor.scanSources(progress);
            return auditor.compareRecords(_ -> {}, progress);
        }
    }

    private static AuditRecord createPayout(String key, long amountMinor, PayoutState state) {
        return new AuditRecord(
                false, key, "w1", amountMinor, "USD", state, "", false, "", false, "", false, false, 0, "");
    }

    private static AuditRecord createReceipt(String key, long amountMinor, PayoutState result) {
        return new AuditRecord(
                true,
                key,
                "w1",
                amountMinor,
                "USD",
                result,
                "receipt-" + key,
                false,
                "",
                false,
                "",
                false,
                false,
                0,
                "");
    }

    private static final class FakeSources implements AuditSources {
        final List<AuditRecord> payouts = new ArrayList<>();
        final List<AuditRecord> receipts = new ArrayList<>();
        /** The records that only a lookup shows. */
        final List<AuditRecord> laterRecords = new ArrayList<>();

        boolean scansWholeLog = true;
        boolean hasScannedReceipts;
        AuditRecord keylessReturn;

        @Override
        public List<AuditRecord> findKeylessReturns(AuditRecord receipt, boolean isExpected) {
            return Stream.ofNullable(keylessReturn).toList();
        }

        @Override
        public boolean scansWholeLog() {
            return scansWholeLog;
        }

        @Override
        public void scanPayouts(Consumer<List<AuditRecord>> pageConsumer) {
            pageConsumer.accept(payouts);
        }

        @Override
        public void scanReceipts(int providerIndex, Consumer<List<AuditRecord>> pageConsumer) {
            pageConsumer.accept(hasScannedReceipts ? List.of() : receipts);
            hasScannedReceipts = true;
        }

        @Override
        public List<AuditRecord> lookUpPayouts(List<String> keys) {
            return Stream.concat(payouts.stream(), laterRecords.stream())
                    .filter(record -> !record.isReceipt() && keys.contains(record.key()))
                    .toList();
        }

        @Override
        public List<AuditRecord> lookUpReceipts(List<String> keys) {
            return laterRecords.stream()
                    .filter(record -> record.isReceipt() && keys.contains(record.key()))
                    .toList();
        }
    }
}
