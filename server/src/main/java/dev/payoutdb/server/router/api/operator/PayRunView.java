package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A pay run, summed over the shards that answered. */
record PayRunView(String payRunId, ShardReplies<PayRunReply> shards, ManifestCoverage.Count coverage) {
    PayRunView(String payRunId, ShardReplies<PayRunReply> shards) {
        this(payRunId, shards, ManifestCoverage.estimateCount(shards.replies().values()));
    }

    static boolean isKnown(PayRunReply reply) {
        return reply.hasPayRun() || reply.hasHold() || hasManifest(reply);
    }

    private static boolean hasManifest(PayRunReply reply) {
        return reply.getManifest().getVersion() > 0 || reply.getFiles().getDeclaredKeyCount() > 0;
    }

    static Problem createNotFound() {
        return new Problem(ProblemCode.NOT_FOUND, "No payout or manifest has this pay_run_id.");
    }

    boolean isProvenAbsent() {
        return shards.refusals().isEmpty() && shards.replies().values().stream().noneMatch(PayRunView::isKnown);
    }

    boolean mayLackPayRuns() {
        return shards.replies().values().stream().anyMatch(PayRunReply::getMayLackManifest);
    }

    /** A wholly lost run looks like a new one. So any run may own a rebuilt payout that has no origin tag, until it is submitted again. */
    private boolean mayOwnUnclaimedPayouts() {
        return shards.replies().values().stream()
                .anyMatch(reply -> reply.getHasOwnUnclaimedPayouts() || reply.getHasUnclaimedPayouts());
    }

    private boolean mayHaveLostRows() {
        return sumCounts(StoredPayRun::getPayoutCount) == 0
                || awaitsLostActions()
                || shards.replies().values().stream().anyMatch(PayRunReply::getSpansUnknownRange);
    }

    /** Without a manifest nothing lists the run's keys, so it is unknown whether they were all submitted again after a loss. */
    private boolean mayOmitPayouts() {
        boolean mayBeLost = lacksManifest() && mayHaveLostRows();
        return mayOwnUnclaimedPayouts() || (mayLackPayRuns() && (coverage.missingCount() > 0 || mayBeLost));
    }

    private boolean lacksManifest() {
        return shards.replies().values().stream().noneMatch(PayRunView::hasManifest);
    }

    private boolean awaitsLostActions() {
        return shards.replies().values().stream().anyMatch(PayRunReply::getAwaitsLostActions);
    }

    boolean isSettled() {
        return shards.refusals().isEmpty()
                && streamParts().flatMap(part -> part.getTotalsList().stream()).noneMatch(PayRunView::isOpen);
    }

    private static boolean isOpen(Total total) {
        return total.getState() == PayoutState.PENDING
                || total.getState() == PayoutState.SUBMITTED
                || total.getState() == PayoutState.UNCERTAIN;
    }

    void writeFields(JsonGenerator json) throws IOException {
        List<Total> totals = sumTotals(StoredPayRun::getTotalsList);
        List<Total> owedTotals = sumTotals(StoredPayRun::getOwedTotalsList);
        long payoutCount = sumCounts(StoredPayRun::getPayoutCount);
        long replacementCount = sumCounts(StoredPayRun::getReplacementCount);
        long withdrawnCount = sumCounts(StoredPayRun::getWithdrawnCount);
        long conflictCount = sumCounts(StoredPayRun::getConflictCount);
        long movedCount = sumCounts(StoredPayRun::getReplacedCount) - replacementCount;
        long missingCount = coverage.missingCount();
        long stoppedCount = sumCounts(StoredPayRun::getStoppedCount);
        long undecidedCount = owedTotals.stream()
                .filter(total -> total.getState() != PayoutState.DECLINED && total.getState() != PayoutState.SUBMITTED)
                .mapToLong(Total::getCount)
                .sum();
        boolean isComplete = shards.refusals().isEmpty();
        json.writeStringField("pay_run_id", payRunId);
        json.writeStringField("employer", Employers.parseEmployer(payRunId));
        json.writeBooleanField("settled", isSettled());
        json.writeBooleanField(
                "fully_paid",
                isComplete
                        && coverage.isExact()
                        && !mayOmitPayouts()
                        && payoutCount > 0
                        && owedTotals.isEmpty()
                        && streamParts().allMatch(PayoutOutcomes::areAllRowsPaid)
                        && withdrawnCount + conflictCount + missingCount == 0);
        writeFileFields(json);
        writeHold(json);
        json.writeNumberField("payout_count", payoutCount);
        json.writeNumberField("replacement_count", replacementCount);
        json.writeNumberField("replaced_elsewhere_count", movedCount);
        json.writeNumberField("withdrawn_count", withdrawnCount);
        json.writeNumberField("stopped_count", stoppedCount);
        long cancelledEarlierCount = sumCounts(StoredPayRun::getCancelledEarlierCount);
        json.writeNumberField("cancelled_earlier_count", cancelledEarlierCount);
        json.writeNumberField(
                "too_late_count",
                Math.max(0, payoutCount - replacementCount - stoppedCount - cancelledEarlierCount - undecidedCount));
        json.writeNumberField("undecided_count", undecidedCount);
        json.writeNumberField("conflict_count", conflictCount);
        JsonValues.writeOptionalNumber(json, "missing_count", isComplete, missingCount);
        json.writeBooleanField("may_omit_payouts", mayOmitPayouts());
        JsonValues.writeOptionalNumber(
                json,
                "manifest_key_count",
                isComplete,
                Math.max(
                        ManifestCoverage.Sums.createRegistered(shards.replies().values())
                                .keyCount(),
                        getFiles().getDeclaredKeyCount()));
        JsonValues.writeArray(json, "totals", totals, JsonValues::writeTotal);
        JsonValues.writeArray(json, "owed", owedTotals, JsonValues::writeTotal);
        JsonValues.writeArray(
                json, "cancelled_totals", sumTotals(StoredPayRun::getCancelledTotalsList), JsonValues::writeTotal);
        JsonValues.writeArray(
                json, "written_off_totals", sumTotals(StoredPayRun::getWrittenOffTotalsList), JsonValues::writeTotal);
        JsonValues.writeArray(
                json, "superseded_totals", sumTotals(StoredPayRun::getSupersededTotalsList), JsonValues::writeTotal);
        JsonValues.writeAttribution(
                json,
                "cancellation",
                streamParts()
                        .filter(StoredPayRun::hasCancelledBy)
                        .findFirst()
                        .orElseGet(StoredPayRun::getDefaultInstance)
                        .getCancelledBy());
        json.writeBooleanField("cancelled", isComplete && streamParts().allMatch(StoredPayRun::hasCancelledBy));
        List<PayRunClosure> closures = streamParts()
                .flatMap(part -> part.getClosuresList().stream())
                .distinct()
                .toList();
        JsonValues.writeArray(json, "closures", closures, (_, closure) -> {
            json.writeStartObject();
            json.writeStringField("corrected_by", Strings.emptyToNull(closure.getCorrectedBy()));
            json.writeStringField("submitted_by", closure.getSubmittedBy());
            json.writeEndObject();
        });
        shards.writeUnavailableShards(json);
    }

    private void writeHold(JsonGenerator json) throws IOException {
        Optional<PayRunReply> home =
                shards.replies().values().stream().filter(PayRunReply::hasHold).findFirst();
        json.writeFieldName("hold");
        if (home.isPresent()) {
            HoldEndpoints.writeHold(json, home.get().getHold());
        } else {
            json.writeNull();
        }
    }

    private StoredRunFiles getFiles() {
        return shards.replies().values().stream()
                .filter(PayRunReply::hasFiles)
                .findFirst()
                .orElseGet(PayRunReply::getDefaultInstance)
                .getFiles();
    }

    private void writeFileFields(JsonGenerator json) throws IOException {
        StoredRunFiles files = getFiles();
        PayPeriod period = files.getPeriod();
        json.writeStringField("control_total", files.getIsControlled() ? "verified" : "none");
        JsonValues.writeOptionalObject(json, "period", files.hasPeriod(), _ -> {
            json.writeStringField(
                    "start", LocalDate.ofEpochDay(period.getStartDay()).toString());
            json.writeStringField(
                    "end", LocalDate.ofEpochDay(period.getEndDay()).toString());
        });
        json.writeStringField("run_type", files.hasPeriod() ? JsonValues.getLabel(period.getRunType()) : null);
        JsonValues.writeStrings(json, "corrects", files.getCorrectsList());
    }

    private Stream<StoredPayRun> streamParts() {
        return shards.replies().values().stream().map(PayRunReply::getPayRun);
    }

    private long sumCounts(ToLongFunction<StoredPayRun> counter) {
        return streamParts().mapToLong(counter).sum();
    }

    private List<Total> sumTotals(Function<StoredPayRun, List<Total>> selector) {
        return Totals.mergeGroups(
                streamParts().map(selector).flatMap(List::stream).toList());
    }
}
