package dev.payoutdb.server.node.state.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Serializes a Protobuf message field by field, without building it. As in Protobuf, a field with its default value is omitted. */
public final class RowWriter {
    /** Bounds a tag with a varint, and a tag with a length. */
    public static final int MAX_FIELD_OVERHEAD_BYTES = 12;

    private final byte[] buffer;
    private final CodedOutputStream output;

    public RowWriter(int maxBytes) {
        buffer = new byte[maxBytes];
        output = CodedOutputStream.newInstance(buffer);
    }

    public void writeVarint(int fieldNumber, long value) {
        if (value != 0) {
            try {
                output.writeUInt64(fieldNumber, value);
            } catch (IOException e) {
                throw createOverflow(e);
            }
        }
    }

    public void writeBytes(int fieldNumber, ByteString value) {
        if (!value.isEmpty()) {
            try {
                output.writeBytes(fieldNumber, value);
            } catch (IOException e) {
                throw createOverflow(e);
            }
        }
    }

    public void writeBytes(int fieldNumber, byte[] value) {
        if (value.length > 0) {
            try {
                output.writeByteArray(fieldNumber, value);
            } catch (IOException e) {
                throw createOverflow(e);
            }
        }
    }

    /** Begins a nested message or a packed list of {@code byteCount} bytes. */
    void beginNestedField(int fieldNumber, int byteCount) {
        try {
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(byteCount);
        } catch (IOException e) {
            throw createOverflow(e);
        }
    }

    void writePackedVarint(long value) {
        try {
            output.writeUInt64NoTag(value);
        } catch (IOException e) {
            throw createOverflow(e);
        }
    }

    private UncheckedIOException createOverflow(IOException cause) {
        return new UncheckedIOException("A row exceeds maxBytes=" + buffer.length, cause);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, output.getTotalBytesWritten());
    }
}
