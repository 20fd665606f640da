package dev.payoutdb.cli.pay;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker of one pay run by the destination, whatever the account ID. Many workers of a large run share a bank and the visible
 * digits, so a match also needs fields that no other account of the run has. It is thread-safe once all payouts are added.
 */
final class PayeeIndex {
    /** The API masks the rest of an account number. */
    private static final int VISIBLE_CHARACTER_COUNT = 4;

    private static final String MASKED_DIGITS = "*".repeat(VISIBLE_CHARACTER_COUNT);

    /** The value for a key that several accounts share. It matches no request. */
    private static final Payee AMBIGUOUS = new Payee("", new Destination("", "", ""), 0, "");

    /** It has hashes in place of the fields, because a run may have millions of payouts. */
    private static final class Payee {
        final String accountId;
        final long bankNumbersHash;
        final long holderHash;
        final long amountHash;
        final int[] holderWordHashes;

        Payee(String accountId, Destination destination, long amountMinor, String currency) {
            this.accountId = accountId;
            List<String> words = listHolderWords(destination);
            bankNumbersHash = hashFields(
                    IdentifierSpelling.canonicalize(destination.routingNumber()), getVisibleDigits(destination));
            holderHash = hashFields(words);
            amountHash = hashFields(amountMinor, currency);
            holderWordHashes = words.stream()
                    .filter(word -> word.length() > 1)
                    .mapToInt(String::hashCode)
                    .toArray();
        }

        long hashWage() {
            return hashFields(bankNumbersHash, holderHash, amountHash);
        }

        boolean sharesHolderWord(Payee other) {
            return Arrays.stream(holderWordHashes).anyMatch(hash -> Ints.contains(other.holderWordHashes, hash));
        }
    }

    private final Set<String> accountIds = new ObjectOpenHashSet<>();
    private final Long2ObjectMap<Payee> payeesByWage = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Payee> payeesByHolder = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Payee> payeesByAmount = new Long2ObjectOpenHashMap<>();

    /** Call it for stopped payouts too, so that their workers are not taken for others. */
    void addPayout(String accountId, @Nullable Destination destination, long amountMinor, String currency) {
        accountIds.add(accountId);
        if (destination != null) {
            Payee payee = new Payee(accountId, destination, amountMinor, currency);
            addPayee(payeesByWage, payee.hashWage(), payee);
            addPayee(payeesByHolder, payee.holderHash, payee);
            addPayee(payeesByAmount, payee.amountHash, payee);
        }
    }

    private static void addPayee(Long2ObjectMap<Payee> payees, long hash, Payee payee) {
        payees.put(hash, payees.getOrDefault(hash, payee).accountId.equals(payee.accountId) ? payee : AMBIGUOUS);
    }

    Set<String> getAccountIds() {
        return Collections.unmodifiableSet(accountIds);
    }

    /**
     * Returns the run's ID for the worker of {@code request}, if the run lacks the request's own. Unless {@code isNewAccount}, the
     * holder and the amount must both be equal.
     */
    Optional<String> findOtherAccountId(PayoutRequest request, boolean isNewAccount) {
        if (accountIds.contains(request.accountId())
                || getVisibleDigits(request.destination()).equals(MASKED_DIGITS)) {
            return Optional.empty();
        }
        Payee payee = new Payee(request.accountId(), request.destination(), request.amountMinor(), request.currency());
        Optional<Payee> match = Optional.ofNullable(payeesByWage.get(payee.hashWage()));
        if (isNewAccount) {
            match = match.or(() -> Optional.ofNullable(payeesByHolder.get(payee.holderHash)))
                    .or(() -> Optional.ofNullable(payeesByAmount.get(payee.amountHash))
                            .filter(payee::sharesHolderWord));
        }
        return match.filter(other -> other.bankNumbersHash == payee.bankNumbersHash)
                .map(other -> other.accountId);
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
