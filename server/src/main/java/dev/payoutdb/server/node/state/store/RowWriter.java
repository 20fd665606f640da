package dev.payoutdb.server.node.state.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Serializes a Protobuf message field by field, without building it. As in Protobuf, a field with its default value is omitted.
 * Unlike a {@code CodedOutputStream}, it can be reused, so that a row is encoded in the processor's cache without an allocation.
 */
public final class RowWriter {
    private static final int INITIAL_BYTES = 512;
    private static final int MAX_VARINT_BYTES = 10;
    private static final int TAG_TYPE_BITS = 3;

    private byte[] buffer = new byte[INITIAL_BYTES];
    private int length;

    /** A mutable row that can serialize itself. */
    public interface Encodable {
        void writeRow(RowWriter writer);

        /** Returns whether this object may stand for its decoded bytes after its generation is frozen, and prepares it for that. */
        default boolean prepareReuse() {
            return false;
        }

        default byte[] encodeRow() {
            return encodeRow(new RowWriter());
        }

        default byte[] encodeRow(RowWriter writer) {
            writer.clear();
            writeRow(writer);
            return writer.toByteArray();
        }
    }

    public void writeVarint(int fieldNumber, long value) {
        if (value != 0) {
            writeTaggedVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_VARINT, value);
        }
    }

    public void writeBytes(int fieldNumber, ByteString value) {
        if (!value.isEmpty()) {
            beginNestedField(fieldNumber, value.size());
            reserve(value.size());
            value.copyTo(buffer, length);
            length += value.size();
        }
    }

    public void writeBytes(int fieldNumber, byte[] value) {
        if (value.length > 0) {
            beginNestedField(fieldNumber, value.length);
            writeRawBytes(value);
        }
    }

    /** Begins a nested message or a packed list of {@code byteCount} bytes. */
    public void beginNestedField(int fieldNumber, int byteCount) {
        writeTaggedVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED, byteCount);
    }

    /** Begins a nested message of unknown length, and returns the argument for {@link #endMessage}. */
    int beginMessage(int fieldNumber) {
        beginNestedField(fieldNumber, 0);
        return length;
    }

    void endMessage(int startIndex) {
        int byteCount = length - startIndex;
        int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(byteCount) - 1;
        if (extraBytes > 0) {
            reserve(extraBytes);
            System.arraycopy(buffer, startIndex, buffer, startIndex + extraBytes, byteCount);
            length += extraBytes;
        }
        putVarint(buffer, startIndex - 1, byteCount);
    }

    /** It allocates nothing for text in ASCII, and is meant for a few characters. */
    public void writeString(int fieldNumber, String value) {
        if (value.isEmpty()) {
            return;
        }
        int fieldStart = length;
        beginNestedField(fieldNumber, value.length());
        reserve(value.length());
        int allBits = 0;
        for (int index = 0; index < value.length(); index++) {
            allBits |= value.charAt(index);
            buffer[length + index] = (byte) value.charAt(index);
        }
        length += value.length();
        if (allBits > Byte.MAX_VALUE) {
            length = fieldStart;
            writeBytes(fieldNumber, StateLayout.encodeString(value));
        }
    }

    private void writeTaggedVarint(int tag, long value) {
        reserve(2 * MAX_VARINT_BYTES);
        length = putVarint(buffer, putVarint(buffer, length, tag), value);
    }

    /** Appends fields that are serialized already. */
    public void writeRawBytes(byte[] bytes) {
        writeRawBytes(bytes, bytes.length);
    }

    void writeRawBytes(RowWriter other) {
        writeRawBytes(other.buffer, other.length);
    }

    private void writeRawBytes(byte[] bytes, int byteCount) {
        reserve(byteCount);
        System.arraycopy(bytes, 0, buffer, length, byteCount);
        length += byteCount;
    }

    void writeRawVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        length = putVarint(buffer, length, value);
    }

    /** Returns the index after the value. */
    @CanIgnoreReturnValue
    private static int putVarint(byte[] bytes, int startIndex, long value) {
        int index = startIndex;
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[index++] = (byte) (rest | 0x80);
        }
        bytes[index] = (byte) rest;
        return index + 1;
    }

    private void reserve(int byteCount) {
        if (length + byteCount > buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * (length + byteCount));
        }
    }

    /** Returns the array whose first {@link #getLength} bytes are the row, until the next write. */
    byte[] getBuffer() {
        return buffer;
    }

    int getLength() {
        return length;
    }

    void clear() {
        length = 0;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(buffer, length);
    }
}
