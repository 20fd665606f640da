package dev.payoutdb.cli.pay;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker of one pay run by the destination, whatever the account ID. Many workers of a large run share a bank and the visible
 * digits, so a match also needs the holder, or the amount and a part of the holder. It is thread-safe once all payouts are added.
 */
final class PayeeIndex {
    /** The API masks the rest of an account number. */
    private static final int VISIBLE_CHARACTER_COUNT = 4;

    private static final String MASKED_DIGITS = "*".repeat(VISIBLE_CHARACTER_COUNT);

    /** Fields that more accounts share identify none of them, and comparing each row with them all takes quadratic time. */
    private static final int MAX_MATCH_COUNT = 8;

    /** An account of the run, with the canonical words of a holder. */
    private record Account(String accountId, List<String> words) {}

    /** The fields of a payout. The index stores their hashes, because a run may have millions of payouts. */
    private record Payee(String routingNumber, String digits, List<String> words, long amountMinor, String currency) {
        Payee(Destination destination, long amountMinor, String currency) {
            this(
                    IdentifierSpelling.canonicalize(destination.routingNumber()),
                    getVisibleDigits(destination),
                    listHolderWords(destination),
                    amountMinor,
                    currency);
        }

        long hashWage() {
            return hashFields(routingNumber, digits, words, amountMinor, currency);
        }

        long hashHolder() {
            return hashFields(routingNumber, digits, words);
        }

        /** Returns a hash of the bank and the amount with each word of the holder, except initials. */
        LongStream hashWords() {
            return words.stream()
                    .filter(word -> word.length() > 1)
                    .distinct()
                    .mapToLong(word -> hashFields(routingNumber, word, amountMinor, currency));
        }

        long hashWithDigits(long wordHash) {
            return hashFields(wordHash, digits);
        }
    }

    private final Set<String> accountIds = new ObjectOpenHashSet<>();
    private final Long2ObjectMap<Set<Account>> accountsByHash = new Long2ObjectOpenHashMap<>();
    private final Long2IntOpenHashMap payoutCountsByWordHash = new Long2IntOpenHashMap();

    /** Call it for stopped payouts too, so that their workers are not taken for others. */
    void addPayout(String accountId, @Nullable Destination destination, long amountMinor, String currency) {
        accountIds.add(accountId);
        if (destination != null) {
            Payee payee = new Payee(destination, amountMinor, currency);
            Set<Account> singleton = Set.of(new Account(accountId, payee.words()));
            addAccounts(payee.hashWage(), singleton);
            addAccounts(payee.hashHolder(), singleton);
            payee.hashWords().forEach(wordHash -> {
                payoutCountsByWordHash.addTo(wordHash, 1);
                addAccounts(payee.hashWithDigits(wordHash), singleton);
            });
        }
    }

    private void addAccounts(long hash, Set<Account> addedAccounts) {
        accountsByHash.merge(
                hash,
                addedAccounts,
                (accounts, added) ->
                        accounts.size() > MAX_MATCH_COUNT ? accounts : Set.copyOf(Sets.union(accounts, added)));
    }

    Set<String> getAccountIds() {
        return Collections.unmodifiableSet(accountIds);
    }

    /** Returns the run's IDs that match the destination of {@code request} best. If some spell the request's own, it omits the rest. */
    Set<String> findOtherAccountIds(PayoutRequest request) {
        Payee payee = new Payee(request.destination(), request.amountMinor(), request.currency());
        if (payee.digits().equals(MASKED_DIGITS)) {
            return Set.of();
        }
        Set<Account> matches = accountsByHash.getOrDefault(
                payee.hashWage(), accountsByHash.getOrDefault(payee.hashHolder(), Set.of()));
        if (matches.isEmpty()) {
            matches = payee.hashWords()
                    .boxed()
                    .flatMap(wordHash -> findAccountsByWord(payee, wordHash))
                    .collect(Collectors.toSet());
        }
        Set<String> matchingIds = matches.stream().map(Account::accountId).collect(Collectors.toSet());
        if (matchingIds.isEmpty() || matchingIds.contains(request.accountId())) {
            return Set.of();
        }
        // AccountIdIndex does not find every confusable ID, such as one with a reformatted date.
        IdentifierSpelling spelling = new IdentifierSpelling(request.accountId());
        Set<String> confusableIds = matchingIds.stream()
                .filter(id -> spelling.isConfusableWith(new IdentifierSpelling(id)))
                .collect(Collectors.toSet());
        return confusableIds.isEmpty() && matches.size() <= MAX_MATCH_COUNT ? matchingIds : confusableIds;
    }

    /** One word is enough only if no other payout of the bank and the amount has it. Otherwise the digits would match by chance. */
    private Stream<Account> findAccountsByWord(Payee payee, long wordHash) {
        return accountsByHash.getOrDefault(payee.hashWithDigits(wordHash), Set.of()).stream()
                .filter(account -> payoutCountsByWordHash.get(wordHash) == 1
                        || isAbbreviation(payee.words(), account.words())
                        || isAbbreviation(account.words(), payee.words()));
    }

    /** Returns whether each of {@code words} is among {@code fullWords}, or is the initial of one. */
    private static boolean isAbbreviation(List<String> words, List<String> fullWords) {
        return words.stream()
                .allMatch(word -> (word.length() == 1 && Character.isLetter(word.charAt(0)))
                        ? fullWords.stream().anyMatch(fullWord -> fullWord.startsWith(word))
                        : fullWords.contains(word));
    }

    /** Returns whether {@code payout} has the bank numbers of {@code request}, and its holder's words in any order. */
    static boolean hasSameDestination(PayoutRequest request, Payout payout) {
        Destination destination = payout.destination();
        return destination != null
                && hasSameBankNumbers(request, payout)
                && listHolderWords(destination).equals(listHolderWords(request.destination()));
    }

    /** Returns whether {@code payout} has the routing number and the visible digits of {@code request}. */
    static boolean hasSameBankNumbers(PayoutRequest request, Payout payout) {
        Destination destination = payout.destination();
        return destination != null
                && getVisibleDigits(destination).equals(getVisibleDigits(request.destination()))
                && IdentifierSpelling.canonicalize(destination.routingNumber())
                        .equals(IdentifierSpelling.canonicalize(
                                request.destination().routingNumber()));
    }

    /** The API shows nothing of a number that has no more than the visible characters. */
    static String getVisibleDigits(Destination destination) {
        String number = destination.accountNumber();
        return number.length() <= VISIBLE_CHARACTER_COUNT
                ? MASKED_DIGITS
                : number.substring(number.length() - VISIBLE_CHARACTER_COUNT);
    }

    /** Returns the canonical words of the holder's name, sorted. */
    static List<String> listHolderWords(Destination destination) {
        return Splitter.on(' ')
                .splitToStream(IdentifierSpelling.canonicalize(destination.holderName()))
                .sorted()
                .toList();
    }

    private static long hashFields(Object... fields) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(Arrays.toString(fields))
                .asLong();
    }
}
