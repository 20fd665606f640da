package dev.payoutdb.server.gateway.nacha;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import dev.payoutdb.server.gateway.nacha.FakeBank.Arrival;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileSenderTest extends RailScenario {
    @Test
    void writesOneBatchForEachEmployerAndDate() throws IOException {
        start(Map.of("originators", "acme,\"Acme Tools, Inc.\",1222222222"));
        PayoutRequest.Builder dated = fixture.createPayout("acme")
                .setSchedule(PaySchedule.newBuilder().setPayDate("2027-01-20"));
        dated.getDestinationBuilder().setAccountType("savings").setHolderName("Zoë Strauß-Łącka 李\nof a long name");
        String reference = submitPayouts(
                        fixture.createPayout("acme"),
                        dated,
                        fixture.createPayout("default"),
                        fixture.createPayout("bolt"),
                        fixture.createPayout("acme"))
                .getFirst()
                .getReceiptId();

        runStepAfter(2_000);

        assertThat(fixture.bank.fileHeaders)
                .containsExactly(
                        "101 02100002112345678902701151000A094101FIRST BANK             PAYROLL INC            00000001");
        assertThat(fixture.bank.arrivals.stream().map(Arrival::batchHeader).distinct())
                .containsExactly(
                        "5220ACME TOOLS, INC.                    1222222222PPDPAYROLL         270119   1021000020000001",
                        "5220ACME TOOLS, INC.                    1222222222PPDPAYROLL         270120   1021000020000002",
                        "5220PAYROLL INC                         1999999999PPDPAYROLL         270119   1021000020000003",
                        "5220BOLT                                1999999999PPDPAYROLL         270119   1021000020000004");
        assertThat(fixture.bank.arrivals.get(2).detail())
                .isEqualTo("632011000015771001           0000001001" + reference.substring(0, 14)
                        + "1ZOE STRAUSS-LACKA LI O  0021000020000003");
    }

    @Test
    void sendsAtTheCutOffWhatWasQueuedBeforeIt() throws IOException {
        start(Map.of("cut_offs", "14:15, 10:30"));
        submitPayouts(fixture.createPayout("acme"));

        runStepAfter(Duration.ofMinutes(29).toMillis());
        assertThat(fixture.bank.arrivals).isEmpty();
        runStepAfter(Duration.ofMinutes(1).toMillis());
        assertThat(fixture.bank.arrivals).hasSize(1);

        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(Duration.ofHours(3).toMillis());
        assertThat(fixture.bank.arrivals).hasSize(1);
        runStepAfter(Duration.ofHours(1).toMillis());
        assertThat(fixture.bank.arrivals).hasSize(2);
    }

    @Test
    void beginsAnotherFileBeforeTheTotalOverflows() throws IOException {
        start(Map.of());
        submitPayouts(Stream.generate(() -> fixture.createPayout("acme").setAmountMinor(9_999_999_999L))
                .limit(101)
                .toArray(PayoutRequest.Builder[]::new));

        runStepAfter(2_000);

        assertThat(fixture.bank.fileHeaders).hasSize(2);
        assertThat(fixture.bank.arrivals).hasSize(101);
    }

    @Test
    void declinesAPayoutThatNoFileCanHold() throws IOException {
        start(Map.of());

        List<Receipt> receipts =
                submitPayouts(fixture.createPayout("acme").setCurrency("EUR"), fixture.createPayout("acme"));
        runStepAfter(2_000);

        assertThat(receipts).extracting(Receipt::getCode).containsExactly("invalid currency", "");
        assertThat(fixture.bank.arrivals)
                .extracting(Arrival::getReference)
                .containsExactly(receipts.getLast().getReceiptId());
    }

    @Test
    void neverUploadsAgainAStagedFileThatHasDisappeared() throws IOException {
        start(Map.of());
        gateway = fixture.startGateway(
                new FaultPoint() {
                    @Override
                    public <T> T runOperation(Operation<T> operation) throws IOException {
                        if (gateway.log().getIndex().getState().getIsOpenFileStaged()) {
                            fixture.bank.stagedFiles.clear();
                        }
                        return operation.run();
                    }
                },
                new MemoryRows());
        submitPayouts(fixture.createPayout("acme"));

        runStepAfter(2_000);
        runStepAfter(60_000);

        assertThat(fixture.bank.arrivals).isEmpty();
        assertThat(listProblems()).singleElement().asString().contains("bank_file_unacknowledged", "-00000001.ach");
    }

    @ParameterizedTest
    @CsvSource({"false,without a rename", "true,it was staged by payroll at sftp://bank"})
    void alarmsAtOnceIfAMissingFileCannotHaveBeenRenamed(boolean changesServer, String expectedCause)
            throws IOException {
        start(Map.of());
        fixture.bank.refusesRenames = true;
        fixture.bank.refusesListings = !changesServer;
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);

        fixture.bank.stagedFiles.clear();
        fixture.bank.server += changesServer ? "/new" : "";
        fixture.bank.refusesRenames = false;
        fixture.bank.refusesListings = false;
        runStepAfter(2_000);

        assertThat(listProblems()).singleElement().asString().contains("bank_file_unacknowledged", expectedCause);
    }

    private void restartWithEndedHold() throws IOException {
        fixture.setOption(
                "ignored_reports", listProblems().getFirst().replaceFirst(".*add (\\w+)=REASON.*", "$1=Checked"));
        gateway = fixture.startGateway(FaultPoint.NONE, gateway.rows());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAnUncertainRenameOnlyIfAnOperatorSaysSo(boolean isPermitted) throws IOException {
        start(Map.of());
        fixture.bank.copyingRenameCount = 1;
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);
        gateway = fixture.startGateway(FaultPoint.NONE, new MemoryRows());
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(60_000);
        assertThat(fixture.bank.arrivals).hasSize(1);
        assertThat(listProblems()).singleElement().asString().contains("bank_files_delayed", "may have a copy");

        if (isPermitted) {
            fixture.bank.arrivals.clear();
            restartWithEndedHold();
        } else {
            fixture.bank.stagedFiles.clear();
        }
        runStepAfter(60_000);
        runStepAfter(1_000);

        assertThat(fixture.bank.arrivals).map(Arrival::getAmountMinor).containsExactly(1_001L, 1_002L);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void sendsTheQueueOfARemovedBankOnlyIfAnOperatorSaysSo() throws IOException {
        start(Map.of());
        RailLog removed =
                fixture.startGateway(FaultPoint.NONE, new MemoryRows()).log();
        DeliveryHolds.holdRemovedBank(removed, fixture);
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);
        submitPayouts(fixture.createPayout("acme"));

        DeliveryHolds.holdRemovedBank(removed, fixture);
        runStepAfter(2_000);

        assertThat(fixture.bank.arrivals).hasSize(1);
        assertThat(listProblems()).singleElement().asString().contains("removed from provider.retired");
        restartWithEndedHold();
        runStepAfter(2_000);
        assertThat(fixture.bank.arrivals).hasSize(2);
    }

    @Test
    void writesTheMovedPayDate() throws IOException {
        start(Map.of());
        submitPayouts(
                fixture.createPayout("acme").setCurrency("EUR"),
                fixture.createPayout("acme")
                        .setSchedule(PaySchedule.newBuilder().setPayDate("2027-01-23"))
                        .setMovedPayDate("2027-01-22"));

        runStepAfter(2_000);

        assertThat(fixture.bank.arrivals)
                .map(arrival -> arrival.batchHeader().substring(69, 75))
                .containsExactly("270122");
    }

    /** The first day is the Friday before Martin Luther King Day, and day 153 is the Thursday before a Juneteenth on a Saturday. */
    @ParameterizedTest
    @CsvSource({
        "0,2027-01-15,270115",
        "0,2027-01-14,270119",
        "0,2027-01-18,270119",
        "153,'',270618",
        "153,2027-06-18,270618"
    })
    void writesAnOpenDayThatIsNotPast(int dayCount, String payDate, String expectedDate) throws IOException {
        start(Map.of());
        fixture.sleep(Duration.ofDays(dayCount).toMillis());
        submitPayouts(fixture.createPayout("acme")
                .setSchedule(PaySchedule.newBuilder().setPayDate(payDate)));

        runStepAfter(2_000);

        assertThat(fixture.bank.arrivals)
                .map(arrival -> arrival.batchHeader().substring(69, 75))
                .containsExactly(expectedDate);
    }

    @ParameterizedTest
    @CsvSource({"Иван Петров,IVAN PETROV", "王 小明,WANG XIAOMING", "'\u00A0',WORKER", "---,WORKER"})
    void writesLettersForEveryName(String name, String expectedName) throws IOException {
        start(Map.of("originators", "acme," + name + ",1222222222"));
        PayoutRequest.Builder payout = fixture.createPayout("acme");
        payout.getDestinationBuilder().setHolderName(name);
        submitPayouts(payout);

        runStepAfter(2_000);

        Arrival arrival = fixture.bank.arrivals.getFirst();
        assertThat(arrival.detail().substring(54, 76).strip()).isEqualTo(expectedName);
        assertThat(arrival.batchHeader().substring(4, 20).strip()).isEqualTo(expectedName.replace("WORKER", "ACME"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void repeatsNoFileIdModifierWithinADay() {
        runSetUp(() -> {
            start(Map.of());
            for (int count = 0; count < 37; count++) {
                submitPayouts(fixture.createPayout("acme"));
                runStepAfter(900_000);
            }
            assertThat(fixture.bank.fileHeaders).isNotEmpty();
        });

        assertThat(fixture.bank.fileHeaders).map(header -> header.charAt(33)).doesNotHaveDuplicates();
    }

    @Test
    void sendsAtTheNextCutOffWhatAGatewayQueuedWhileItsClockWasAhead() throws IOException {
        start(Map.of());
        fixture.sleep(Duration.ofDays(1).toMillis());
        submitPayouts(fixture.createPayout("acme"));
        fixture.sleep(-Duration.ofDays(1).toMillis());

        runStepAfter(0);
        runStepAfter(2_000);

        assertThat(fixture.bank.arrivals).hasSize(1);
    }

    @Test
    void keepsTheLeaseDuringASlowRequestAndNotDuringAHungOne() throws IOException {
        start(Map.of());
        WorkLease holder = new WorkLease(gateway.log(), fixture);
        WorkLease other = new WorkLease(gateway.log(), fixture);
        assertThat(holder.acquire(_ -> true)).isTrue();

        while (!other.isAvailable(gateway.log().catchUp()) && fixture.getMonotonicMs() < 600_000) {
            fixture.sleep(1_000);
            holder.renewWhileBlocked();
        }

        assertThat(fixture.getMonotonicMs())
                .isBetween(WorkLease.MAX_BLOCKED_MS, WorkLease.MAX_BLOCKED_MS + WorkLease.TIMEOUT_MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void takesNoGapForTheEndOfTheLog(int number) throws IOException {
        start(Map.of());
        for (int count = 0; count < 3; count++) {
            submitPayouts(fixture.createPayout("acme"));
        }
        gateway = fixture.startGateway(FaultPoint.NONE, new MemoryRows());
        String name = "log-00000000000" + number;
        fixture.objects.remove(name);

        assertThatThrownBy(() -> submitPayouts(fixture.createPayout("acme"))).hasMessageContaining("lacks " + name);
        assertThatThrownBy(() -> gateway.log().lookUpReceipts(List.of("k3"))).hasMessageContaining("lacks " + name);
        assertThat(fixture.objects).doesNotContainKey(name);
    }

    @Test
    void ignoresTheRejectionOfAFileThatCanStillArrive() throws IOException {
        start(Map.of());
        fixture.bank.refusesRenames = true;
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);
        runStepAfter(120_000);
        assertThat(listProblems()).singleElement().asString().startsWith("bank_files_delayed");
        String name = fixture.bank.stagedFiles.keySet().iterator().next();
        fixture.bank.addReport("1.csv", "file,status,entry_count,credit_total\n" + name + ",rejected,1,10.01\n");

        fixture.bank.refusesRenames = false;
        runStepAfter(60_000);
        runStepAfter(1_000);

        assertThat(fixture.bank.arrivals).hasSize(1);
        assertThat(fixture.readAllReceipts()).allMatch(Receipt::getSubmitted);
        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains("1.csv: its lines about " + name + " are ignored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesNothingIfAPrematureRejectionIsWrittenAgain(boolean wasMalformed) throws IOException {
        start(Map.of());
        fixture.bank.refusesRenames = true;
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);
        String name = fixture.bank.stagedFiles.keySet().iterator().next();
        String report = "file,status,entry_count,credit_total\n" + name + ",rejected,1,10.01\n";
        fixture.bank.addReport("1.csv", wasMalformed ? report.strip() : report);
        fixture.bank.refusesRenames = false;
        runStepAfter(60_000);
        assertThat(fixture.bank.arrivals).hasSize(1);

        fixture.bank.addReport("1.csv", report);
        runStepAfter(1_000);

        assertThat(fixture.readAllReceipts()).map(ReportTest::describeReceipt).containsExactly("submitted", "conflict");
    }

    @Test
    void stopsAtAnArchiveThatHasLostOrChangedSegments() throws IOException {
        start(Map.of());
        submitPayouts(fixture.createPayout("acme"));
        byte[] segment = fixture.objects.remove("log-000000000001");
        assertThatThrownBy(() -> runStepAfter(2_000)).hasMessageContaining("has lost segment 1");
        assertThatThrownBy(() -> submitPayouts(fixture.createPayout("acme")))
                .hasMessageContaining("has lost segment 1");

        RailLog other = fixture.startGateway(FaultPoint.NONE, new MemoryRows()).log();
        for (int count = 0; count < 2; count++) {
            assertThat(other.submitPayouts(List.of(fixture.createPayout("acme").build()), () -> true))
                    .isPresent();
        }
        assertThatThrownBy(() -> runStepAfter(2_000)).hasMessageContaining("does not follow");

        segment[segment.length - 1]++;
        fixture.objects.put("log-000000000001", segment);
        assertThatThrownBy(fixture::readAllReceipts).hasMessageContaining("is damaged");
        assertThat(fixture.bank.arrivals).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "destination,123456789",
        "origin,12",
        "cut_offs,25:00",
        "cut_offs,every 1s",
        "time_zone,Mars",
        "originators,acme",
        "max_file_entries,0",
        "cutoffs,10:00"
    })
    void namesABadOption(String name, String value) {
        assertThatThrownBy(() -> start(Map.of(name, value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("options." + name);
    }
}
