package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The bytes of a report, and what they show without being well-formed. */
final class ReportContent {
    private static final Pattern TEMPORARY_NAME =
            Pattern.compile("(?is)(.*/)?\\.[^/]*|.*\\.(part|filepart|partial|tmp|temp)");
    private static final Pattern ACKNOWLEDGEMENT_NAME = Pattern.compile("(?is).*\\.csv(\\.[a-z0-9]+)?");
    private static final Pattern FIRST_RECORD = Pattern.compile("[\\x00-\\x20]*[1569][ 0-9]");

    private final byte[] bytes;
    private final String hash;

    ReportContent(byte[] bytes) {
        this.bytes = bytes;
        hash = Hashing.sha256().hashBytes(bytes).toString();
    }

    /** Returns whether {@code name} is one under which an upload is unfinished, and which the bank then renames. */
    static boolean isTemporaryName(String name) {
        return TEMPORARY_NAME.matcher(name).matches();
    }

    static boolean isAcknowledgementName(String name) {
        return ACKNOWLEDGEMENT_NAME.matcher(name).matches();
    }

    byte[] getBytes() {
        return bytes;
    }

    String getHash() {
        return hash;
    }

    /** Returns the bytes without a byte-order mark, and in UTF-8 if that mark was one of UTF-16. */
    byte[] removeByteOrderMark() {
        if (hasPrefix("\u00FF\u00FE") || hasPrefix("\u00FE\u00FF")) {
            return new String(bytes, StandardCharsets.UTF_16).getBytes(StandardCharsets.UTF_8);
        }
        return hasPrefix("\u00EF\u00BB\u00BF") ? Arrays.copyOfRange(bytes, 3, bytes.length) : bytes;
    }

    private boolean hasPrefix(String latin1Text) {
        return new String(bytes, 0, Math.min(bytes.length, latin1Text.length()), StandardCharsets.ISO_8859_1)
                .equals(latin1Text);
    }

    private String decodeText() {
        return new String(removeByteOrderMark(), StandardCharsets.ISO_8859_1);
    }

    /** Returns the format of a file that is certainly neither NACHA nor CSV. */
    Optional<String> findOtherFormat() {
        if (hasPrefix("%PDF-")) {
            return Optional.of("a PDF document");
        }
        if (hasPrefix("PK\u0003\u0004") || hasPrefix("\u001F\u008B")) {
            return Optional.of("a compressed file or a workbook");
        }
        if (hasPrefix("-----BEGIN PGP")) {
            return Optional.of("a PGP message");
        }
        return hasPrefix("<") ? Optional.of("an XML or HTML document") : Optional.empty();
    }

    /** Returns whether this is a document for people, by both its name and its content. */
    boolean isPdfDocument(String name) {
        return hasPrefix("%PDF-") && Ascii.toLowerCase(name).endsWith(".pdf");
    }

    /** Returns whether this could be a report or the beginning of one. */
    boolean mayBeReport(String name, BankReferences references) {
        String text = decodeText();
        return text.isBlank()
                || isAcknowledgementName(name)
                || FIRST_RECORD.matcher(text).lookingAt()
                || findSubjects(references).findAny().isPresent();
    }

    /** Returns the ascending numbers of the payment files that it names. */
    long[] listFileNumbers(BankReferences references) {
        return Pattern.compile(references.getPrefix() + "-([0-9]{8})")
                .matcher(decodeText())
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .distinct()
                .sorted()
                .toArray();
    }

    /** Returns the ordinals of the bank references that it has. */
    LongStream findOrdinals(BankReferences references) {
        return findSubjects(references).flatMapToLong(subject -> references.parseOrdinal(subject).stream());
    }

    boolean hasSubject(BankReferences references) {
        return findSubjects(references).findAny().isPresent();
    }

    /** Returns whether this continues {@code earlier}, or has what each of its lines says that could stop a replacement. */
    boolean hasSubjectsOf(ReportContent earlier, BankReferences references) {
        if (decodeText().startsWith(earlier.decodeText())) {
            return true;
        }
        long[] hashes = hashLineSubjects(references).sorted().toArray();
        return earlier.hashLineSubjects(references).allMatch(hash -> Arrays.binarySearch(hashes, hash) >= 0);
    }

    private LongStream hashLineSubjects(BankReferences references) {
        Pattern pattern = compileSubjectPattern(references);
        return decodeText()
                .lines()
                .map(line ->
                        pattern.matcher(line).results().map(MatchResult::group).collect(Collectors.joining(" ")))
                .filter(subjects -> !subjects.isEmpty())
                .mapToLong(ReportContent::hashText);
    }

    private Stream<String> findSubjects(BankReferences references) {
        return compileSubjectPattern(references).matcher(decodeText()).results().map(MatchResult::group);
    }

    private static Pattern compileSubjectPattern(BankReferences references) {
        return Pattern.compile(
                references.getPrefix() + "(?:[0-9]{12}|-[0-9]{8})|7(?:99R|98C)[0-9]{17}|(?i:settled|duplicate)");
    }

    private static long hashText(String text) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(Ascii.toUpperCase(text))
                .asLong();
    }
}
