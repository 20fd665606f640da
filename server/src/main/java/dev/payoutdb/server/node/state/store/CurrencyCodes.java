package dev.payoutdb.server.node.state.store;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One string for each currency. A payout is counted in four totals, each of which then compares references, and misses no cache. */
public final class CurrencyCodes {
    private static final int CODE_LENGTH = 3;
    private static final int LETTER_BITS = 5;

    /** Threads may race for an element, because equal strings are interchangeable. */
    private static final @Nullable String[] CODES = new String[1 << (CODE_LENGTH * LETTER_BITS)];

    private CurrencyCodes() {}

    /** Reads the value of a string field, which may have any text. */
    public static String readCode(CodedInputStream input) throws IOException {
        byte[] bytes = input.readByteArray();
        boolean isCode = bytes.length == CODE_LENGTH;
        int index = 0;
        for (byte letter : bytes) {
            isCode &= letter >= 'A' && letter <= 'Z';
            index = (index << LETTER_BITS) | (letter - 'A');
        }
        if (!isCode) {
            return StateLayout.decodeString(bytes);
        }
        String code = CODES[index];
        if (code == null) {
            code = new String(bytes, StandardCharsets.US_ASCII).intern();
            CODES[index] = code;
        }
        return code;
    }
}
