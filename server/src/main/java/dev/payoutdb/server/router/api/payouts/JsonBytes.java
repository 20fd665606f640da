package dev.payoutdb.server.router.api.payouts;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.io.OutputStream;

/** A reusable buffer for one short JSON value whose strings need no escapes. It records whether the value is of that kind. */
final class JsonBytes {
    private static final int CAPACITY = 4 << 10;
    /** Holds a number or a time. */
    private static final int RESERVE_BYTES = 32;

    /** By byte of UTF-8. A generator escapes the characters of four bytes too. */
    private static final boolean[] NEEDS_ESCAPE = new boolean[1 << Byte.SIZE];

    static {
        for (int value = 0; value < NEEDS_ESCAPE.length; value++) {
            NEEDS_ESCAPE[value] = value < ' ' || value >= 0xf0 || value == '"' || value == '\\';
        }
    }

    private final byte[] bytes = new byte[CAPACITY + RESERVE_BYTES];
    private int length;
    private boolean isValid;

    void clear() {
        length = 0;
        isValid = true;
    }

    /** Returns false if anything since {@link #clear} was too long, or needs an escape. */
    boolean isValid() {
        return isValid;
    }

    private boolean reserve(int byteCount) {
        isValid &= byteCount <= CAPACITY - length;
        return isValid;
    }

    /** Appends {@code json}, which is encoded already. */
    JsonBytes appendRaw(byte[] json) {
        if (reserve(json.length)) {
            System.arraycopy(json, 0, bytes, length, json.length);
            length += json.length;
        }
        return this;
    }

    /** Appends the UTF-8 of a string's content, without quotes. */
    JsonBytes appendText(byte[] text, int offset, int byteCount) {
        if (reserve(byteCount)) {
            boolean needsEscape = false;
            for (int index = offset; index < offset + byteCount; index++) {
                needsEscape |= NEEDS_ESCAPE[Byte.toUnsignedInt(text[index])];
            }
            isValid = !needsEscape;
            System.arraycopy(text, offset, bytes, length, byteCount);
            length += byteCount;
        }
        return this;
    }

    JsonBytes appendNumber(long value) {
        if (reserve(0)) {
            length = NumberOutput.outputLong(value, bytes, length);
        }
        return this;
    }

    JsonBytes appendTime(long epochMillis) {
        isValid &= JsonValues.hasFixedWidth(epochMillis);
        if (reserve(0)) {
            length = JsonValues.formatTime(epochMillis, bytes, length);
        }
        return this;
    }

    void writeTo(OutputStream output) throws IOException {
        output.write(bytes, 0, length);
    }
}
