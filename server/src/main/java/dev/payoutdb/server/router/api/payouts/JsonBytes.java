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
            for (int index = offset; index < offset + byteCount; index++) {
                // A generator escapes the characters of four bytes too.
                if ((text[index] >= (byte) 0xf0 && text[index] < ' ') || text[index] == '"' || text[index] == '\\') {
                    isValid = false;
                }
            }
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
