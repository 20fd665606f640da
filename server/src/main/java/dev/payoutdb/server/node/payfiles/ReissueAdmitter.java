package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayFileReply.RunAdmission;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.proto.WageReply.Wage;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Candidates;
import dev.payoutdb.server.node.payfiles.WageClient.Question;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Compares one request's reissues with the employer's wages, and indexes them. Unlike the rows of a file, each is admitted or refused by
 * itself, and none is held, because it repeats an approved payout.
 */
final class ReissueAdmitter {
    private record Reissue(int requestIndex, WageClaim claim, List<WageClaim> chain) {}

    private final Home home;
    private final PayFileBook book;
    private final ClaimIndex index;
    private final PayFileRequest.Admission request;
    private final Consumer<Map<Integer, RunAdmission>> onCommitted;
    private final Map<Integer, RunAdmission> refusalsByIndex = new TreeMap<>();
    private final FileHold payTime;

    /** @param onCommitted gets the refused reissues by their index */
    ReissueAdmitter(Home home, PayFileRequest.Admission request, Consumer<Map<Integer, RunAdmission>> onCommitted) {
        this.home = home;
        book = home.book();
        index = home.index();
        this.request = request;
        this.onCommitted = onCommitted;
        payTime = new FileHold(home, StoredPayFile.getDefaultInstance());
    }

    /** It must run in a task of {@link HomeRows}. */
    void start() {
        Map<Integer, List<Integer>> indexesByShard = new TreeMap<>();
        IntStream.range(0, request.getReissuesCount())
                .forEach(requestIndex -> indexesByShard
                        .computeIfAbsent(
                                home.context()
                                        .getTopology()
                                        .getShardMap()
                                        .getAccountShard(request.getReissues(requestIndex)
                                                .getAccountId()),
                                _ -> new ArrayList<>())
                        .add(requestIndex));
        int[] openShardCount = {indexesByShard.size()};
        indexesByShard
                .values()
                .forEach(indexes -> lookUpChains(indexes, () -> {
                    if (--openShardCount[0] == 0) {
                        book.getRows().awaitCommit(() -> onCommitted.accept(refusalsByIndex));
                    }
                }));
    }

    /** Handles the reissues at {@code indexes}, which are of one shard, page by page. */
    private void lookUpChains(List<Integer> indexes, Runnable onComplete) {
        if (indexes.isEmpty()) {
            onComplete.run();
            return;
        }
        List<Integer> page = indexes.subList(0, Math.min(indexes.size(), WageClaims.PAGE_ROW_COUNT));
        Map<Long, List<Reissue>> reissuesByWageFile = new TreeMap<>();
        List<Question> questions = new ArrayList<>();
        for (int requestIndex : page) {
            WageClaim row = request.getReissues(requestIndex);
            Lookup lookup = Lookup.newBuilder()
                    .setIdempotencyKey(row.getReplaces())
                    .setAccountId(row.getAccountId())
                    .setReplacementKey(row.getIdempotencyKey())
                    .build();
            questions.add(new Question(lookup, result -> receiveChain(requestIndex, result, reissuesByWageFile)));
        }
        home.shards()
                .lookUp(
                        questions,
                        deliverResults -> book.getRows().queueTask(page.size(), () -> {
                            deliverResults.run();
                            reissuesByWageFile.values().forEach(this::admitReissues);
                            lookUpChains(indexes.subList(page.size(), indexes.size()), onComplete);
                        }),
                        shard -> book.getRows().queueTask(1, () -> {
                            indexes.forEach(requestIndex -> refuseAsUnavailable(requestIndex, shard));
                            onComplete.run();
                        }));
    }

    private void refuseAsUnavailable(int requestIndex, int shard) {
        refusalsByIndex.put(
                requestIndex,
                RunAdmission.newBuilder()
                        .setError(PayFileReplies.createError(
                                        Code.SHARD_UNAVAILABLE,
                                        "",
                                        "Shard %d is unavailable, and the comparison needs its payouts."
                                                .formatted(shard))
                                .getError())
                        .build());
    }

    private void receiveChain(int requestIndex, WageReply.Result result, Map<Long, List<Reissue>> reissuesByWageFile) {
        WageClaim row = request.getReissues(requestIndex);
        if (!result.getFound()) {
            // The router has read that payout, so a deposed primary has answered.
            refuseAsUnavailable(
                    requestIndex, home.context().getTopology().getShardMap().getAccountShard(row.getAccountId()));
            return;
        }
        List<WageClaim> chain = Lists.transform(result.getChainList(), Wage::getClaim);
        List<String> keys = Lists.transform(chain, WageClaim::getIdempotencyKey);
        long wageFileNumber = index.findWageFileNumber(keys);
        String payRunId = CollisionRules.findWageRunId(book, result.getChainList())
                .orElse(result.getChain(0).getPayRunId());
        // A stored reissue is a replay, and a payout without a file or a run is protected only by its key.
        if (result.hasStoredReplaces() || (wageFileNumber == 0 && payRunId.isEmpty())) {
            return;
        }
        String split = keys.reversed().stream()
                .flatMap(key -> index.readManifest(key).live().stream())
                .findFirst()
                .orElse(chain.getFirst())
                .getSplit();
        WageClaim claim = row.toBuilder()
                .clearAccountNumberSuffix()
                .setSplit(split)
                .setOriginalPayRunId(payRunId)
                .setWageFileNumber(wageFileNumber)
                .build();
        reissuesByWageFile
                .computeIfAbsent(wageFileNumber, _ -> new ArrayList<>())
                .add(new Reissue(requestIndex, claim, chain));
    }

    /** @param reissues have one wage file */
    private void admitReissues(List<Reissue> reissues) {
        List<WageClaim> admitted = new ArrayList<>();
        for (Reissue reissue : reissues) {
            if (compareReissue(reissue)) {
                admitted.add(reissue.claim());
            }
        }
        if (admitted.isEmpty() || request.getIsDryRun()) {
            return;
        }
        long fileNumber = home.createFile(
                        PayFileDeclaration.newBuilder().setSubmittedBy(request.getSubmittedBy()), Origin.IMPLICIT)
                .getId()
                .getNumber();
        book.addPage(fileNumber, 0, admitted);
        book.putFile(book.getFile(fileNumber).toBuilder()
                .setState(State.ADMITTED)
                .setAccountIndexedAttempt(0)
                .setReleasedAtMs(home.homes().getTimeMs()));
        for (WageClaim row : admitted) {
            WageClaim claim = row.toBuilder().setFileNumber(fileNumber).build();
            index.addWage(index.readCandidates(claim), claim);
            book.getRows().allowCommit();
        }
    }

    /** A sender who waives the finding for all its wages has stated that they are distinct. */
    private boolean wasWaived(WageClaim claim) {
        return book.getFile(CollisionRules.getWageFileNumber(claim))
                .getDeclaration()
                .getAllowRepeatedWages();
    }

    /** Returns whether {@code reissue} is admitted. */
    private boolean compareReissue(Reissue reissue) {
        WageClaim claim = reissue.claim();
        Candidates candidates = index.readCandidates(claim);
        CollisionRules rules = new CollisionRules(
                home, claim, payTime::isInWindow, other -> index.mayBeRenamed(claim, other, candidates));
        List<String> chainKeys = Lists.transform(reissue.chain(), WageClaim::getIdempotencyKey);
        List<WageClaim> repeated = candidates.listClaims().stream()
                .filter(other -> !CollisionRules.isInChain(claim, chainKeys, other)
                        && !rules.wasAdmittedBeside(other, reissue.chain())
                        && rules.isRepeatedWage(other))
                .toList();
        WageClaim newest = repeated.stream()
                .filter(other -> book.isAdmitted(other) && !(wasWaived(claim) && wasWaived(other)))
                .max(Comparator.comparingLong(WageClaim::getFileNumber))
                .orElse(null);
        if (newest != null) {
            refusalsByIndex.put(
                    reissue.requestIndex(),
                    RunAdmission.newBuilder()
                            .setFirstFinding(PayFileFinding.newBuilder()
                                    .setIdempotencyKey(claim.getReplaces())
                                    .setAccountId(claim.getAccountId())
                                    .setEarlier(newest)
                                    .setEarlierPayRunId(book.getPayRunId(newest)))
                            .build());
        } else if (!request.getIsDryRun()) {
            // A seal that has passed this wage has not seen the reissue.
            repeated.forEach(other -> home.seals().findSeal(other).ifPresent(FileSeal::restart));
        }
        return newest == null;
    }
}
