package dev.payoutdb.testbed.provider;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.AccountTypes;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The simulated bank's ACH mode. It collects the NACHA files of its SFTP server, logs each entry as an arrival, and writes reports. It
 * never deduplicates. A file's directory is its state, and each step can be repeated, so a restart continues.
 */
public final class AchBank implements Closeable {
    static final String ROUTING_NUMBER = "011000015";
    static final String COMPANY_ID = "1234567890";
    static final String USER = "payroll";

    private static final Logger LOG = LoggerFactory.getLogger(AchBank.class);
    private static final long INTERVAL_MS = 100;
    private static final int PAGE_SIZE = 5_000;
    private static final String REPORT_HEADER = "file,status,entry_count,credit_total,reference,code,settlement_date\n";

    /** Where the SFTP server listens, and the archive from which the arrivals get their keys. */
    public record Options(URI sftpUrl, Path archive) {}

    private final ReceiptLog log;
    private final SettingsFile settingsFile;
    private final Path directory;
    private final ArchivedPayouts archive;
    private final AchSftpServer sftp;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

    /** The entries of the log before this index need no further report. */
    private int reportedCount;

    AchBank(Path dataDirectory, Options options, String password, ReceiptLog log, SettingsFile settingsFile)
            throws IOException {
        this.log = log;
        this.settingsFile = settingsFile;
        directory = dataDirectory.resolve("ach");
        for (String name : List.of(
                "sftp/staging", "sftp/inbound", "sftp/outbound", "collected", "accepted", "settled", "malformed")) {
            Files.createDirectories(directory.resolve(name));
        }
        reportedCount =
                Files.exists(getReportedCountFile()) ? Integer.parseInt(Files.readString(getReportedCountFile())) : 0;
        sftp = new AchSftpServer(
                directory.resolve("sftp"), getHostKeyFile(dataDirectory), options.sftpUrl(), password, settingsFile);
        archive = new ArchivedPayouts(options.archive(), options.sftpUrl());
        var _ = executor.scheduleWithFixedDelay(this::runStep, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns the options of the adapter {@code nacha} for the bank in {@code dataDirectory}, whose host key it creates if necessary. */
    public static Map<String, String> createAdapterOptions(Path dataDirectory, Path archive) throws IOException {
        Directories.createPrivateDirectory(dataDirectory);
        return ImmutableMap.of(
                "archive",
                archive.toString(),
                "user",
                USER,
                "host_key",
                AchSftpServer.readHostKey(getHostKeyFile(dataDirectory)),
                "destination",
                ROUTING_NUMBER,
                "destination_name",
                "Simulated Bank",
                "origin",
                COMPANY_ID,
                "origin_name",
                "Local Payroll",
                "company_id",
                COMPANY_ID,
                "cut_offs",
                "every 2s",
                "report_interval_ms",
                "500");
    }

    private static Path getHostKeyFile(Path dataDirectory) {
        return dataDirectory.resolve("host-key");
    }

    private Path getReportedCountFile() {
        return directory.resolve("reported-count");
    }

    private void runStep() {
        try {
            ProviderSettings settings = settingsFile.getSettings();
            if (settings.outageStatus() != 0 || ProviderApi.drawEvent(settings.throttleProbability())) {
                return;
            }
            for (Path file : listFiles("collected")) {
                acceptFile(file);
            }
            // Each file gets the index of its first arrival, which also tells two copies apart.
            for (Path file : listFiles("sftp/inbound")) {
                acceptFile(
                        moveFile(file, "collected", "%010d-%s".formatted(log.getReceiptCount(), file.getFileName())));
            }
            for (Path file : listFiles("accepted")) {
                if (System.currentTimeMillis() - Files.getLastModifiedTime(file).toMillis()
                        >= settings.settlementDelayMs()) {
                    settleFile(file, settings);
                }
            }
            reportNotices();
        } catch (IOException | RuntimeException e) {
            LOG.error("The ACH bank's step failed, and is repeated", e);
        }
    }

    private List<Path> listFiles(String name) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            return files.sorted().toList();
        }
    }

    @CanIgnoreReturnValue
    private Path moveFile(Path file, String directoryName, String fileName) throws IOException {
        return Files.move(file, directory.resolve(directoryName).resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    }

    private static int parseFirstIndex(Path file) {
        return Integer.parseInt(file.getFileName().toString().split("-", 2)[0]);
    }

    /** Returns the arrivals of {@code file} that the log has. Manual payments and returns may lie between them. */
    private List<LoggedReceipt> listArrivals(Path file, int entryCount) throws IOException {
        List<LoggedReceipt> arrivals = new ArrayList<>();
        for (int index = parseFirstIndex(file);
                index < log.getReceiptCount() && arrivals.size() < entryCount;
                index += PAGE_SIZE) {
            log.readRange(index, PAGE_SIZE).stream()
                    .filter(receipt -> receipt.result() instanceof ReceiptResult.Accepted
                            && AchLabel.parse(receipt.payout()).isPresent())
                    .limit(entryCount - arrivals.size())
                    .forEach(arrivals::add);
        }
        return arrivals;
    }

    private void acceptFile(Path file) throws IOException {
        String name = file.getFileName().toString();
        List<AchFiles.Entry> entries;
        try {
            entries = AchFiles.readEntries(file);
        } catch (IllegalArgumentException e) {
            LOG.error("The file {} is malformed, and pays nobody: {}", name, e.getMessage());
            moveFile(file, "malformed", name);
            return;
        }
        for (List<AchFiles.Entry> page : Lists.partition(
                entries.subList(listArrivals(file, entries.size()).size(), entries.size()), PAGE_SIZE)) {
            Map<String, PayoutRequest> payouts = archive.takePayouts(Lists.transform(page, AchFiles.Entry::reference));
            List<ReceiptLog.Arrival> arrivals = new ArrayList<>(page.size());
            Multiset<String> references = HashMultiset.create();
            for (AchFiles.Entry entry : page) {
                PayoutRequest.Builder payout = createPayout(entry, payouts.get(entry.reference()));
                long earlierCount = references.add(entry.reference(), 1)
                        + log.findReceipts(payout.getIdempotencyKey()).stream()
                                .filter(receipt -> receipt.result().isArrival())
                                .count();
                arrivals.add(new ReceiptLog.Arrival(
                        payout.setOrigin(new AchLabel(entry.reference(), entry.traceNumber(), earlierCount).format())
                                .build(),
                        new ReceiptResult.Accepted()));
            }
            var _ = log.append(arrivals).join();
        }
        writeReport(name + ".accepted.csv", REPORT_HEADER + formatLine(file, "accepted", entries, ",,"));
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        moveFile(file, "accepted", name);
    }

    /** The money is that of {@code entry}. An entry that the archive lacks gets a key that no client has. */
    private static PayoutRequest.Builder createPayout(AchFiles.Entry entry, @Nullable PayoutRequest archived) {
        PayoutRequest.Builder payout = archived == null
                ? PayoutRequest.newBuilder()
                        .setIdempotencyKey("unarchived-" + entry.reference())
                        .setAccountId("unarchived")
                : archived.toBuilder();
        payout.setAmountMinor(entry.amountMinor())
                .setCurrency("USD")
                .getDestinationBuilder()
                .setRoutingNumber(entry.routingNumber())
                .setAccountNumber(entry.accountNumber())
                .setAccountType(entry.isSavings() ? AccountTypes.SAVINGS : "");
        return payout;
    }

    private void settleFile(Path file, ProviderSettings settings) throws IOException {
        List<AchFiles.Entry> entries = AchFiles.readEntries(file);
        List<AchFiles.Entry> paidEntries = new ArrayList<>();
        StringBuilder report = new StringBuilder(REPORT_HEADER);
        Iterator<AchFiles.Entry> nextEntries = entries.iterator();
        for (List<LoggedReceipt> page : Lists.partition(listArrivals(file, entries.size()), PAGE_SIZE)) {
            List<ReceiptLog.Arrival> events = new ArrayList<>();
            for (LoggedReceipt arrival : page) {
                AchFiles.Entry entry = nextEntries.next();
                List<ReceiptResult> results =
                        log.findResult(arrival).map(List::of).orElse(List.of());
                if (results.isEmpty()) {
                    results = Settler.drawEvents(arrival.index(), settings);
                    results.forEach(result -> events.add(new ReceiptLog.Arrival(arrival.payout(), result)));
                }
                if (results.getFirst() instanceof ReceiptResult.Event event
                        && event.kind() == ReceiptResult.Event.Kind.PAID) {
                    paidEntries.add(entry);
                } else {
                    report.append(formatLine(file, "rejected", List.of(entry), entry.reference() + ",R17,"));
                }
            }
            var _ = log.append(events).join();
        }
        if (!paidEntries.isEmpty()) {
            report.append(formatLine(file, "settled", paidEntries, ",," + LocalDate.now(ZoneOffset.UTC)));
        }
        writeReport(file.getFileName() + ".settled.csv", report.toString());
        moveFile(file, "settled", file.getFileName().toString());
    }

    private static String formatLine(Path file, String status, List<AchFiles.Entry> entries, String lastFields) {
        return "%s,%s,%d,%s,%s\n"
                .formatted(
                        file.getFileName().toString().split("-", 2)[1],
                        status,
                        entries.size(),
                        BigDecimal.valueOf(
                                        entries.stream()
                                                .mapToLong(AchFiles.Entry::amountMinor)
                                                .sum(),
                                        2)
                                .toPlainString(),
                        lastFields);
    }

    /** Reports the log's new returns and notifications of change, also those of {@code POST /v1/returns}. */
    private void reportNotices() throws IOException {
        while (reportedCount < log.getReceiptCount()) {
            List<LoggedReceipt> page = log.readRange(reportedCount, PAGE_SIZE);
            List<AchFiles.Notice> notices = page.stream()
                    .flatMap(receipt -> createNotice(receipt).stream())
                    .toList();
            if (!notices.isEmpty()) {
                writeReport(
                        "%010d-returns.ach".formatted(reportedCount),
                        AchFiles.formatNotices(notices, LocalDate.now(ZoneOffset.UTC)));
            }
            reportedCount += page.size();
            DurableFiles.writePrivateFile(getReportedCountFile(), Integer.toString(reportedCount));
        }
    }

    private static Optional<AchFiles.Notice> createNotice(LoggedReceipt receipt) {
        PayoutRequest payout = receipt.payout();
        Optional<AchFiles.Entry> entry = AchLabel.parse(payout)
                .map(label -> new AchFiles.Entry(
                        label.reference(),
                        payout.getDestination().getRoutingNumber(),
                        payout.getDestination().getAccountNumber(),
                        !payout.getDestination().getAccountType().isEmpty(),
                        payout.getAmountMinor(),
                        label.traceNumber()));
        return switch (receipt.result()) {
            case ReceiptResult.Returned returned ->
                entry.map(original ->
                        new AchFiles.Notice(original, "R%02d".formatted(returned.codeNumber()), "", receipt.index()));
            case ReceiptResult.Event event
            when event.kind() == ReceiptResult.Event.Kind.CORRECTED ->
                entry.map(original ->
                        new AchFiles.Notice(original, "C01", ReceiptResult.CORRECTED_ACCOUNT_NUMBER, receipt.index()));
            default -> Optional.empty();
        };
    }

    private void writeReport(String name, String content) throws IOException {
        moveFile(Files.writeString(directory.resolve("report.tmp"), content), "sftp/outbound", name);
    }

    @Override
    public void close() throws IOException {
        executor.close();
        archive.close();
        sftp.close();
    }
}
