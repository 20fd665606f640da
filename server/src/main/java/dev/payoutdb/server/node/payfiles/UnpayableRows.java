package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.CurrencyRules;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.payfiles.FileHold.Refusal;
import dev.payoutdb.server.node.payfiles.WageClient.Question;
import dev.payoutdb.server.node.state.payrun.ManifestTable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the first row of a file whose submission would be refused. The account's shard is asked only about a row that gives cause. */
final class UnpayableRows {
    private final Home home;
    private final StoredPayFile file;
    private final FileHold hold;
    private final LongSet replacedKeyHashes = new LongOpenHashSet(0);

    /** For the rows of the current page: a clause about each key that has another payout. */
    private final Map<WageClaim, String> conflictsByRow = new HashMap<>();

    /** The rows of the current page that break a rule for new payouts, and replay none. */
    private List<WageClaim> invalidRows = List.of();

    // The first refusal that applies to any file, to one that must be payable, and to one that would be held.
    private @Nullable Refusal anyFileRefusal;
    private @Nullable Refusal payableFileRefusal;
    private @Nullable Refusal heldFileRefusal;

    UnpayableRows(Home home, StoredPayFile file, FileHold hold) {
        this.home = home;
        this.file = file;
        this.hold = hold;
    }

    private Lookup.Builder createLookup(Subject subject, WageClaim row) {
        return Lookup.newBuilder()
                .setSubject(subject)
                .setIdempotencyKey(row.getIdempotencyKey())
                .setAccountId(row.getAccountId())
                .setPayRunId(file.getDeclaration().getPayRunId());
    }

    /** Returns the questions that {@link #findCreationRefusal} needs for the page of {@code rows}. */
    List<Question> createReplayQuestions(List<WageClaim> rows) {
        invalidRows = rows.stream()
                .map(this::applyAmountLimit)
                .filter(row -> !row.getCreationRefusal().isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
        return invalidRows.stream()
                .map(row -> new Question(createLookup(Subject.PAYOUT, row).build(), result -> {
                    if (result.getFound()) {
                        invalidRows.remove(row);
                    }
                }))
                .toList();
    }

    /** The router has checked the amount by its own topology file. */
    private WageClaim applyAmountLimit(WageClaim row) {
        return !row.getCreationRefusal().isEmpty()
                ? row
                : CurrencyRules.findExcess(
                                row.getCurrency(),
                                row.getAmountMinor(),
                                home.context().getSetting(Setting.MAX_AMOUNT_USD))
                        .map(rule -> row.toBuilder()
                                .setCreationRefusal("amount_minor " + rule)
                                .build())
                        .orElse(row);
    }

    Optional<Refusal> findCreationRefusal() {
        return invalidRows.stream()
                .findFirst()
                .map(row -> new Refusal(
                        Code.PRECONDITION_FAILED,
                        "payouts",
                        "The row with the key %s cannot be paid: %s. Correct or remove it. No row of this file was admitted."
                                .formatted(row.getIdempotencyKey(), row.getCreationRefusal())));
    }

    /** Returns the questions about a key that an earlier file has with other values, or in a cancelled run. */
    List<Question> createKeyQuestions(RowCheck check) {
        WageClaim row = check.getRow();
        if (!check.hasUsedKey()
                || file.getOrigin() != StoredPayFile.Origin.DECLARED
                || file.getDeclaration().getSalvaged()) {
            return List.of();
        }
        List<WageClaim> others = listAdmittedClaims(row);
        List<Question> questions = new ArrayList<>(0);
        if (others.stream().anyMatch(other -> !WageClaims.matchesAdmitted(row, other) || isCancelled(other))) {
            questions.add(new Question(
                    createLookup(Subject.PAYOUT, row).setRow(row).build(), result -> {
                        if (!result.getRowConflict().isEmpty()) {
                            conflictsByRow.put(row, result.getRowConflict());
                        }
                    }));
        }
        if (others.stream().anyMatch(other -> !other.getAccountId().equals(row.getAccountId()))) {
            questions.add(new Question(
                    createLookup(Subject.FOREIGN_KEY_CLAIM, row).build(), result -> {
                        if (result.getFound()) {
                            conflictsByRow.put(row, "belongs to another account");
                        }
                    }));
        }
        return questions;
    }

    private List<WageClaim> listAdmittedClaims(WageClaim row) {
        return home.index().readManifest(row.getIdempotencyKey()).live().stream()
                .filter(home.book()::isAdmitted)
                .toList();
    }

    private boolean isCancelled(WageClaim claim) {
        return home.book().getRun(home.book().getPayRunId(claim)).hasCancelledBy();
    }

    /** The questions about {@code checks} must be answered. */
    void addPage(List<RowCheck> checks) {
        for (RowCheck check : checks) {
            if (check.isKnown()) {
                continue;
            }
            if (anyFileRefusal == null) {
                anyFileRefusal = findHeldRowRefusal(check);
            }
            if (payableFileRefusal == null) {
                payableFileRefusal = findWriteRefusal(check);
            }
            if (heldFileRefusal == null && check.hasChangedKey()) {
                heldFileRefusal = createChangedKeyRefusal(check.getRow());
            }
        }
        conflictsByRow.clear();
    }

    /** Only an amendment may change a row that was held, because its approval covers the admitted values. */
    private @Nullable Refusal findHeldRowRefusal(RowCheck check) {
        WageClaim row = check.getRow();
        if (check.hasChangedKey()
                && listAdmittedClaims(row).stream()
                        .anyMatch(other -> home.book().getHold(other).getId() != 0 && !isCancelled(other))) {
            return createChangedKeyRefusal(row);
        }
        return check.findForeignHeldRunId()
                .map("That row is held in the pay run %s, and only a row of that run can amend it."::formatted)
                .map(cause -> createReplacementRefusal(row, cause))
                .orElse(null);
    }

    private @Nullable Refusal findWriteRefusal(RowCheck check) {
        WageClaim row = check.getRow();
        if (!check.getReplacementRefusal().isEmpty()) {
            return createReplacementRefusal(row, check.getReplacementRefusal());
        }
        if (check.isRepeatedKey()) {
            return file.getOrigin() == StoredPayFile.Origin.DECLARED
                    ? createUsedKeyRefusal(List.of(row), "an earlier row of the file has too")
                    : null;
        }
        if (!row.getReplaces().isEmpty() && !replacedKeyHashes.add(ManifestTable.hashKey(row.getReplaces()))) {
            return createSecondReplacementRefusal(row);
        }
        String conflict = conflictsByRow.get(row);
        return conflict == null ? null : createUsedKeyRefusal(List.of(row), conflict);
    }

    /** Returns why the file is refused whole. A salvaged one has rows that were acknowledged, so none of them delays another. */
    Optional<Refusal> findRefusal() {
        if (file.getDeclaration().getSalvaged()) {
            return Optional.empty();
        }
        return Optional.ofNullable(anyFileRefusal)
                .or(() -> Optional.ofNullable(heldFileRefusal).filter(_ -> hold.needsHold()))
                .or(() -> Optional.ofNullable(payableFileRefusal).filter(_ -> hold.requiresPayableRows()));
    }

    private static Refusal createChangedKeyRefusal(WageClaim row) {
        return new Refusal(
                Code.PRECONDITION_FAILED,
                "idempotency_key",
                "An earlier row has the key %s with another amount, date or destination. To change a held row, add one with a new key, and with the old key in replaces."
                        .formatted(row.getIdempotencyKey()));
    }

    static Refusal createReplacementRefusal(WageClaim row, String cause) {
        return new Refusal(
                Code.PRECONDITION_FAILED,
                "replaces",
                "The row with the key %s cannot replace %s. %s"
                        .formatted(row.getIdempotencyKey(), row.getReplaces(), cause));
    }

    static Refusal createSecondReplacementRefusal(WageClaim row) {
        return createReplacementRefusal(
                row,
                "Another row replaces it, and a payout has only one replacement. To divide a wage, leave replaces empty in its further rows.");
    }

    /** @param cause completes a sentence about the first of {@code rows} */
    static Refusal createUsedKeyRefusal(List<WageClaim> rows, String cause) {
        return new Refusal(
                Code.PRECONDITION_FAILED,
                "idempotency_key",
                "This file would never pay the row with the key %s, which %s. Remove that row, or give it a new key if its wage is unpaid.%s"
                        .formatted(
                                rows.getFirst().getIdempotencyKey(),
                                cause,
                                rows.size() == 1
                                        ? ""
                                        : " The same applies to at least %d further rows.".formatted(rows.size() - 1)));
    }
}
