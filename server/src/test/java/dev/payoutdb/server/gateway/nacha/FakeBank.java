package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.RailFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A bank's directories, and its own record of what it has collected. It does not deduplicate. */
final class FakeBank {
    /** An entry, read without the adapter's code. */
    record Arrival(String fileName, int batchNumber, String batchHeader, String detail) {
        String getReference() {
            return detail.substring(39, 54);
        }

        long getAmountMinor() {
            return Long.parseLong(detail.substring(29, 39));
        }
    }

    final Map<String, byte[]> stagedFiles = new TreeMap<>();
    final List<Arrival> arrivals = new ArrayList<>();
    final List<String> fileHeaders = new ArrayList<>();
    private final Map<BankServer.Report, byte[]> reports = new LinkedHashMap<>();
    private long modificationCount;
    boolean refusesRenames;
    boolean refusesListings;
    boolean isUnreachable;

    /** The number of further renames that deliver a copy, and then fail to delete their source. */
    int copyingRenameCount;

    String server = "payroll at sftp://bank";
    boolean deletesDownloadedReports;
    boolean keepsModificationTime;

    /** Runs once, during the next download of a report. */
    FaultPoint.Operation<?> onDownload = () -> true;

    void addReport(String name, String content) {
        addReport(name, content.getBytes(StandardCharsets.UTF_8));
    }

    void addReport(String name, byte[] content) {
        deleteReport(name);
        modificationCount += keepsModificationTime ? 0 : 1;
        reports.put(new BankServer.Report(name, content.length, modificationCount), content);
    }

    void deleteReport(String name) {
        reports.keySet().removeIf(report -> report.name().equals(name));
    }

    private byte[] downloadReport(String name) throws IOException {
        byte[] content = reports.entrySet().stream()
                .filter(entry -> entry.getKey().name().equals(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElseThrow(() -> new IOException("No such file"));
        if (deletesDownloadedReports) {
            deleteReport(name);
        }
        FaultPoint.Operation<?> operation = onDownload;
        onDownload = () -> true;
        Object _ = operation.run();
        return content;
    }

    /** Checks every control record of the file. */
    void collectFile(String name, byte[] content) {
        List<String> records =
                new String(content, StandardCharsets.US_ASCII).lines().toList();
        assertThat(records).allMatch(text -> text.matches("[ -~]{94}"));
        assertThat(records.size() % 10).isZero();
        fileHeaders.add(records.getFirst());
        List<Arrival> entries = new ArrayList<>();
        int index = 1;
        int batchCount = 0;
        for (; records.get(index).startsWith("5220"); index++) {
            String header = records.get(index++);
            assertThat(Integer.parseInt(header.substring(87))).isEqualTo(++batchCount);
            int firstEntryIndex = entries.size();
            for (; records.get(index).startsWith("6"); index++) {
                entries.add(new Arrival(name, batchCount, header, records.get(index)));
                assertThat(records.get(index)).endsWith(header.substring(79, 87) + "%07d".formatted(entries.size()));
            }
            List<Arrival> batch = entries.subList(firstEntryIndex, entries.size());
            assertThat(records.get(index))
                    .isEqualTo("8220%06d".formatted(batch.size())
                            + formatSums(batch)
                            + header.substring(40, 50)
                            + " ".repeat(25)
                            + header.substring(79));
        }
        assertThat(records.get(index).strip())
                .isEqualTo("9%06d%06d%08d".formatted(batchCount, records.size() / 10, entries.size())
                        + formatSums(entries));
        assertThat(records.subList(index + 1, records.size()))
                .hasSizeLessThan(10)
                .allMatch("9".repeat(94)::equals);
        arrivals.addAll(entries);
    }

    private static String formatSums(List<Arrival> entries) {
        long hash = entries.stream()
                .mapToLong(entry -> Long.parseLong(entry.detail().substring(3, 11)))
                .sum();
        return "%010d%012d%012d".formatted(hash % 10_000_000_000L, 0, sumAmounts(entries));
    }

    private static long sumAmounts(List<Arrival> entries) {
        return entries.stream().mapToLong(Arrival::getAmountMinor).sum();
    }

    /** Returns an acknowledgement with one line, whose count and total are those of {@code entries}. */
    static String formatAcknowledgement(
            List<Arrival> entries, String status, String batch, String reference, String code) {
        return "file,status,entry_count,credit_total,batch,reference,code,settlement_date\n%s,%s,%d,%s,%s,%s,%s,2027-01-15\n"
                .formatted(
                        entries.getFirst().fileName(),
                        status,
                        entries.size(),
                        BigDecimal.valueOf(sumAmounts(entries), 2),
                        batch,
                        reference,
                        code);
    }

    /** Returns the entry and the addenda of a return, or of a notification of change if {@code code} begins with C. */
    static String formatReturn(Arrival entry, String transactionCode, String code) {
        return "6" + transactionCode + entry.detail().substring(3, 78) + "1091000010000001\n"
                + Strings.padEnd(
                        (code.startsWith("C") ? "798" : "799") + code
                                + entry.detail().substring(79) + "      09100001" + "5550001",
                        79,
                        ' ')
                + "091000010000001\n";
    }

    /** Returns a file with one batch of {@code records}, and with their control records. */
    static String formatFile(String records) {
        long recordCount = records.lines().count();
        long sumMinor = records.lines()
                .filter(text -> text.startsWith("6"))
                .mapToLong(text -> Long.parseLong(text.substring(29, 39)))
                .sum();
        String sums = "%022d%012d".formatted(0, sumMinor);
        return "%-94s\n%-87s0000001\n%s8220%06d%-77s0000001\n9000001000001%08d%-73s\n"
                .formatted("101 021000021", "5220PAYROLL", records, recordCount, sums, recordCount, sums);
    }

    BankServer connect(FaultPoint faults) {
        return new BankServer() {
            @Override
            public void checkConnection() throws IOException {
                if (isUnreachable) {
                    throw new IOException("Connection refused");
                }
                faults.runOperation(() -> true);
            }

            @Override
            public RailFile.Builder setStagingLocation(RailFile.Builder file) {
                return file.setServer(server).setStagingDirectory("staging");
            }

            @Override
            public void stageFile(String name, ByteSource content) throws IOException {
                byte[] bytes = content.read();
                if (faults.runOperation(
                        () -> stagedFiles.putIfAbsent(name, Arrays.copyOf(bytes, bytes.length / 2)) != null)) {
                    throw new IOException("The file exists");
                }
                faults.runOperation(() -> stagedFiles.replace(name, bytes) != null);
            }

            @Override
            public boolean releaseFile(RailFile file) throws IOException {
                String name = file.getName();
                return faults.runOperation(() -> {
                    if (refusesRenames) {
                        throw new IOException("Permission denied");
                    }
                    if (copyingRenameCount > 0 && stagedFiles.containsKey(name)) {
                        copyingRenameCount--;
                        collectFile(name, stagedFiles.get(name));
                        throw new UncertainReleaseException("the deletion has failed");
                    }
                    byte[] content = stagedFiles.remove(name);
                    if (content != null) {
                        collectFile(name, content);
                    }
                    return content != null;
                });
            }

            @Override
            public boolean hasStagedFile(RailFile file) throws IOException {
                return faults.runOperation(() -> stagedFiles.containsKey(file.getName()));
            }

            @Override
            public void deleteStagedFile(RailFile file) throws IOException {
                faults.runOperation(() -> stagedFiles.remove(file.getName()) != null);
            }

            @Override
            public List<Report> listReports() throws IOException {
                if (refusesListings) {
                    throw new IOException("Permission denied");
                }
                return faults.runOperation(() -> List.copyOf(reports.keySet()));
            }

            @Override
            public byte[] readReport(Report report) throws IOException {
                return faults.runOperation(() -> downloadReport(report.name()));
            }

            @Override
            public void disconnect() {}
        };
    }
}
