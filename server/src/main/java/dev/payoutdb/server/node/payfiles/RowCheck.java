package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.proto.WageReply.Wage;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Bucket;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Candidates;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Claims;
import dev.payoutdb.server.node.payfiles.Corrections.Match;
import dev.payoutdb.server.node.payfiles.WageClient.Question;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The comparison of one row of a file: its link to an earlier payout, its findings, and its claims. */
final class RowCheck {
    /** What the rows of one attempt share. */
    interface Attempt {
        StoredPayFile getFile();

        /** Returns the file's run as it was when the attempt began. */
        StoredRunFiles getRun();

        /** Returns whether some claims are indexed by their account. */
        boolean hasAccountClaims();

        FileHold getHold();

        /** Returns whether the seal may admit the file despite its findings. */
        boolean hasConfirmation();

        /** Reports that a row may be the same wage, or has the same key, as a claim of another file that is being compared. */
        void reportOverlap(WageClaim tentative);
    }

    private final Home home;
    private final PayFileBook book;
    private final ClaimIndex index;
    private final Attempt attempt;
    private final WageClaim row;
    private final RowFindings findings;
    private WageClaim claim;
    private @Nullable Match match;

    /** The stopped row of a cancelled run that this row pays, by a match or by its own {@code replaces}. */
    private @Nullable WageClaim original;

    private String originalRunId = "";

    /** The rows of the other corrected runs that may be the same wage, each with the answer of the account's shard. */
    private final Map<Match, WageReply.Result> otherVersions = new LinkedHashMap<>(0);

    /** The corrected rows that have no payout, so that a rerun under another employer may have paid them. */
    private final List<Match> unsubmittedOriginals = new ArrayList<>(0);

    private final List<String> storedOriginalKeys = new ArrayList<>(0);

    /** The row's chain of replacements. */
    private Set<String> chainKeys = Set.of();

    /** The runs of the payouts that the row's own {@code replaces} names. */
    private Set<String> chainRunIds = Set.of();

    /** The corrected runs whose rows at its destination it has accounted for. */
    private Set<String> exemptRunIds = Set.of();

    /** The payouts of that chain, and a corrected row that has none. */
    private final List<WageClaim> chainMembers = new ArrayList<>(0);

    /** Why each other correction of the wage that has a payout cannot be replaced, by its key. */
    private final Map<String, String> refusalsByRivalKey = new HashMap<>(0);

    /** The held row of the same run that this row replaces, with its hold. */
    private @Nullable WageClaim amended;

    /** The open hold's row that this row tries to replace from outside that row's run. */
    private @Nullable WageClaim foreignHeldRow;

    private String replacementRefusal = "";
    private boolean hasUsedKey;
    private boolean hasChangedKey;
    private boolean isKnown;
    private boolean isInRun;
    private boolean isDeclaredInRun;
    private boolean isRepeatedKey;

    RowCheck(Home home, Attempt attempt, int rowIndex, WageClaim row) {
        this.home = home;
        book = home.book();
        index = home.index();
        this.attempt = attempt;
        findings = new RowFindings(book, attempt, rowIndex, row);
        this.row = row;
        claim = row.toBuilder()
                .clearAccountNumberSuffix()
                .clearCreationRefusal()
                .setFileNumber(attempt.getFile().getId().getNumber())
                .setAttempt(attempt.getFile().getAttempt())
                .build();
    }

    private PayFileDeclaration getDeclaration() {
        return attempt.getFile().getDeclaration();
    }

    /** Returns the questions about the payouts whose wage the row replaces. */
    List<Question> createChainQuestions() {
        Lookup lookup = createChainLookup().orElse(null);
        if (lookup == null) {
            return List.of();
        }
        List<Question> questions = new ArrayList<>();
        if (match != null) {
            addOwnKeyQuestion(match, questions);
        }
        addRivalQuestions(match == null ? row.getReplaces() : match.original().getIdempotencyKey(), questions);
        questions.add(new Question(lookup, this::receiveChain));
        if (match != null) {
            for (Match version : home.corrections()
                    .reserveOtherVersions(claim, match, getDeclaration().getCorrectsList())) {
                addOwnKeyQuestion(version, questions);
                addRivalQuestions(version.original().getIdempotencyKey(), questions);
                questions.add(new Question(
                        lookup.toBuilder()
                                .setIdempotencyKey(version.getChainKey())
                                .setPayRunId(version.payRunId())
                                .build(),
                        result -> otherVersions.put(version, result)));
            }
        }
        return questions;
    }

    /** A corrected correction is looked up by the key that it replaces, and its own may have been paid outside that chain. The answers keep their order. */
    private void addOwnKeyQuestion(Match version, List<Question> questions) {
        String key = version.original().getIdempotencyKey();
        if (!version.getChainKey().equals(key)) {
            Lookup lookup = Lookup.newBuilder()
                    .setSubject(Subject.PAYOUT)
                    .setIdempotencyKey(key)
                    .setAccountId(row.getAccountId())
                    .build();
            questions.add(new Question(lookup, result -> {
                if (result.getFound()) {
                    storedOriginalKeys.add(key);
                }
            }));
        }
    }

    /** The correction of a row without a payout replaces nothing, so the original's chain does not show it. */
    private void addRivalQuestions(String originalKey, List<Question> questions) {
        home.corrections()
                .streamCorrectors(originalKey)
                .filter(book::isAdmitted)
                .map(WageClaim::getIdempotencyKey)
                .filter(key -> !key.equals(row.getIdempotencyKey()))
                .distinct()
                .forEach(key -> questions.add(new Question(
                        Lookup.newBuilder()
                                .setIdempotencyKey(key)
                                .setAccountId(row.getAccountId())
                                .setReplacementKey(row.getIdempotencyKey())
                                .build(),
                        result -> {
                            if (!result.getRefusal().isEmpty()) {
                                refusalsByRivalKey.put(key, result.getRefusal());
                            }
                        })));
    }

    private StoredRunHold getRunHold() {
        String payRunId = getDeclaration().getPayRunId();
        return home.holds().getBook().getHold(payRunId, book.getRun(payRunId));
    }

    private Optional<Lookup> createChainLookup() {
        if ((row.getReplaces().isEmpty() && getDeclaration().getCorrectsCount() == 0)
                || attempt.getRun().hasCancelledBy()
                || index.findAdmittedInRun(
                                index.readManifest(row.getIdempotencyKey()),
                                row,
                                getDeclaration().getPayRunId())
                        .isPresent()) {
            return Optional.empty();
        }
        Lookup.Builder lookup =
                Lookup.newBuilder().setAccountId(row.getAccountId()).setReplacementKey(row.getIdempotencyKey());
        if (!row.getReplaces().isEmpty()) {
            return Optional.of(lookup.setIdempotencyKey(row.getReplaces())
                    .setReplacementPayRunId(getDeclaration().getPayRunId())
                    .build());
        }
        Match found = home.corrections()
                .reserveMatch(claim, getDeclaration().getCorrectsList())
                .orElse(null);
        if (found == null) {
            return Optional.empty();
        }
        if (found.isAmbiguous()) {
            findings.addCollision(Kind.CANCELLED_RUN, List.of(found.original()));
            return Optional.empty();
        }
        match = found;
        return Optional.of(lookup.setIdempotencyKey(found.getChainKey())
                .setPayRunId(found.payRunId())
                .build());
    }

    private void receiveChain(WageReply.Result result) {
        List<Wage> chain = result.getChainList();
        chainKeys = new HashSet<>(Lists.transform(chain, wage -> wage.getClaim().getIdempotencyKey()));
        if (match == null) {
            chainKeys.add(row.getReplaces());
            boolean isValid = result.getFound() && result.getRefusal().isEmpty();
            boolean isKeyUsed =
                    result.hasStoredReplaces() && !result.getStoredReplaces().equals(row.getReplaces());
            if (result.getFound() && chain.getLast().hasHold() && !isKeyUsed) {
                findAmendedRow();
            }
            if (!isValid && !result.hasStoredReplaces()) {
                foreignHeldRow = index.readManifest(row.getReplaces()).live().stream()
                        .filter(other -> book.isAdmitted(other) && isHeldInOtherRun(other))
                        .findFirst()
                        .orElse(null);
            }
            replacementRefusal = findReplacementRefusal(result);
            claim = claim.toBuilder()
                    .setIsAmendment(amended != null)
                    .setIsRejected(!replacementRefusal.isEmpty())
                    .setOriginalPayRunId(CollisionRules.findWageRunId(book, chain)
                            .orElse(chain.isEmpty() ? "" : chain.getFirst().getPayRunId()))
                    .build();
            joinChain(chain.stream().map(Wage::getClaim));
            chainRunIds = new HashSet<>(Lists.transform(chain, Wage::getPayRunId));
            chainRunIds.remove("");
            findRivalCorrections(row.getReplaces());
            if (isValid && book.getRun(chain.getLast().getPayRunId()).hasCancelledBy()) {
                Wage last = chain.getLast();
                setOriginal(
                        index.streamRunClaims(
                                        index.readManifest(last.getClaim().getIdempotencyKey()), last.getPayRunId())
                                .findFirst()
                                .orElse(last.getClaim()),
                        last.getPayRunId());
            }
        } else if (result.getFound() || !match.isGuessed()) {
            chainKeys.add(match.original().getIdempotencyKey());
            joinChain(Stream.concat(Stream.of(match.original()), chain.stream().map(Wage::getClaim)));
            if (chainMembers.stream()
                    .anyMatch(member -> member.getDestinationHash().equals(row.getDestinationHash()))) {
                exemptRunIds = new HashSet<>(getDeclaration().getCorrectsList());
            }
            String originalKey = match.original().getIdempotencyKey();
            claim = claim.toBuilder()
                    .setWageKey(home.corrections().getWageKey(originalKey))
                    .setOriginalPayRunId(
                            CollisionRules.findWageRunId(book, chain).orElse(""))
                    .build();
            linkCorrection(match, result);
            findRivalCorrections(originalKey);
            setOriginal(match.original(), match.payRunId());
        }
        if (result.hasUnlinkedPayout()
                && getDeclaration().getCorrectsCount() > 0
                && !findings.hasFinding(Kind.TOO_LATE)) {
            findings.addFinding(
                    Kind.CANCELLED_RUN,
                    result.getUnlinkedPayout().getClaim(),
                    "",
                    "That payout was rebuilt from the bank's receipt, and may have paid this wage. Pay its file again under its own ID, which sends nothing.");
        }
    }

    /** Returns why the account's shard would refuse the row's own {@code replaces}, or the empty string. */
    private String findReplacementRefusal(WageReply.Result result) {
        if (result.hasStoredReplaces()) {
            return result.getStoredReplaces().equals(row.getReplaces()) ? "" : "Another payout has the row's key.";
        }
        if (!result.getFound()) {
            return "This account has no payout with that key.";
        }
        return amended == null ? result.getRefusal() : result.getAmendmentRefusal();
    }

    /** @param members begin with the oldest */
    private void joinChain(Stream<WageClaim> members) {
        members.forEach(chainMembers::add);
        claim = claim.toBuilder()
                .setWageFileNumber(
                        index.findWageFileNumber(Lists.transform(chainMembers, WageClaim::getIdempotencyKey)))
                .build();
    }

    /** A row that replaces a held one of its run amends it. That one must have a payout, or this row would be refused. */
    private void findAmendedRow() {
        String payRunId = getDeclaration().getPayRunId();
        StoredRunHold hold = getRunHold();
        WageClaim held = index.streamRunClaims(index.readManifest(row.getReplaces()), payRunId)
                .filter(other -> other.getAccountId().equals(row.getAccountId())
                        && hold.getOpenIdsList().contains(book.getHold(other).getId()))
                .findFirst()
                .orElse(null);
        // A row with a used key can get no payout, so it must not cancel the original.
        if (held == null
                || index.readManifest(row.getIdempotencyKey()).live().stream().anyMatch(book::isAdmitted)) {
            return;
        }
        amended = held.toBuilder().setHold(book.getHold(held)).build();
        if (Amendments.isAmended(hold, row.getReplaces())) {
            findings.addFinding(
                    Kind.TOO_LATE,
                    held,
                    payRunId,
                    "Another row has amended it. Submit that row if it has no payout, and put its key into replaces.");
        }
    }

    private boolean isHeldInOtherRun(WageClaim other) {
        long holdId = book.getHold(other).getId();
        if (holdId == 0 || book.getPayRunId(other).equals(getDeclaration().getPayRunId())) {
            return false;
        }
        StoredRunHold hold = home.holds().getBook().getHold(book.getPayRunId(other));
        return !hold.hasCancelledBy() && hold.getOpenIdsList().contains(holdId);
    }

    private void setOriginal(WageClaim stopped, String payRunId) {
        original = stopped;
        originalRunId = payRunId;
        StoredRunFiles corrected = book.getRun(payRunId);
        if ((corrected.getHasImportedClosure() || corrected.getHasUnlistedKeys())
                && !findings.hasFinding(Kind.TOO_LATE)) {
            findings.addFinding(
                    Kind.CANCELLED_RUN,
                    stopped,
                    payRunId,
                    "A correction that the cluster has no record of may have paid this wage.");
        }
    }

    /** Adds a finding unless the wage of {@code version} is unpaid, and only a correction can still pay it. */
    private void checkStopped(Match version, WageReply.Result result) {
        String key = version.original().getIdempotencyKey();
        if (result.getFound()) {
            Wage last = result.getChainList().getLast();
            if (!result.getRefusal().isEmpty()) {
                findings.addFinding(Kind.TOO_LATE, last.getClaim(), last.getPayRunId(), result.getRefusal());
            }
            if (version.getChainKey().equals(key)
                    || result.getChainList().stream()
                            .anyMatch(member ->
                                    member.getClaim().getIdempotencyKey().equals(key))) {
                return;
            }
        } else if (!result.getIsRunCancelled()) {
            findings.addFinding(
                    Kind.TOO_LATE,
                    version.original(),
                    version.payRunId(),
                    "The account's shard lacks the run's cancellation. Cancel the run again.");
        }
        if (storedOriginalKeys.contains(key)) {
            findings.addFinding(
                    Kind.CANCELLED_RUN,
                    version.original(),
                    version.payRunId(),
                    "That row's key was also sent outside its run, which may have paid this wage.");
        }
        unsubmittedOriginals.add(version);
        // The key is unused, so a file of any run that is not cancelled can still pay it.
        findings.addCollision(
                Kind.CANCELLED_RUN,
                findings.selectCounted(index.readManifest(version.original().getIdempotencyKey()).live().stream()
                        .filter(other -> !other.getIdempotencyKey().equals(row.getIdempotencyKey())
                                && !book.getRun(book.getPayRunId(other)).hasCancelledBy())));
    }

    Stream<WageClaim> streamUnsubmittedOriginals() {
        return unsubmittedOriginals.stream().map(Match::original);
    }

    /** Adds a finding if another employer has the payment of one of {@link #streamUnsubmittedOriginals}. */
    void receiveForeignPayments(Set<WageClaim> foreignPayments) {
        unsubmittedOriginals.stream()
                .filter(version -> foreignPayments.contains(version.original()))
                .forEach(version -> findings.addFinding(
                        Kind.CANCELLED_RUN,
                        version.original(),
                        version.payRunId(),
                        "That row was also sent under another employer, which may have paid this wage."));
    }

    private void checkOtherVersions() {
        otherVersions.forEach((version, result) -> {
            if (!chainKeys.contains(version.getChainKey())) {
                checkStopped(version, result);
                findRivalCorrections(version.original().getIdempotencyKey());
            }
        });
    }

    private void linkCorrection(Match found, WageReply.Result result) {
        if (result.hasStoredReplaces()) {
            // The row is a replay. Its original may have got or lost its payout since, so a new link could differ.
            claim = claim.toBuilder()
                    .setReplaces(result.getStoredReplaces())
                    .setIsMatched(!result.getStoredReplaces().isEmpty())
                    .build();
            return;
        }
        checkStopped(found, result);
        if (result.getFound()) {
            String replaces = result.getChainList().getLast().getClaim().getIdempotencyKey();
            claim = claim.toBuilder().setReplaces(replaces).setIsMatched(true).build();
        }
    }

    /**
     * Another correction of the wage has no payout in its chain, so only the home shard knows of it. It may still be submitted, or may
     * have been paid without its run or under another employer, where it replaces nothing.
     */
    private void findRivalCorrections(String originalKey) {
        List<WageClaim> rivals = findings.selectCounted(home.corrections()
                .streamCorrectors(originalKey)
                .filter(rival -> !rival.getIdempotencyKey().equals(row.getIdempotencyKey())
                        && !chainKeys.contains(rival.getIdempotencyKey())));
        for (WageClaim rival : rivals) {
            String refusal = refusalsByRivalKey.get(rival.getIdempotencyKey());
            if (refusal != null) {
                findings.addFinding(
                        Kind.TOO_LATE, rival, book.getPayRunId(rival), "It has corrected this wage. " + refusal);
                return;
            }
        }
        findings.addCollision(Kind.CANCELLED_RUN, rivals);
    }

    /** Compares the row with the index, and adds its claims. */
    void compareAndClaim() {
        checkOtherVersions();
        String payRunId = getDeclaration().getPayRunId();
        Claims manifest = index.readManifest(row.getIdempotencyKey());
        List<WageClaim> sameKeyClaims = findings.selectCounted(manifest.live().stream());
        isRepeatedKey = sameKeyClaims.stream().anyMatch(findings::isOwn);
        isInRun = !payRunId.isEmpty()
                && index.streamRunClaims(manifest, payRunId).findAny().isPresent();
        isDeclaredInRun = isInRun && index.isDeclared(manifest, payRunId);
        Optional<WageClaim> admitted = index.findAdmittedInRun(manifest, row, payRunId);
        isKnown = admitted.isPresent();
        if (admitted.isPresent()) {
            findings.clear();
            claim = admitted.get().toBuilder()
                    .setFileNumber(claim.getFileNumber())
                    .setAttempt(claim.getAttempt())
                    .build();
            if (book.getHold(admitted.get()).getId() != 0) {
                claim = claim.toBuilder().setHold(book.getHold(admitted.get())).build();
            }
            if (isInRun && !isRepeatedKey && addsDeclaredKey()) {
                index.addPermanent(manifest, claim);
            }
            if (!attempt.getRun().hasCancelledBy()) {
                findLaterRepetitions(admitted.get());
            }
            return;
        }
        if (!sameKeyClaims.isEmpty()) {
            compareUsedKey(manifest, sameKeyClaims);
        }
        index.addPermanent(manifest, claim);
        Candidates candidates = index.readCandidates(claim);
        CollisionRules rules = createRules(claim, candidates);
        findCollisions(candidates, rules);
        findUnlinkedCorrection(candidates, rules);
        findUnexpectedRow();
        findings.dropConfirmableIfTooLate();
        index.addWage(candidates, claim);
    }

    private CollisionRules createRules(WageClaim compared, Candidates candidates) {
        return new CollisionRules(
                home,
                compared,
                attempt.getHold()::isInWindow,
                other -> index.mayBeRenamed(compared, other, candidates));
    }

    /** An admitted row may have no payout, because its client was killed or its shard lost it. Another file may have paid it since. */
    private void findLaterRepetitions(WageClaim admitted) {
        long admittedAtMs = book.getFile(admitted).getReleasedAtMs();
        Predicate<WageClaim> isLater = other -> book.isAdmitted(other)
                && other.getFileNumber() != admitted.getFileNumber()
                && book.getFile(other).getReleasedAtMs() >= admittedAtMs
                && !isExempt(other);
        Candidates candidates = index.readCandidates(claim);
        List<WageClaim> laterClaims =
                candidates.listClaims().stream().filter(isLater).toList();
        if (!laterClaims.isEmpty()) {
            CollisionRules rules = createRules(
                    claim.toBuilder()
                            .setWageFileNumber(CollisionRules.getWageFileNumber(admitted))
                            .build(),
                    candidates);
            addRepeatedWages(laterClaims, rules);
            findings.addCollision(
                    Kind.CANCELLED_RUN,
                    laterClaims.stream()
                            .filter(other -> (Corrections.isUnmatched(admitted) || Corrections.isUnmatched(other))
                                    && mayCorrectSameWage(
                                            other, getDeclaration().getCorrectsList(), rules))
                            .toList());
        }
        // With a link, the account's shard refuses the second replacement.
        if (!admitted.getWageKey().isEmpty() && admitted.getReplaces().isEmpty()) {
            findings.addCollision(
                    Kind.CANCELLED_RUN,
                    home.corrections()
                            .streamCorrectors(admitted.getWageKey())
                            .filter(isLater)
                            .toList());
        }
    }

    /** The key is in another file, but may have no payout. So the row is compared like a new one, and keeps that file's link. */
    private void compareUsedKey(Claims manifest, List<WageClaim> sameKeyClaims) {
        hasUsedKey = true;
        // A rebuilt claim may lack values, and a cancelled run's key may be unused.
        hasChangedKey = sameKeyClaims.stream()
                .anyMatch(other -> !WageClaims.matchesAdmitted(row, other)
                        && !other.getIsRejected()
                        && book.getFile(other).getOrigin() != Origin.REBUILT
                        && !book.getRun(book.getPayRunId(other)).hasCancelledBy());
        // The run could neither count nor cancel another run's payout, so adding the row would leave it incomplete for
        // good.
        if (getDeclaration().getAddRows() && attempt.getRun().getKeyCount() > 0 && !isInRun) {
            findings.addCollision(
                    Kind.CHANGED_RUN,
                    sameKeyClaims.stream()
                            .filter(other -> !findings.isOwn(other)
                                    && !book.getPayRunId(other).isEmpty())
                            .toList());
        }
        String payRunId = getDeclaration().getPayRunId();
        // Unless the key has a payout already, this row would be sent without the other run's date and approval.
        findings.addCollision(
                Kind.REPEATED_WAGE,
                sameKeyClaims.stream().filter(this::isHeldInOtherRun).toList());
        if (attempt.getFile().getOrigin() == Origin.DECLARED && !payRunId.isEmpty()) {
            findings.addCollision(
                    Kind.REASSIGNED_KEY,
                    index.streamRunClaims(manifest, payRunId)
                            .filter(other -> !other.getAccountId().equals(row.getAccountId()))
                            .toList());
        }
        if (chainKeys.isEmpty()) {
            // A router asks for the link of a payout only if that has a run.
            index.findAdmitted(manifest, row)
                    .filter(_ -> !payRunId.isEmpty())
                    .ifPresent(other -> claim = claim.toBuilder()
                            .setReplaces(other.getReplaces())
                            .setIsMatched(other.getIsMatched())
                            .setWageKey(other.getWageKey())
                            .setWageFileNumber(other.getWageFileNumber())
                            .build());
            if (!attempt.getRun().hasCancelledBy()) {
                findRivalCorrections(row.getIdempotencyKey());
            }
        }
    }

    private void findCollisions(Candidates candidates, CollisionRules rules) {
        Collection<WageClaim> claims = candidates.listClaims();
        List<WageClaim> cancelled = listUnansweredCancellations(candidates.destination(), exemptRunIds);
        if (attempt.hasAccountClaims()) {
            Bucket unlocated = index.readDestination(WageClaims.locateByAccount(claim));
            claims = Stream.concat(claims.stream(), unlocated.streamClaims())
                    .distinct()
                    .toList();
            // A correction is matched by its account, and may change the destination.
            if (cancelled.isEmpty()) {
                cancelled =
                        listUnansweredCancellations(unlocated, getDeclaration().getCorrectsList());
            }
        }
        if (!claims.isEmpty()) {
            List<WageClaim> others = claims.stream()
                    .filter(other -> !isExempt(other) && !isOtherRowOfCorrectedRun(other, rules))
                    .toList();
            addRepeatedWages(
                    others.stream()
                            .filter(other -> !rules.wasAdmittedBeside(other, chainMembers))
                            .toList(),
                    rules);
            findings.addCollision(
                    Kind.RESPELLED_KEY, findings.selectCounted(others.stream().filter(rules::isRespelled)));
            findUnmatchedCorrections(others, rules);
        }
        findings.addCollision(Kind.CANCELLED_RUN, cancelled);
    }

    /** @param answeredRunIds the cancelled runs whose rows in {@code bucket} this row has accounted for */
    private List<WageClaim> listUnansweredCancellations(Bucket bucket, Collection<String> answeredRunIds) {
        List<WageClaim> cancelled = bucket.inline().stored().getCancelledClaimsList();
        return cancelled.isEmpty() || !row.getReplaces().isEmpty()
                ? List.of()
                : cancelled.stream()
                        .filter(other ->
                                !answeredRunIds.contains(book.getPayRunId(other)) && isUnansweredCancellation(other))
                        .toList();
    }

    /** A confirmed row that matched no stopped wage may have paid this one, with another split or account. */
    private void findUnmatchedCorrections(List<WageClaim> others, CollisionRules rules) {
        if (originalRunId.isEmpty() || findings.hasFinding(Kind.TOO_LATE)) {
            return;
        }
        findings.addCollision(
                Kind.CANCELLED_RUN,
                findings.selectCounted(others.stream()
                        .filter(other -> !findings.isOwn(other)
                                && Corrections.isUnmatched(other)
                                && mayCorrectSameWage(other, List.of(originalRunId), rules))),
                "That row has corrected the same run without matching a wage.");
    }

    private boolean mayCorrectSameWage(WageClaim other, List<String> correctedRunIds, CollisionRules rules) {
        return !Collections.disjoint(book.getFile(other).getDeclaration().getCorrectsList(), correctedRunIds)
                && (rules.hasAccount(other)
                        || (!rules.sharesRun(other) && other.getSplit().equals(row.getSplit())));
    }

    /** A correction of a release before 0.7.0, or one whose file is lost, may be known only as a later payout to the account or the destination. */
    private void findUnlinkedCorrection(Candidates candidates, CollisionRules rules) {
        if (original == null || findings.hasFinding(Kind.TOO_LATE)) {
            return;
        }
        long originalAtMs = book.getFile(original).getReleasedAtMs();
        findings.addCollision(
                Kind.CANCELLED_RUN,
                candidates.listClaims().stream()
                        .filter(other -> book.getFile(other).getOrigin() == Origin.REBUILT
                                // A lost run may be submitted again, so a payout without a run can precede its
                                // original.
                                && (book.getFile(other).getReleasedAtMs() >= originalAtMs
                                        || book.getPayRunId(other).isEmpty())
                                && (rules.hasDestination(other)
                                        || other.getSplit().equals(row.getSplit()))
                                && !isExempt(other)
                                && !isOtherRowOfCorrectedRun(other, rules)
                                && !chainRunIds.contains(book.getPayRunId(other)))
                        .toList());
    }

    private void findUnexpectedRow() {
        // A row that corrects nothing may be a too-late wage with another account and destination.
        if (getDeclaration().getCorrectsCount() > 0
                && chainKeys.isEmpty()
                && !findings.hasFinding(Kind.CANCELLED_RUN)) {
            findings.addUnexpectedRow(Kind.CANCELLED_RUN, getDeclaration().getCorrects(0));
        }
        StoredRunFiles run = attempt.getRun();
        if (attempt.getFile().getOrigin() == Origin.DECLARED
                && (run.getKeyCount() > 0 || run.getHasUnlistedKeys())
                && !isInRun
                && !getDeclaration().getAddRows()
                && row.getReplaces().isEmpty()
                && chainKeys.isEmpty()) {
            findings.addUnexpectedRow(Kind.CHANGED_RUN, "");
        }
    }

    /** A row collides with neither its chain nor a correction of its run. Its run is then cancelled, and sends nothing. */
    private boolean isExempt(WageClaim other) {
        return CollisionRules.isInChain(row, chainKeys, other)
                || book.getFile(other)
                        .getDeclaration()
                        .getCorrectsList()
                        .contains(getDeclaration().getPayRunId())
                || correctsOtherWageOfSameRun(other);
    }

    /**
     * Each row of a corrected run is matched by itself, or else its correction has a finding. But an equal row that another file added to
     * the original's run may have paid the same wage.
     */
    private boolean isOtherRowOfCorrectedRun(WageClaim other, CollisionRules rules) {
        String payRunId = book.getPayRunId(other);
        if (findings.isOwn(other) || !row.getReplaces().isEmpty()) {
            return false;
        }
        boolean repeatsOriginal = match != null
                && payRunId.equals(match.payRunId())
                && book.getFile(other).getDeclaration().getAddRows()
                && CollisionRules.getWageFileNumber(other) != claim.getWageFileNumber()
                && other.getAccountId().equals(row.getAccountId())
                && other.getSplit().equals(row.getSplit());
        return !repeatsOriginal
                && (exemptRunIds.contains(payRunId)
                        || (!rules.hasDestination(other)
                                && getDeclaration().getCorrectsList().contains(payRunId)));
    }

    /** Two wages that a cancelled run paid to one destination stay two wages, also if two files correct them. */
    private boolean correctsOtherWageOfSameRun(WageClaim other) {
        return match != null
                && exemptRunIds.contains(match.payRunId())
                && !other.getWageKey().isEmpty()
                && !other.getWageKey().equals(claim.getWageKey())
                && book.getFile(other).getDeclaration().getCorrectsList().contains(match.payRunId());
    }

    private void addRepeatedWages(List<WageClaim> others, CollisionRules rules) {
        boolean isWaived = getDeclaration().getAllowRepeatedWages();
        List<WageClaim> matches = others.stream()
                // A file that is being compared must still see this one, unless it waives the finding too.
                .filter(other -> !isWaived
                        || (!book.isAdmitted(other)
                                && !book.getFile(other).getDeclaration().getAllowRepeatedWages()))
                .filter(other -> rules.isRepeatedWage(other)
                        || (rules.hasDestination(other)
                                && !rules.sharesRun(other)
                                && (followsLossOfRow(other) || meetsPartOfLostFile(other))))
                .toList();
        // Such a row is refused or a replay, whatever other seals decide. Waiting for each of them would take quadratic
        // time.
        boolean isDecided = !attempt.hasConfirmation() && matches.stream().anyMatch(book::isAdmitted);
        List<WageClaim> repeated = findings.selectCounted(
                matches.stream().filter(other -> !isDecided || findings.isOwn(other) || book.isAdmitted(other)));
        if (!isWaived && !repeated.isEmpty()) {
            findings.addCollision(
                    Kind.REPEATED_WAGE, repeated, rules.describeRepetition(RowFindings.findNewest(repeated)));
        }
    }

    /** Whoever paid a lost wage again could not be warned, and the row's period may be lost. So any amount is a repetition. */
    private boolean followsLossOfRow(WageClaim other) {
        StoredPayFile otherFile = book.getFile(other);
        return getDeclaration().getSalvaged()
                && !otherFile.getDeclaration().getSalvaged()
                && otherFile.getOrigin() != Origin.REBUILT
                && (!book.isAdmitted(other)
                        || otherFile.getFollowsLoss()
                        || otherFile.getReleasedAtMs()
                                >= home.context()
                                        .getState()
                                        .getLedgers()
                                        .findDataLossTimeMs()
                                        .orElse(Long.MAX_VALUE));
    }

    private boolean meetsPartOfLostFile(WageClaim other) {
        return CollisionRules.mayRepeatLostFile(book.getFile(claim), book.getFile(other))
                && attempt.getHold().isInWindow(other);
    }

    private boolean isUnansweredCancellation(WageClaim other) {
        String payRunId = book.getPayRunId(other);
        return !payRunId.equals(getDeclaration().getPayRunId())
                && (getDeclaration().getCorrectsList().contains(payRunId) || book.isOpenCancelled(payRunId));
    }

    RowFindings getFindings() {
        return findings;
    }

    WageClaim getRow() {
        return row;
    }

    Optional<WageClaim> getAmendedRow() {
        return Optional.ofNullable(amended);
    }

    /** Returns whether an admitted file of the run has the same row. */
    boolean isKnown() {
        return isKnown;
    }

    /** Returns the held run whose row this one tries to amend from outside that run. */
    Optional<String> findForeignHeldRunId() {
        return Optional.ofNullable(foreignHeldRow).filter(_ -> amended == null).map(book::getPayRunId);
    }

    /** Returns whether the row is new to its run, and an earlier row has its key. */
    boolean hasUsedKey() {
        return hasUsedKey;
    }

    /** Returns whether an earlier row, which has or will get the payout, has this key with other values. */
    boolean hasChangedKey() {
        return hasChangedKey;
    }

    /** Returns why the row's own {@code replaces} is invalid, or the empty string. */
    String getReplacementRefusal() {
        return replacementRefusal;
    }

    boolean isCorrection() {
        return !isKnown && row.getReplaces().isEmpty() && (!chainKeys.isEmpty() || claim.getIsMatched());
    }

    /** Returns whether an earlier row of the file has the same key. */
    boolean isRepeatedKey() {
        return isRepeatedKey;
    }

    boolean isInRun() {
        return isInRun;
    }

    /** Returns whether the run, which does not yet, must have a payout with this key to be complete. */
    boolean addsDeclaredKey() {
        return !isDeclaredInRun && !claim.getIsRejected();
    }
}
