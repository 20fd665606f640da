package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ControlTotal;
import dev.payoutdb.core.proto.FindingCursor;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.PayFileTexts;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BodyReader;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonBody;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.http.Query;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Declares, uploads and seals payroll files. The primary of the employer's home shard decides everything. */
public final class PayFileEndpoints {
    private static final int MAX_ROW_COUNT = 10_000_000;
    private static final int MAX_CORRECTED_RUNS = 16;
    private static final int PAGES_PER_MESSAGE = 4;
    private static final int MAX_FINDINGS_PER_PAGE = 2_000;
    private static final List<String> DECLARATION_FIELDS = List.of(
            "pay_run_id",
            "period",
            "run_type",
            "corrects",
            "add_rows",
            "allow_repeated_wages",
            "salvaged",
            "control_total");

    private final AdminClient client;

    public PayFileEndpoints(AdminClient client) {
        this.client = client;
    }

    /** Sends {@code request} to the home shard of {@code employer}. */
    static Future<PayFileReply> sendRequest(
            AdminClient client, Exchange exchange, String employer, PayFileRequest.Builder request) {
        return sendToShard(
                client,
                exchange,
                client.getTopology().getShardMap().getHomeShard(employer),
                request.setEmployer(employer).build());
    }

    private Future<PayFileReply> sendFileRequest(Exchange exchange, PayFileRequest.Builder request) {
        return sendRequest(client, exchange, request.getEmployer(), request);
    }

    /** The future fails if the reply has an error. */
    static Future<PayFileReply> sendToShard(AdminClient client, Exchange exchange, int shard, PayFileRequest request) {
        return client.sendWithToken(
                        exchange,
                        shard,
                        AdminRequest.newBuilder().setPayFile(request).build(),
                        client.getSetting(Setting.WRITE_TIMEOUT_MS))
                .map(reply -> {
                    PayFileReply.Error error = reply.getPayFile().getError();
                    if (reply.getPayFile().hasError()) {
                        throw new Problem(ProblemCode.valueOf(error.getCode().name()), error.getMessage())
                                .setField(error.getField());
                    }
                    return reply.getPayFile();
                });
    }

    private static PayFileRequest.Builder createRequest(Exchange exchange) throws InvalidPayoutException {
        String fileId = exchange.getScope()
                .toStoredId("pay_file_id", exchange.getPathParameter("pay_file_id"), Integer.MAX_VALUE);
        return PayFileRequest.newBuilder()
                .setEmployer(Employers.parseEmployer(fileId))
                .setSubmittedBy(exchange.getCredential().name())
                .setFileId(PayFileTexts.parseFileId(fileId)
                        .orElseThrow(() -> new Problem(ProblemCode.NOT_FOUND, "No file has this pay_file_id.")));
    }

    public void createFile(Exchange exchange) {
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, DECLARATION_FIELDS, request -> {
            PayFileDeclaration.Builder declaration = readDeclaration(request, exchange.getScope())
                    .setSubmittedBy(exchange.getCredential().name());
            exchange.continueAfter(
                    sendRequest(
                                    client,
                                    exchange,
                                    declaration.getPayRunId().isEmpty()
                                            ? exchange.getEmployer()
                                            : Employers.parseEmployer(declaration.getPayRunId()),
                                    PayFileRequest.newBuilder().setCreate(declaration))
                            .recover(PayFileEndpoints::convertUnknownEmployer),
                    reply -> replyFile(exchange, 201, reply.getFile()));
        });
    }

    /** To a client, {@code not_found} means that its file was lost, and that it should declare it again. */
    private static Future<PayFileReply> convertUnknownEmployer(Throwable error) {
        return Future.failedFuture(
                error instanceof Problem problem && problem.getCode() == ProblemCode.NOT_FOUND
                        ? new Problem(ProblemCode.INVALID_REQUEST, requireNonNull(problem.getMessage()))
                                .setField("employer")
                        : error);
    }

    private static PayFileDeclaration.Builder readDeclaration(OperatorRequest request, EmployerScope scope)
            throws InvalidPayoutException {
        PayFileDeclaration.Builder declaration = PayFileDeclaration.newBuilder()
                .setAddRows(request.getBoolean("add_rows"))
                .setSalvaged(request.getBoolean("salvaged"))
                .setAllowRepeatedWages(request.getBoolean("allow_repeated_wages"));
        List<String> correctedIds = request.getStrings("corrects");
        if (request.hasField("pay_run_id")) {
            declaration.setPayRunId(scope.readPayRunId(request.getString("pay_run_id")));
        }
        if (correctedIds.size() > MAX_CORRECTED_RUNS) {
            throw Problem.createInvalidField("corrects", "must have at most " + MAX_CORRECTED_RUNS + " items");
        }
        for (String correctedId : correctedIds) {
            String corrected = scope.readPayRunId(correctedId);
            declaration.addCorrects(corrected);
            if (declaration.getPayRunId().isEmpty() || corrected.equals(declaration.getPayRunId())) {
                throw Problem.createInvalidField(
                        "corrects", "needs the pay_run_id of another run, which pays the correction");
            }
            EmployerScope.requireSameEmployer("corrects", corrected, declaration.getPayRunId());
        }
        if (request.hasField("period")) {
            declaration.setPeriod(readPeriod(request));
        } else if (request.hasField("run_type")) {
            throw Problem.createInvalidField("run_type", "needs a period");
        }
        if (request.hasField("control_total")) {
            declaration.setControlTotal(
                    readControlTotal(request.getObject("control_total", List.of("row_count", "amounts"))));
        }
        return declaration;
    }

    private static PayPeriod.Builder readPeriod(OperatorRequest request) {
        OperatorRequest days = request.getObject("period", List.of("start", "end"));
        PayPeriod.Builder period = PayPeriod.newBuilder();
        try {
            period.setStartDay(LocalDate.parse(days.getString("start")).toEpochDay())
                    .setEndDay(LocalDate.parse(days.getString("end")).toEpochDay());
        } catch (DateTimeParseException _) {
            throw Problem.createInvalidField("period", "must have a start and an end of the form 2027-01-31");
        }
        if (period.getEndDay() < period.getStartDay()) {
            throw Problem.createInvalidField("period", "ends before it starts");
        }
        return request.hasField("run_type")
                ? period.setRunType(Query.parseLabel(
                        "run_type",
                        request.getString("run_type"),
                        List.of(RunType.REGULAR, RunType.BONUS, RunType.OFF_CYCLE)))
                : period;
    }

    private static ControlTotal.Builder readControlTotal(OperatorRequest request) {
        ControlTotal.Builder total = ControlTotal.newBuilder();
        if (request.hasField("row_count")) {
            total.setRowCount(request.getLong("row_count"));
        }
        total.putAllAmountsByCurrency(request.getAmounts("amounts"));
        if (!total.hasRowCount() && total.getAmountsByCurrencyCount() == 0) {
            throw Problem.createInvalidField("control_total", "must have row_count or amounts");
        }
        return total;
    }

    public void addRows(Exchange exchange) throws InvalidPayoutException {
        PayFileRequest request = createRequest(exchange).build();
        int[] firstRowIndex = {-1};
        int[] itemIndex = {0};
        BodyReader.read(
                exchange,
                ApiLimits.MAX_BATCH_BODY_BYTES,
                body -> JsonBody.readArray(
                        exchange,
                        body,
                        "payouts",
                        parser -> readRow(parser, itemIndex[0]++, exchange.getScope(), request.getEmployer()),
                        Map.of("first_row_index", parser -> firstRowIndex[0] = readRowIndex(parser)),
                        rows -> {
                            if (rows.isEmpty()) {
                                throw Problem.createInvalidField("payouts", "must have at least 1 item");
                            }
                            if (firstRowIndex[0] < 0 || firstRowIndex[0] > MAX_ROW_COUNT - rows.size()) {
                                throw createRowIndexProblem();
                            }
                            exchange.reserveItems(rows.size());
                            uploadRows(exchange, request, firstRowIndex[0], rows);
                        }));
    }

    private static int readRowIndex(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
                || parser.getNumberType() != JsonParser.NumberType.INT) {
            throw createRowIndexProblem();
        }
        return parser.getIntValue();
    }

    private static Problem createRowIndexProblem() {
        return Problem.createInvalidField(
                "first_row_index",
                "must be an integer of at least 0, and a file has at most " + MAX_ROW_COUNT + " rows");
    }

    /** A row that only {@code NewPayoutRules} refuses is stored, because it may replay a payout. If it does not, the seal refuses the file. */
    private WageClaim readRow(JsonParser parser, int itemIndex, EmployerScope scope, String employer)
            throws IOException {
        try {
            PayoutSubmission payout = scope.readSubmission(PayoutJson.readSubmission(parser, null, ""));
            if (!Employers.matchesFilter(payout.request().getIdempotencyKey(), employer)) {
                throw new InvalidPayoutException("idempotency_key", "must be of the file's employer");
            }
            return WageClaims.createFileRow(
                    payout,
                    client.getSetting(Setting.MAX_AMOUNT_USD),
                    client.getTopology().getProvider().id());
        } catch (InvalidPayoutException e) {
            String prefix = "payouts[%d].".formatted(itemIndex);
            throw new Problem(ProblemCode.INVALID_REQUEST, prefix + e.getMessage()).setField(prefix + e.getField());
        }
    }

    private void uploadRows(Exchange exchange, PayFileRequest request, int firstRowIndex, List<WageClaim> rows) {
        List<PayFilePage> pages = new ArrayList<>();
        for (List<WageClaim> pageRows : Lists.partition(rows, WageClaims.PAGE_ROW_COUNT)) {
            pages.add(PayFilePage.newBuilder()
                    .setFirstRowIndex(firstRowIndex + pages.size() * WageClaims.PAGE_ROW_COUNT)
                    .addAllRows(pageRows)
                    .build());
        }
        List<Future<PayFileReply>> uploads = Lists.partition(pages, PAGES_PER_MESSAGE).stream()
                .map(part -> sendFileRequest(
                        exchange,
                        request.toBuilder()
                                .setUpload(PayFileRequest.Upload.newBuilder().addAllPages(part))))
                .toList();
        exchange.continueAfter(
                Future.all(uploads),
                _ -> replyFile(
                        exchange,
                        200,
                        uploads.stream()
                                .map(upload -> upload.result().getFile())
                                .max(Comparator.comparingInt(StoredPayFile::getRowCount))
                                .orElseThrow()));
    }

    public void sealFile(Exchange exchange) throws InvalidPayoutException {
        PayFileRequest.Builder request = createRequest(exchange);
        OperatorRequest.read(
                exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("row_count", "confirmation", "dry_run"), body -> {
                    long rowCount = body.getLong("row_count");
                    if (rowCount < 1 || rowCount > MAX_ROW_COUNT) {
                        throw Problem.createInvalidField("row_count", "must be 1 to " + MAX_ROW_COUNT);
                    }
                    request.setSeal(PayFileRequest.Seal.newBuilder()
                            .setRowCount((int) rowCount)
                            .setConfirmation(body.hasField("confirmation") ? body.getText("confirmation") : "")
                            .setDryRun(body.getBoolean("dry_run")));
                    exchange.continueAfter(sendFileRequest(exchange, request), reply -> {
                        StoredPayFile file = reply.getFile();
                        if (file.getState() == State.REFUSED) {
                            throw createRefusal(file, request.getSeal());
                        }
                        replyFile(exchange, file.getState() == State.COMPARING ? 202 : 200, file);
                    });
                });
    }

    private static Problem createRefusal(StoredPayFile file, PayFileRequest.Seal seal) {
        String remedy = file.getConfirmation().isEmpty()
                ? "Remove the rows with the finding too_late, which cannot be confirmed."
                : seal.getConfirmation().isEmpty()
                        ? "If they are all intended, seal the file with this confirmation."
                        : "The confirmation is that of other rows or findings, so review them again.";
        return new Problem(
                        ProblemCode.PRECONDITION_FAILED,
                        "The file is refused with finding_count=%d. %s".formatted(file.getFindingCount(), remedy))
                .setPayFile(file);
    }

    private static void replyFile(Exchange exchange, int status, StoredPayFile file) {
        exchange.reply(status, json -> {
            json.writeStartObject();
            json.writeStringField("pay_file_id", PayFileTexts.formatFileId(file.getId()));
            json.writeStringField(
                    "pay_run_id", Strings.emptyToNull(file.getDeclaration().getPayRunId()));
            json.writeStringField("state", JsonValues.getLabel(file.getState()));
            json.writeNumberField("row_count", file.getRowCount());
            json.writeNumberField("known_row_count", file.getKnownRowCount());
            json.writeNumberField("correction_count", file.getCorrectionCount());
            json.writeNumberField("finding_count", file.getFindingCount());
            json.writeEndObject();
        });
    }

    public void listFindings(Exchange exchange) throws InvalidPayoutException {
        PayFileRequest.Builder request = createRequest(exchange);
        String listName = "findings " + PayFileTexts.formatFileId(request.getFileId());
        String cursor = Cursors.decode(listName, exchange.getQuery());
        long position = cursor == null ? 0 : Cursors.parseNumber(cursor, 0, (long) MAX_ROW_COUNT << Short.SIZE);
        int limit = Math.min(exchange.getQuery().getLimit(), MAX_FINDINGS_PER_PAGE);
        exchange.reserveItems(limit);
        request.setListFindings(PayFileRequest.FindingListing.newBuilder()
                .setLimit(limit)
                .setCursor(FindingCursor.newBuilder()
                        .setPageNumber((int) (position >>> Short.SIZE))
                        .setOffset((int) (position & 0xffff))));
        exchange.continueAfter(sendFileRequest(exchange, request), reply -> {
            FindingCursor next = reply.getNextCursor();
            long nextPosition = ((long) next.getPageNumber() << Short.SIZE) + next.getOffset();
            exchange.replyArray(
                    "data",
                    reply.getFindingsList(),
                    PayFileEndpoints::writeFinding,
                    json -> json.writeStringField(
                            "next_cursor",
                            reply.hasNextCursor() ? Cursors.encode(listName, Long.toString(nextPosition)) : null));
        });
    }

    private static void writeFinding(JsonGenerator json, PayFileFinding finding) throws IOException {
        json.writeStartObject();
        json.writeStringField("kind", JsonValues.getLabel(finding.getKind()));
        json.writeNumberField("row_index", finding.getRowIndex());
        json.writeStringField("idempotency_key", finding.getIdempotencyKey());
        json.writeStringField("account_id", finding.getAccountId());
        json.writeStringField("detail", PayFileTexts.describeFinding(finding));
        WageClaim earlier = finding.getEarlier();
        JsonValues.writeOptionalObject(json, "earlier", finding.hasEarlier(), _ -> {
            json.writeStringField("pay_run_id", Strings.emptyToNull(finding.getEarlierPayRunId()));
            json.writeStringField("idempotency_key", earlier.getIdempotencyKey());
            json.writeStringField("account_id", earlier.getAccountId());
            json.writeNumberField("amount_minor", earlier.getAmountMinor());
            json.writeStringField("currency", earlier.getCurrency());
            json.writeBooleanField("same_file", finding.getIsSameFile());
        });
        json.writeEndObject();
    }
}
