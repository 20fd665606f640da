package dev.payoutdb.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.MetadataEntry;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@code ledger salvage export}: one request of the HTTP API on each line, then a summary, and then the digest of all lines
 * before it. Its lines are copied to a temporary file, so that memory is bounded, and what is sent is what was validated.
 */
final class RequestFile implements Closeable {
    private static final String SUMMARY_PREFIX = "{\"summary\":";
    private static final String DIGEST_PREFIX = "{\"sha256\":";

    private final SpillFile<String> lines = new SpillFile<>(new LineCodec());
    private final Path path;
    private final Map<String, Sum> totals = new TreeMap<>();
    private long rowCount;

    RequestFile(Path path) throws IOException {
        this.path = path;
    }

    static boolean hasExtension(Path path) {
        return path.toString().endsWith(".jsonl");
    }

    /** Validates every line, and throws unless the digest or {@code expectedCount} shows that none is missing. */
    void readFile(@Nullable Long expectedCount) throws IOException {
        if (!Files.exists(path) || Files.isDirectory(path)) {
            throw createError("the file does not exist, or is a directory");
        }
        Hasher hasher = Hashing.sha256().newHasher();
        String digestLine = "";
        try (BufferedReader reader = Files.newBufferedReader(path)) {
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                if (line.strip().startsWith(DIGEST_PREFIX)) {
                    digestLine = line;
                    continue;
                }
                hasher.putString(line + "\n", UTF_8);
                if (!line.isBlank() && !line.strip().startsWith(SUMMARY_PREFIX)) {
                    addLine(line, lineNumber);
                }
            }
        } catch (CharacterCodingException _) {
            throw createError("the file is not UTF-8 text");
        }
        if (expectedCount != null && expectedCount != rowCount) {
            throw createError("--expect-count is %d, but the file has %d payouts".formatted(expectedCount, rowCount));
        }
        if (expectedCount == null && !digestLine.contains(hasher.hash().toString())) {
            throw createError(
                    "the file does not end with its SHA-256 digest, so it is cut short or edited. Export it again. If you have removed lines, pass --expect-count");
        }
    }

    private void addLine(String line, long lineNumber) throws IOException {
        try {
            PayoutRequest request = parseRequest(line);
            totals.computeIfAbsent(request.currency(), _ -> new Sum()).add(request.amountMinor());
        } catch (InvalidPayoutException error) {
            throw createError("line %d: %s".formatted(lineNumber, error.getMessage()));
        } catch (JsonProcessingException _) {
            throw createError("line %d is not valid JSON".formatted(lineNumber));
        }
        lines.append(line);
        rowCount++;
    }

    private static PayoutRequest parseRequest(String line) throws IOException, InvalidPayoutException {
        try (JsonParser parser = PayoutJson.FACTORY.createParser(line)) {
            parser.nextToken();
            PayoutSubmission submission = PayoutJson.readSubmission(parser, null, "");
            if (parser.nextToken() != null) {
                throw new InvalidPayoutException("the line", "has more than one request");
            }
            dev.payoutdb.core.proto.PayoutRequest request = submission.request();
            Map<String, String> metadata = request.getMetadataList().stream()
                    .collect(Collectors.toMap(MetadataEntry::getKey, MetadataEntry::getValue));
            return new PayoutRequest(
                            request.getIdempotencyKey(),
                            request.getAccountId(),
                            request.getAmountMinor(),
                            request.getCurrency(),
                            new Destination(
                                    request.getDestination().getRoutingNumber(),
                                    request.getDestination().getAccountNumber(),
                                    request.getDestination().getHolderName(),
                                    Strings.emptyToNull(request.getDestination().getAccountType())),
                            request.hasReference() ? request.getReference() : null,
                            metadata.isEmpty() ? null : metadata,
                            Strings.emptyToNull(request.getReplaces()))
                    .withPayRunId(Strings.emptyToNull(submission.payRunId()))
                    .withSplit(Strings.emptyToNull(submission.split()))
                    .withSchedule(
                            Strings.emptyToNull(request.getSchedule().getReleaseAt()),
                            request.getSchedule().getPayDate().isEmpty()
                                    ? null
                                    : LocalDate.parse(request.getSchedule().getPayDate()));
        }
    }

    /** Returns the next requests, and none only at the end. */
    List<PayoutRequest> readRequests(int maxCount) throws IOException {
        List<PayoutRequest> requests = new ArrayList<>();
        for (String line : lines.readNext(maxCount)) {
            try {
                requests.add(parseRequest(line));
            } catch (InvalidPayoutException error) {
                throw new IllegalStateException("A validated line is invalid", error);
            }
        }
        return requests;
    }

    /** Makes the next read start at the first request. */
    void rewindRequests() {
        lines.rewind();
    }

    long getRowCount() {
        return rowCount;
    }

    Map<String, Sum> getTotals() {
        return totals;
    }

    private CommandException createError(String cause) {
        return new CommandException(ExitCodes.INVALID_INPUT, "%s: %s. Nothing was sent.".formatted(path, cause));
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }

    private static final class LineCodec implements SpillFile.Codec<String> {
        @Override
        public void write(DataOutput output, String line) throws IOException {
            byte[] bytes = line.getBytes(UTF_8);
            output.writeInt(bytes.length);
            output.write(bytes);
        }

        @Override
        public String read(DataInput input) throws IOException {
            byte[] bytes = new byte[input.readInt()];
            input.readFully(bytes);
            return new String(bytes, UTF_8);
        }
    }
}
