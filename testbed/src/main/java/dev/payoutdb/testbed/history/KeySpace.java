package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Content;
import dev.payoutdb.testbed.history.ApiModel.Destination;
import dev.payoutdb.testbed.history.ApiModel.Request;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Derives a payout's key and content from its index, so that a history need not store them.
 *
 * @param idOffset added to each index; generators that share a seed use offsets at least 2^31 apart
 * @param hasLargePayouts whether metadata brings each payout close to the maximum size
 * @param isUsdOnly whether every payout fits a NACHA file
 */
public record KeySpace(long seed, long idOffset, boolean hasLargePayouts, boolean isUsdOnly) {
    /** The last 62 bits of a key hold its ID, times an odd number. That product can be inverted. */
    private static final long ID_MASK = (1L << 62) - 1;

    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long ID_MULTIPLIER_INVERSE = 0xF1DE83E19937733DL;

    private static final int METADATA_ENTRY_COUNT = 16;
    private static final int METADATA_RANDOM_BYTES = 369;
    private static final List<String> CURRENCIES = List.of("USD", "USD", "USD", "USD", "USD", "USD", "EUR", "JPY");

    public KeySpace(long seed, long idOffset) {
        this(seed, idOffset, false);
    }

    public KeySpace(long seed, long idOffset, boolean hasLargePayouts) {
        this(seed, idOffset, hasLargePayouts, false);
    }

    public static String formatAccountId(int account) {
        return "w" + account;
    }

    /** Returns a version 4 UUID, so that consecutive payouts are as far apart in a sorted store as those of real clients. */
    public String formatKey(int index) {
        long id = idOffset + index;
        long randomBits = new SplittableRandom(~(getSeedBits() + id)).nextLong();
        long encodedId = ((id ^ getSeedBits()) * ID_MULTIPLIER) & ID_MASK;
        return new UUID((randomBits & ~0xF000L) | 0x4000L, encodedId | Long.MIN_VALUE).toString();
    }

    private long getSeedBits() {
        return seed * 0x2545F4914F6CDD1DL;
    }

    /** Returns the index of {@code key}, or -1 if it is not in this key space. */
    public int parseIndex(String key) {
        long encodedId;
        try {
            encodedId = UUID.fromString(key).getLeastSignificantBits();
        } catch (IllegalArgumentException _) {
            return -1;
        }
        long index = (((encodedId * ID_MULTIPLIER_INVERSE) ^ getSeedBits()) & ID_MASK) - idOffset;
        return index >= 0
                        && index <= Integer.MAX_VALUE
                        && formatKey((int) index).equals(key)
                ? (int) index
                : -1;
    }

    public Request createRequest(int index, int account) {
        SplittableRandom random = new SplittableRandom(getSeedBits() + idOffset + index);
        return new Request(
                formatKey(index),
                formatAccountId(account),
                random.nextLong(100, 1_000_000),
                CURRENCIES.get(random.nextInt(isUsdOnly ? 1 : CURRENCIES.size())),
                new Destination(
                        "011000015",
                        Long.toString(random.nextLong(100_000_000_000L, 1_000_000_000_000L)),
                        "Zoë Worker " + account),
                "Salary " + random.nextInt(1_000_000),
                hasLargePayouts ? createMetadata(random) : Map.of());
    }

    private static Map<String, String> createMetadata(SplittableRandom random) {
        Map<String, String> metadata = new TreeMap<>();
        byte[] bytes = new byte[METADATA_RANDOM_BYTES];
        for (int index = 0; index < METADATA_ENTRY_COUNT; index++) {
            random.nextBytes(bytes);
            metadata.put("m" + index, Base64.getEncoder().encodeToString(bytes));
        }
        return metadata;
    }

    /**
     * Returns whether {@code actual} has the content of {@code expected}. An absent destination matches, because an
     * unresolved payout has none; the caller decides whether it may be absent.
     *
     * @param masked whether {@code actual} must show only the last four digits of the account number
     */
    static boolean matchesContent(Request expected, Content actual, boolean masked) {
        if (!expected.idempotencyKey().equals(actual.idempotencyKey())
                || !expected.accountId().equals(actual.accountId())
                || expected.amountMinor() != actual.amountMinor()
                || !expected.currency().equals(actual.currency())) {
            return false;
        }
        Destination destination = actual.destination();
        if (destination == null) {
            return true;
        }
        String number = expected.destination().accountNumber();
        boolean numberMatches = masked
                ? destination.accountNumber().endsWith(number.substring(number.length() - 4))
                        && destination
                                        .accountNumber()
                                        .chars()
                                        .filter(Character::isDigit)
                                        .count()
                                == 4
                : destination.accountNumber().equals(number);
        return numberMatches
                && expected.destination().routingNumber().equals(destination.routingNumber())
                && expected.destination().holderName().equals(destination.holderName())
                && expected.reference().equals(actual.reference());
    }
}
