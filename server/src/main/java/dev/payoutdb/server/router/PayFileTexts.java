package dev.payoutdb.server.router;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileId;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text forms of a file's ID and of its findings. */
public final class PayFileTexts {
    private static final Pattern FILE_ID = Pattern.compile("([1-9]\\d{0,17})-([0-9a-f]{16})");

    private PayFileTexts() {}

    public static String formatFileId(PayFileId id) {
        return (id.getEmployer().isEmpty() ? "" : Employers.getPrefix(id.getEmployer())) + id.getNumber() + "-"
                + HexFormat.of().toHexDigits(id.getNonce());
    }

    public static Optional<PayFileId> parseFileId(String text) {
        String employer = Employers.parseEmployer(text);
        return Optional.of(FILE_ID.matcher(Employers.toLocalId(text)))
                .filter(Matcher::matches)
                .map(match -> PayFileId.newBuilder()
                        .setEmployer(employer.equals(Employers.DEFAULT) ? "" : employer)
                        .setNumber(Long.parseLong(match.group(1)))
                        .setNonce(HexFormat.fromHexDigitsToLong(match.group(2)))
                        .build());
    }

    public static String describeFinding(PayFileFinding finding) {
        String earlier = describeEarlier(finding);
        String key = finding.getIdempotencyKey();
        return switch (finding.getKind()) {
            case REPEATED_WAGE, UNRECOGNIZED ->
                "%s may repeat the wage of %s. %s"
                        .formatted(key, earlier, finding.getCause())
                        .strip();
            case CHANGED_RUN ->
                finding.hasEarlier()
                        ? "%s belongs to the pay run %s, so this run can neither count nor cancel it. Remove the row."
                                .formatted(key, finding.getEarlierPayRunId())
                        : "%s is new to a pay run that already has other keys.".formatted(key);
            case REASSIGNED_KEY ->
                "%s is the key of the account %s in an earlier file of this pay run, so the rows may be renumbered."
                        .formatted(key, finding.getEarlier().getAccountId());
            case RESPELLED_KEY ->
                "%s has the destination, and another spelling of the key, of %s.".formatted(key, earlier);
            case CANCELLED_RUN ->
                !finding.hasEarlier()
                        ? "%s has the account and the split of no row in the corrected pay run %s."
                                .formatted(key, finding.getEarlierPayRunId())
                        : "%s may be a wage of a cancelled pay run, and replaces none: compare it with %s. %s"
                                .formatted(key, earlier, finding.getCause())
                                .strip();
            case TOO_LATE -> "%s cannot correct %s. %s".formatted(key, earlier, finding.getCause());
        };
    }

    private static String describeEarlier(PayFileFinding finding) {
        return finding.getEarlier().getIdempotencyKey()
                + (finding.getIsSameFile()
                        ? " in the same file"
                        : finding.getEarlierPayRunId().isEmpty()
                                ? ", which is in no pay run"
                                : " in the pay run " + finding.getEarlierPayRunId());
    }

    /** @param finding has the key of the payout that was to be reissued */
    static String describeRepeatedReissue(PayFileFinding finding) {
        return "A reissue of %s may repeat the wage of %s. If that payout has paid the wage, write this one off. Otherwise pay a file with this key in replaces, and confirm its finding."
                .formatted(finding.getIdempotencyKey(), describeEarlier(finding));
    }

    /** Returns how a program that has declared no file gets past a finding of {@code kind}. */
    static String getRemedy(PayFileFinding.Kind kind) {
        return switch (kind) {
            case REPEATED_WAGE ->
                "If these are new wages, send allow_repeated_wages, or declare the run's whole file and confirm it.";
            case CANCELLED_RUN ->
                "Declare the run's whole file: with corrects if it corrects the cancelled run, after closing that run if no corrected file will follow, and otherwise confirm it.";
            case TOO_LATE -> "Declare the run's whole file without that row.";
            case CHANGED_RUN, REASSIGNED_KEY, RESPELLED_KEY, UNRECOGNIZED ->
                "If these are new wages, declare the run's whole file and confirm it.";
        };
    }
}
