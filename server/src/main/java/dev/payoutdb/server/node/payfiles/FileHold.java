package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.ReleaseTimes;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.topology.Setting;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides whether a file that is being sealed is held, from its schedule, its new rows and its employer's thresholds. */
final class FileHold {
    /** The rebuild after a loss reads the payouts of the last 35 days, and must find those that are paid within the default window. */
    private static final int MAX_LEAD_DAYS = 31;
    /** Bounds the row of a hold, and each verdict about it. */
    private static final int MAX_AMENDED_ROWS = 1_000;

    private static final int MAX_CACHED_FILES = 256;

    record Refusal(PayFileReply.Error.Code code, String field, String message) {}

    private final Home home;
    private final Holds holds;
    private final StoredPayFile file;
    private final String payRunId;
    private final int leadDayCount;
    private final Map<String, Long> amountsByCurrency = new TreeMap<>();
    private final List<Amendments.Amendment> amendments = new ArrayList<>(0);

    private PaySchedule schedule = PaySchedule.getDefaultInstance();
    private ReleaseTimes.ReleaseTime time = ReleaseTimes.ReleaseTime.NONE;
    private @Nullable Refusal scheduleRefusal;
    private long newRowCount;
    private boolean hasUsedKey;
    /** Whether each of some admitted files is within the duplicate window. */
    private final Map<Long, Boolean> isInWindowByFile = new HashMap<>();

    FileHold(Home home, StoredPayFile file) {
        this.home = home;
        this.file = file;
        holds = home.holds();
        leadDayCount = (int) home.context().getSetting(Setting.BANK_LEAD_DAYS);
        payRunId = file.getDeclaration().getPayRunId();
    }

    long getReleaseAtMs() {
        return time.releaseAtMs();
    }

    private StoredRunHold getHold() {
        return holds.getBook().getHold(payRunId, home.book().getRun(payRunId));
    }

    /** Returns when an admitted file is paid, unless it awaits an approval. */
    static long getPlannedTimeMs(StoredPayFile admitted) {
        return Math.max(admitted.getReleasedAtMs(), admitted.getReleaseAtMs());
    }

    /** Returns whether this file and that of {@code other} are paid within {@code duplicate_window_ms} of each other, or may be. */
    boolean isInWindow(WageClaim other) {
        StoredPayFile otherFile = home.book().getFile(other);
        if (!home.book().isAdmitted(other)) {
            return isNearUnreleased(otherFile.getReleaseAtMs());
        }
        if (!otherFile.hasHold()) {
            return followsClosely(getPlannedTimeMs(otherFile));
        }
        if (isInWindowByFile.size() >= MAX_CACHED_FILES) {
            isInWindowByFile.clear();
        }
        return isInWindowByFile.computeIfAbsent(other.getFileNumber(), _ -> {
            StoredRunHold hold =
                    holds.getBook().getHold(otherFile.getDeclaration().getPayRunId());
            return HoldBook.findRelease(hold, otherFile.getHold().getId())
                    // Release 0.7.0 stored 0 if it did not know the time.
                    .map(release -> release.getReleasedAtMs() == 0 || followsClosely(release.getReleasedAtMs()))
                    .orElseGet(() -> hold.hasCancelledBy()
                            ? followsClosely(getPlannedTimeMs(otherFile))
                            : isNearUnreleased(otherFile.getReleaseAtMs()));
        });
    }

    private boolean followsClosely(long payTimeMs) {
        return Math.max(0, Math.max(time.releaseAtMs(), home.homes().getTimeMs()) - payTimeMs)
                < home.context().getSetting(Setting.DUPLICATE_WINDOW_MS);
    }

    /** Without a date, either file may be a repetition that has lost it. */
    private boolean isNearUnreleased(long releaseAtMs) {
        long nowMs = home.homes().getTimeMs();
        long distanceMs = releaseAtMs == 0 || time.releaseAtMs() == 0
                ? 0
                : Math.abs(Math.max(releaseAtMs, nowMs) - Math.max(time.releaseAtMs(), nowMs));
        return distanceMs < home.context().getSetting(Setting.DUPLICATE_WINDOW_MS);
    }

    /** Takes the schedule of the file's first row, which is dated, and then calls {@code onResolved}, possibly outside a task. An open hold keeps its time. */
    void resolveSchedule(PaySchedule firstSchedule, Runnable onResolved) {
        schedule = firstSchedule;
        StoredRunHold hold = getHold();
        if (hold.getSchedule().equals(schedule)) {
            time = new ReleaseTimes.ReleaseTime(hold.getReleaseAtMs(), hold.getEffectiveDate());
            onResolved.run();
            return;
        }
        EmployerSettings settings = home.book().getEmployer().getSettings();

        home.context()
                .environment()
                .loop()
                .executeBlocking(
                        () -> {
                            try {
                                time = ReleaseTimes.resolveSchedule(schedule, settings, leadDayCount);
                            } catch (InvalidPayoutException e) {
                                scheduleRefusal = createScheduleRefusal(e.getMessage() + ".");
                            }
                        },
                        onResolved);
    }

    private Refusal createScheduleRefusal(String message) {
        return new Refusal(PayFileReply.Error.Code.INVALID_REQUEST, PaySchedules.getFieldName(schedule), message);
    }

    void addPage(List<RowCheck> checks) {
        for (RowCheck check : checks) {
            WageClaim row = check.getRow();
            if (scheduleRefusal == null && !row.getSchedule().equals(schedule)) {
                scheduleRefusal = createScheduleRefusal(
                        "The rows of one file and run must have the same date, but the first has %s, and the key %s has %s."
                                .formatted(
                                        PaySchedules.describeSchedule(schedule),
                                        row.getIdempotencyKey(),
                                        PaySchedules.describeSchedule(row.getSchedule())));
            }
            if (!check.isKnown() && !check.isRepeatedKey()) {
                newRowCount++;
                amountsByCurrency.merge(row.getCurrency(), row.getAmountMinor(), LongMath::saturatedAdd);
                check.getAmendedRow()
                        .filter(_ -> amendments.size() <= MAX_AMENDED_ROWS)
                        .ifPresent(original -> amendments.add(new Amendments.Amendment(row, original)));
                hasUsedKey |= check.hasUsedKey();
            }
        }
    }

    /** Returns why the file cannot be admitted now. A file without a new row changes nothing. */
    Optional<Refusal> findRefusal() {
        if (newRowCount == 0 || scheduleRefusal != null) {
            return Optional.ofNullable(scheduleRefusal).filter(_ -> newRowCount > 0);
        }
        if (payRunId.isEmpty()) {
            return PaySchedules.isDated(schedule)
                            || home.book().getEmployer().getSettings().hasApprovalThresholds()
                    ? Optional.of(new Refusal(
                            PayFileReply.Error.Code.INVALID_REQUEST, "pay_run_id", PaySchedules.RUN_REQUIRED))
                    : Optional.empty();
        }
        StoredRunHold hold = getHold();
        if (hold.getOpenIdsCount() > 0
                && (hold.getReleaseAtMs() != time.releaseAtMs() || hasOtherEffectiveDate(hold))) {
            return Optional.of(new Refusal(
                    PayFileReply.Error.Code.PRECONDITION_FAILED,
                    PaySchedules.getFieldName(schedule),
                    "The pay run is held with %s, and these rows have %s. To change its date, cancel the run, and pay it under a new ID as its correction."
                            .formatted(
                                    PaySchedules.describeSchedule(hold.getSchedule()),
                                    PaySchedules.describeSchedule(schedule))));
        }
        return findAmendmentRefusal(hold)
                .or(() -> hold.getReleaseAtMs() == time.releaseAtMs() ? Optional.empty() : findTimeRefusal());
    }

    private boolean hasOtherEffectiveDate(StoredRunHold hold) {
        return !time.effectiveDate().isEmpty()
                && !hold.getEffectiveDate().isEmpty()
                && !time.effectiveDate().equals(hold.getEffectiveDate());
    }

    /** The hold may have changed since the rows were compared. */
    private Optional<Refusal> findAmendmentRefusal(StoredRunHold hold) {
        Optional<String> message = Optional.empty();
        Set<String> originalKeys = new HashSet<>();
        for (Amendments.Amendment amendment : amendments) {
            String key = amendment.original().getIdempotencyKey();
            if (!hold.getOpenIdsList().contains(amendment.original().getHold().getId())) {
                message = Optional.of("The pay run was released meanwhile, so the payout %s can no longer be amended."
                        .formatted(key));
            } else if (!originalKeys.add(key)) {
                return Optional.of(UnpayableRows.createSecondReplacementRefusal(amendment.row()));
            }
        }
        if (hold.getAmendedKeysCount() + hold.getPendingAmendmentsCount() + amendments.size() > MAX_AMENDED_ROWS) {
            message = Optional.of(
                    "At most %d rows of a pay run can be amended. Cancel the run, and pay it under a new ID as its correction."
                            .formatted(MAX_AMENDED_ROWS));
        }
        return message.map(text -> new Refusal(PayFileReply.Error.Code.PRECONDITION_FAILED, "replaces", text));
    }

    /** A time in the past is sent at once, so a mistyped year must not pass. The repetition of a lost file may have any past time. */
    private Optional<Refusal> findTimeRefusal() {
        Duration lead =
                Duration.ofMillis(time.releaseAtMs() - holds.getCommitLog().getEstimatedTimeMs());
        boolean mayBeLost =
                (file.getDeclaration().getSalvaged() && home.homes().wageImport.hasLostFiles())
                        || mayRepeatLostActions()
                        || (time.releaseAtMs()
                                        <= home.context()
                                                .getState()
                                                .getLedgers()
                                                .findDataLossTimeMs()
                                                .orElse(0)
                                && lead.toDays() > -MAX_LEAD_DAYS);
        if (time.releaseAtMs() == 0 || (lead.toDays() < MAX_LEAD_DAYS && (lead.toDays() >= 0 || mayBeLost))) {
            return Optional.empty();
        }
        return Optional.of(createScheduleRefusal(
                "%s%s gives the release time %s, which must be less than %d days ahead, and less than 24 hours ago."
                        .formatted(
                                PaySchedules.describeSchedule(schedule),
                                leadDayCount == 0 || schedule.getPayDate().isEmpty()
                                        ? ""
                                        : " with bank_lead_days=" + leadDayCount,
                                Instant.ofEpochMilli(time.releaseAtMs()),
                                MAX_LEAD_DAYS)));
    }

    private boolean mayRepeatLostActions() {
        return home.context().getState().getLedgers().mayRepeatLostActions();
    }

    private boolean needsApproval(StoredRunHold hold, EmployerSettings settings) {
        // The lost records may have had this file, with its cancellation or with the totals that required its approval.
        boolean mayBeRepeated = (time.releaseAtMs() != 0 || settings.hasApprovalThresholds()) && mayRepeatLostActions();
        return mayBeRepeated
                || (hold.getOpenIdsCount() > 0 && hold.getNeedsApproval())
                || (settings.hasApprovalThresholds()
                        && new ThresholdTotals(home)
                                .exceedsThresholds(amountsByCurrency, settings.getApprovalThresholds()));
    }

    /** Only a hold carries a moved pay date to the adapter. One that is due is released at the next check. */
    private boolean mustWait(StoredRunHold hold) {
        return hold.getOpenIdsCount() > 0
                || !time.getMovedDate(schedule).isEmpty()
                || time.releaseAtMs() > holds.getCommitLog().getWitnessTimeMs();
    }

    /** Returns whether an admission at this moment would hold the file. */
    boolean needsHold() {
        if (newRowCount == 0 || payRunId.isEmpty()) {
            return false;
        }
        StoredRunHold hold = getHold();
        return mustWait(hold) || needsApproval(hold, home.book().getEmployer().getSettings());
    }

    /** Returns whether the file is refused whole if a row cannot become a payout. A request that is not held has a result for each row instead. */
    boolean requiresPayableRows() {
        boolean isDeclaredPayable = file.getOrigin() == StoredPayFile.Origin.DECLARED
                && newRowCount > 0
                && !home.book().getRun(payRunId).hasCancelledBy();
        return !file.getDeclaration().getSalvaged() && (isDeclaredPayable || needsHold());
    }

    /** Returns why an amendment is void, because a concurrent file has amended its original. */
    Optional<Refusal> findRivalAmendment() {
        StoredRunHold hold = getHold();
        return amendments.stream()
                .map(Amendments.Amendment::row)
                .filter(row -> Amendments.isAmended(hold, row.getReplaces()))
                .findFirst()
                .map(UnpayableRows::createSecondReplacementRefusal);
    }

    /** Returns whether the file would be held, and only other shards can tell that no payout outside its run has a row's key. */
    boolean needsKeyLookups() {
        return (hasUsedKey
                        || file.getId().getEmployer().isEmpty()
                        || home.book().getEmployer().getHasPayoutsWithoutRun()
                        || home.homes().wageImport.hasLostFiles())
                && requiresPayableRows()
                && needsHold();
    }

    /** Returns the new rows that amend a held one. */
    List<WageClaim> getAmendments() {
        return Lists.transform(amendments, Amendments.Amendment::row);
    }

    /** Holds the {@code admitted} file if it is not due yet, needs an approval, joins held files, or may follow a lost threshold. */
    void holdIfNeeded(StoredPayFile.Builder admitted) {
        if (newRowCount == 0 || payRunId.isEmpty()) {
            return;
        }
        EmployerSettings settings = home.book().getEmployer().getSettings();
        StoredRunHold hold = getHold();
        boolean needsApproval = needsApproval(hold, settings);
        if (!needsApproval && settings.hasApprovalThresholds()) {
            new ThresholdTotals(home).addAmounts(amountsByCurrency);
        }
        if (needsApproval || mustWait(hold) || mayRepeatLostActions()) {
            holds.holdFile(
                    home.book(),
                    admitted,
                    0,
                    new Holds.HeldFile(
                            schedule,
                            time,
                            needsApproval,
                            !needsApproval && !mustWait(hold),
                            List.of(file.getDeclaration().getSubmittedBy()),
                            newRowCount,
                            amountsByCurrency,
                            amendments));
        }
    }
}
