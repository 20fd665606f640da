package dev.payoutdb.server.node.state.store;

import com.google.protobuf.ByteString;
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
            writeRawVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_VARINT);
            writeRawVarint(value);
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
        writeRawVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writeRawVarint(byteCount);
    }

    /** Appends fields that are serialized already. */
    public void writeRawBytes(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, length, bytes.length);
        length += bytes.length;
    }

    void writeRawVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        byte[] bytes = buffer;
        int index = length;
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[index++] = (byte) (rest | 0x80);
        }
        bytes[index] = (byte) rest;
        length = index + 1;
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

    private byte[] toByteArray() {
        return Arrays.copyOf(buffer, length);
    }
}
