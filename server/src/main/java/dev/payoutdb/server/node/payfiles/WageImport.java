package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.payout.ReleaseTimes;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.core.proto.WageQuery.PayoutScan;
import dev.payoutdb.core.proto.WageReply.Wage;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Claims;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Turns the shards' payouts that the home shard does not know into rebuilt files. It is safe to repeat. */
final class WageImport {
    /** The payouts of one rebuilt file share a pay time, so they must have been created within this of each other. */
    private static final long TIME_BUCKET_MS = 3_600_000;

    private static final int MAX_PARALLEL_SCANS = 8;

    /** The first {@code rules_version} under which every payout of a run is admitted. */
    private static final int FIRST_RULES_VERSION = 6;

    private record Group(String employer, String payRunId, long timeBucket, long holdId) {}

    private final ShardContext context;
    private final Homes homes;

    WageImport(Homes homes) {
        this.homes = homes;
        context = homes.context;
    }

    /** Returns the epoch after which the claims must have been rebuilt: the last that lost files, 1 after an upgrade, or 0. */
    long getRequiredEpoch() {
        LedgerTable ledgers = context.getState().getLedgers();
        boolean precedesFiles = homes.isHome(Employers.DEFAULT)
                && ledgers.getAll().stream()
                        .findFirst()
                        .filter(first -> first.getStart().getRulesVersion() < FIRST_RULES_VERSION)
                        .isPresent();
        return Math.max(getLossEpoch(), precedesFiles ? 1 : 0);
    }

    private long getLossEpoch() {
        return Math.max(
                context.getState().getLedgers().getDataLossEpoch(),
                homes.getShardRow().getLostFileEpoch());
    }

    /** Returns whether a file that is sealed now would have been within {@code duplicate_window_ms} of a lost one. */
    boolean followsLoss() {
        OptionalLong lossAtMs = context.getState().getLedgers().findStartTimeMs(getLossEpoch());
        return lossAtMs.isPresent()
                && homes.getTimeMs() - lossAtMs.getAsLong() < context.getSetting(Setting.DUPLICATE_WINDOW_MS);
    }

    /** Returns whether the shards may have payouts of runs that no file lists. */
    boolean hasLostFiles() {
        return getRequiredEpoch() > 0;
    }

    void importRun(String payRunId, Runnable onComplete) {
        importPayouts(PayoutScan.newBuilder().setPayRunId(payRunId).build(), onComplete);
    }

    /** Calls {@code onComplete} in a task of {@link HomeRows}, once every shard has answered. */
    void importPayouts(PayoutScan scan, Runnable onComplete) {
        scanPayouts(scan, this::addWages, onComplete);
    }

    /** Calls both callbacks in tasks of {@link HomeRows}. */
    void scanPayouts(PayoutScan scan, Consumer<List<Wage>> onWages, Runnable onComplete) {
        visitShards((shard, onScanned) -> scanPage(shard, scan, onWages, onScanned), onComplete);
    }

    /** Tells {@code onComplete}, in a task of {@link HomeRows}, whether {@code scan} has a row of a file that the home shard lacks. */
    void findLostFile(PayoutScan scan, Consumer<Boolean> onComplete) {
        boolean[] isFound = {false};
        Consumer<List<Wage>> check = wages -> isFound[0] |=
                wages.stream().anyMatch(wage -> isUnknown(wage) && (wage.hasHold() || !isReplacementWithinRun(wage)));
        scanPayouts(scan, check, () -> onComplete.accept(isFound[0]));
    }

    /** Calls {@code visitor} for each shard with the callback that ends its visit, a few shards at a time. */
    void visitShards(BiConsumer<Integer, Runnable> visitor, Runnable onComplete) {
        int shardCount = context.getTopology().getShardCount();
        int[] startedCount = {0};
        int[] finishedCount = {0};
        Runnable onVisited = new Runnable() {
            @Override
            public void run() {
                if (++finishedCount[0] == shardCount) {
                    onComplete.run();
                } else if (startedCount[0] < shardCount) {
                    visitor.accept(startedCount[0]++, this);
                }
            }
        };
        while (startedCount[0] < Math.min(shardCount, MAX_PARALLEL_SCANS)) {
            visitor.accept(startedCount[0]++, onVisited);
        }
    }

    private void scanPage(int shard, PayoutScan scan, Consumer<List<Wage>> onWages, Runnable onScanned) {
        homes.shards.sendQuery(shard, WageQuery.newBuilder().setScanPayouts(scan), reply -> {
            Lists.partition(reply.getWagesList(), WageClaims.PAGE_ROW_COUNT)
                    .forEach(wages -> homes.rows.queueTask(wages.size(), () -> onWages.accept(wages)));
            homes.rows.queueTask(1, () -> {
                if (reply.hasNextPosition()) {
                    scanPage(
                            shard,
                            scan.toBuilder()
                                    .setAfterPosition(reply.getNextPosition())
                                    .build(),
                            onWages,
                            onScanned);
                } else {
                    onScanned.run();
                }
            });
        });
    }

    private void addWages(List<Wage> wages) {
        wages.stream()
                .filter(this::isUnknown)
                .collect(Collectors.groupingBy(
                        wage -> new Group(
                                Employers.parseEmployer(wage.getClaim().getIdempotencyKey()),
                                wage.getPayRunId(),
                                wage.getCreatedAtMs() / TIME_BUCKET_MS,
                                wage.getHold().getId()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((group, members) -> addFile(homes.getHome(group.employer()), group.payRunId(), members));
    }

    private boolean isUnknown(Wage wage) {
        Home home = homes.getHomeOf(wage.getClaim().getIdempotencyKey());
        ClaimIndex index = home.index();
        Claims manifest = index.readManifest(wage.getClaim().getIdempotencyKey());
        boolean isInRun =
                index.streamRunClaims(manifest, wage.getPayRunId()).findAny().isPresent();
        // Without a destination, any admitted claim of the key is more exact.
        boolean isAdmitted = wage.getClaim().getDestinationHash().isEmpty()
                ? manifest.live().stream().anyMatch(home.book()::isAdmitted)
                : index.findAdmitted(manifest, wage.getClaim()).isPresent();
        return !isAdmitted
                || (!wage.getPayRunId().isEmpty() && !isInRun)
                || (wage.hasHold()
                        && !HoldBook.hasId(
                                homes.holds.getBook().getHold(wage.getPayRunId()),
                                wage.getHold().getId()));
    }

    private static WageClaim locateClaim(PayFileBook book, Wage wage) {
        if (!wage.getClaim().getDestinationHash().isEmpty()) {
            return wage.getClaim();
        }
        book.updateEmployer(employer -> employer.setHasAccountClaims(true));
        return WageClaims.locateByAccount(wage.getClaim());
    }

    /** If only some of the claims commit, the next import adds the others in another file. */
    private void addFile(Home home, String payRunId, List<Wage> wages) {
        PayFileBook book = home.book();
        StoredRunFiles run = book.getRun(payRunId);
        PayFileDeclaration.Builder declaration = PayFileDeclaration.newBuilder().setPayRunId(payRunId);
        if (run.hasPeriod()) {
            declaration.setPeriod(run.getPeriod());
        }
        long fileNumber = book.createFile(
                        declaration.build(),
                        Origin.REBUILT,
                        context.environment().createRandomId(),
                        homes.getTimeMs())
                .getId()
                .getNumber();
        List<WageClaim> claims =
                wages.stream().map(wage -> locateClaim(book, wage)).toList();
        book.addPage(fileNumber, 0, claims);
        book.putFile(book.getFile(fileNumber).toBuilder()
                .setState(State.ADMITTED)
                .setAccountIndexedAttempt(0)
                .setReleasedAtMs(
                        wages.stream().mapToLong(Wage::getCreatedAtMs).max().orElseThrow())
                .setPreviousFileNumber(run.getLastFileNumber())
                .setIsLinked(!payRunId.isEmpty()));
        book.updateRun(
                payRunId,
                changed -> changed.setLastFileNumber(fileNumber)
                        .setPayTimeMs(
                                run.getPayTimeMs() != 0
                                        ? run.getPayTimeMs()
                                        : wages.getFirst().getCreatedAtMs())
                        .setIsControlled(run.getIsControlled()
                                && wages.stream()
                                        .allMatch(wage -> wage.getClaim().getIsMatched())));
        if (wages.getFirst().hasHold()) {
            holdFile(book, book.getFile(fileNumber).toBuilder(), wages);
        } else {
            // An approval of these payouts is lost with their file, so they count toward the threshold.
            new ThresholdTotals(home)
                    .addAmounts(sumAmounts(wages), book.getFile(fileNumber).getReleasedAtMs());
        }
        Streams.forEachPair(
                wages.stream(),
                claims.stream(),
                (wage, claim) -> addClaim(
                        home, wage, claim.toBuilder().setFileNumber(fileNumber).build()));
    }

    private static Map<String, Long> sumAmounts(List<Wage> wages) {
        return wages.stream()
                .map(Wage::getClaim)
                .collect(Collectors.toMap(
                        WageClaim::getCurrency, WageClaim::getAmountMinor, LongMath::saturatedAdd, TreeMap::new));
    }

    /** The file keeps the hold in its payouts. Whatever the home shard had decided about it is lost, so it needs an approval. */
    private void holdFile(PayFileBook book, StoredPayFile.Builder file, List<Wage> wages) {
        PayoutHold hold = wages.getFirst().getHold();
        PaySchedule schedule = wages.getFirst().getClaim().getSchedule();
        file.setHold(hold).setReleaseAtMs(hold.getReleaseAtMs());
        if (HoldBook.findRelease(
                        homes.holds.getBook().getHold(file.getDeclaration().getPayRunId()), hold.getId())
                .isEmpty()) {
            homes.holds.holdFile(
                    book,
                    file,
                    hold.getId(),
                    new Holds.HeldFile(
                            schedule,
                            new ReleaseTimes.ReleaseTime(
                                    hold.getReleaseAtMs(),
                                    hold.getMovedPayDate().isEmpty() ? schedule.getPayDate() : hold.getMovedPayDate()),
                            true,
                            false,
                            wages.stream().map(Wage::getSubmittedBy).distinct().toList(),
                            wages.size(),
                            sumAmounts(wages),
                            List.of()));
        }
        book.putFile(file);
    }

    /** Such a payout is no row of the run's file, so a rerun of that file must not need its key. */
    private boolean isReplacementWithinRun(Wage wage) {
        WageClaim claim = wage.getClaim();
        ClaimIndex index = homes.getHomeOf(claim.getIdempotencyKey()).index();
        return !claim.getReplaces().isEmpty()
                && (wage.getReplacesWithinRun()
                        || Reissues.isReissue(claim.getIdempotencyKey(), claim.getReplaces())
                        || index.streamRunClaims(index.readManifest(claim.getReplaces()), wage.getPayRunId())
                                .findAny()
                                .isPresent());
    }

    private void addClaim(Home home, Wage wage, WageClaim claim) {
        String payRunId = wage.getPayRunId();
        ClaimIndex index = home.index();
        PayFileBook book = home.book();
        Claims manifest = index.readManifest(claim.getIdempotencyKey());
        if (index.streamRunClaims(manifest, payRunId).findAny().isEmpty() && !isReplacementWithinRun(wage)) {
            book.updateRun(payRunId, run -> run.setKeyCount(run.getKeyCount() + 1));
        }
        index.addPermanent(manifest, claim);
        index.addWage(index.readCandidates(claim), claim);
        book.getRows().allowCommit();
    }
}
