package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.json.PayoutJson;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Collects a JSON generator's output in Vert.x buffers. */
final class BufferOutput extends OutputStream {
    /** A little more than a typical payout's JSON. */
    private static final int EXPECTED_ITEM_BYTES = 640;

    private final int expectedBytes;
    private @Nullable Buffer buffer;

    /** Each buffer begins with room for {@code itemCount} items, because growing it would copy it several times. */
    BufferOutput(int itemCount) {
        expectedBytes = itemCount * EXPECTED_ITEM_BYTES;
    }

    static Buffer serialize(JsonValues.Content content) {
        return serialize(0, content);
    }

    static Buffer serialize(int itemCount, JsonValues.Content content) {
        BufferOutput output = new BufferOutput(itemCount);
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(output)) {
            content.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.takeBuffer();
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (buffer == null) {
            buffer = Buffer.buffer(Math.max(length, expectedBytes));
        }
        buffer.appendBytes(bytes, offset, length);
    }

    /** Returns the bytes that were written since the last call. */
    Buffer takeBuffer() {
        Buffer taken = requireNonNull(buffer);
        buffer = null;
        return taken;
    }
}
