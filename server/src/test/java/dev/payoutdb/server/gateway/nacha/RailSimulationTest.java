package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import dev.payoutdb.server.gateway.nacha.FakeBank.Arrival;
import dev.payoutdb.server.gateway.nacha.RailFixture.Gateway;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three gateways submit payouts, send files and import reports. At every operation on the archive or the bank, a gateway may crash or
 * pause while the others go on, and the operation may fail, lose its reply, or take effect much later.
 */
class RailSimulationTest {
    private static final int GATEWAY_COUNT = 3;
    private static final int STEP_COUNT = 60;

    /** Passes every handler of the rail, as the end of a process does. */
    private static final class CrashError extends Error {
        private static final long serialVersionUID = 1;
    }

    private final Gateway[] gateways = new Gateway[GATEWAY_COUNT];
    private final BitSet busyIndexes = new BitSet();
    private final List<FaultPoint.Operation<?>> delayedOperations = new ArrayList<>();
    private final Set<String> answeredKeys = new HashSet<>();
    private final Set<String> unwrittenKeys = new HashSet<>();
    private final Map<String, Set<String>> expectedResults = new HashMap<>();
    private RailFixture fixture;
    private SplittableRandom random;
    private double faultProbability;
    private int reportedCount;

    private final FaultPoint faults = new FaultPoint() {
        @Override
        public <T> T runOperation(Operation<T> operation) throws IOException {
            injectFault();
            if (random.nextDouble() < faultProbability) {
                delayedOperations.add(operation);
                throw new IOException("The request is delayed");
            }
            T result = operation.run();
            injectFault();
            return result;
        }
    };

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rail.seeds", 300));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sendsEachEntryOnceAndImportsEachResult(long seed, @TempDir Path directory) throws IOException {
        random = new SplittableRandom(seed);
        fixture = new RailFixture(seed, directory, Map.of("max_file_entries", "7"));
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            gateways[index] = fixture.startGateway(faults, new MemoryRows());
        }
        faultProbability = 0.002 * (1 << random.nextInt(5));
        for (int step = 0; step < STEP_COUNT; step++) {
            runRandomStep();
        }

        faultProbability = 0;
        for (int round = 0; round < 4; round++) {
            while (round == 1 && !delayedOperations.isEmpty()) {
                runDelayedOperation();
            }
            for (Gateway gateway : gateways) {
                fixture.sleep(60_000);
                gateway.worker().runStep();
                writeReports();
            }
        }

        assertResults();
    }

    private void injectFault() throws IOException {
        if (random.nextDouble() >= 3 * faultProbability) {
            return;
        }
        switch (random.nextInt(4)) {
            case 0 -> throw new IOException("The connection is lost");
            case 1 -> throw new CrashError();
            default -> {
                for (int count = random.nextInt(8); count > 0; count--) {
                    fixture.sleep(random.nextLong(WorkLease.TIMEOUT_MS));
                    runRandomStep();
                }
            }
        }
    }

    private void runDelayedOperation() throws IOException {
        Object _ = delayedOperations
                .remove(random.nextInt(delayedOperations.size()))
                .run();
    }

    private void runRandomStep() throws IOException {
        fixture.sleep(random.nextLong(3_000));
        if (!delayedOperations.isEmpty() && random.nextInt(3) == 0) {
            runDelayedOperation();
        }
        writeReports();
        int index = random.nextInt(GATEWAY_COUNT);
        if (busyIndexes.get(index)) {
            return;
        }
        busyIndexes.set(index);
        try {
            if (random.nextInt(3) == 0) {
                submitPayouts(gateways[index].log());
            } else {
                gateways[index].worker().runStep();
            }
        } catch (IOException e) {
            assertThat(e).hasMessageMatching("The (connection|request) is .*");
        } catch (CrashError _) {
            MemoryRows rows = gateways[index].rows();
            if (random.nextBoolean()) {
                rows.flush();
            }
            rows.dropUnflushedWrites();
            gateways[index] = fixture.startGateway(faults, rows);
        } finally {
            busyIndexes.clear(index);
        }
    }

    private void submitPayouts(RailLog log) throws IOException {
        List<PayoutRequest> payouts = Stream.generate(() ->
                        fixture.createPayout("employer-" + random.nextInt(3)).build())
                .limit(1 + random.nextInt(5))
                .toList();
        List<String> keys =
                payouts.stream().map(PayoutRequest::getIdempotencyKey).toList();
        long deadlineMs = fixture.getMonotonicMs() + 1_000;
        try {
            boolean isWritten = log.submitPayouts(payouts, () -> fixture.getMonotonicMs() < deadlineMs)
                    .isPresent();
            (isWritten ? answeredKeys : unwrittenKeys).addAll(keys);
        } catch (RailLog.UnknownOutcomeException e) {
            throw e;
        } catch (IOException e) {
            unwrittenKeys.addAll(keys);
            throw e;
        }
    }

    /** Rejects the first batch of some files, settles the rest, and returns some entries. A settlement may overtake its rejection. */
    private void writeReports() {
        List<Arrival> arrivals = fixture.bank.arrivals;
        Map<String, List<Arrival>> files = arrivals.stream()
                .skip(reportedCount)
                .collect(Collectors.groupingBy(Arrival::fileName, TreeMap::new, Collectors.toList()));
        reportedCount = arrivals.size();
        files.forEach((name, entries) -> {
            boolean rejectsBatch = random.nextInt(3) == 0;
            Map<Boolean, List<Arrival>> isRejected = entries.stream()
                    .collect(Collectors.partitioningBy(entry -> rejectsBatch && entry.batchNumber() == 1));
            if (!isRejected.get(false).isEmpty()) {
                fixture.bank.addReport(
                        name + ".settled.csv",
                        FakeBank.formatAcknowledgement(isRejected.get(false), "settled", "", "", ""));
            }
            if (rejectsBatch) {
                fixture.bank.addReport(
                        name + ".rejected.csv",
                        FakeBank.formatAcknowledgement(isRejected.get(true), "rejected", "1", "", "R17"));
            }
            isRejected
                    .get(true)
                    .forEach(entry -> expectedResults.put(entry.getReference(), Set.of("submitted", "declined")));
            for (Arrival entry : isRejected.get(false)) {
                boolean isReturned = random.nextInt(10) == 0;
                expectedResults.put(
                        entry.getReference(),
                        isReturned ? Set.of("submitted", "paid", "returned") : Set.of("submitted", "paid"));
                if (isReturned) {
                    fixture.bank.addReport(entry.getReference() + ".ach", FakeBank.formatReturn(entry, "21", "R03"));
                }
            }
        });
    }

    private void assertResults() throws IOException {
        List<Receipt> receipts = fixture.readAllReceipts();
        List<Receipt> acceptances =
                receipts.stream().filter(Receipt::getSubmitted).toList();
        List<String> keys = acceptances.stream().map(Receipt::getIdempotencyKey).toList();
        assertThat(keys)
                .isNotEmpty()
                .doesNotHaveDuplicates()
                .containsAll(answeredKeys)
                .noneMatch(unwrittenKeys::contains);
        assertThat(fixture.bank.arrivals.stream().map(entry -> entry.getReference() + ":" + entry.getAmountMinor()))
                .containsExactlyInAnyOrderElementsOf(acceptances.stream()
                        .map(receipt -> receipt.getReceiptId() + ":"
                                + RailLog.parsePayout(receipt).getAmountMinor())
                        .toList());
        assertThat(fixture.bank.fileHeaders.stream().map(header -> header.substring(13, 34)))
                .doesNotHaveDuplicates();
        Map<String, Set<String>> results = receipts.stream()
                .collect(Collectors.groupingBy(
                        receipt -> receipt.getReceiptId().substring(0, 15),
                        Collectors.mapping(ReportTest::describeReceipt, Collectors.toSet())));
        assertThat(results).isEqualTo(expectedResults);
        for (Gateway gateway : gateways) {
            assertThat(gateway.log().lookUpReceipts(keys)).isEqualTo(receipts);
            assertThat(gateway.worker().listProblems()).isEmpty();
        }
    }
}
