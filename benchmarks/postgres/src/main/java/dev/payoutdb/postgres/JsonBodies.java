package dev.payoutdb.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Streams JSON with the product's parser settings. */
final class JsonBodies {
    interface Writer {
        void write(JsonGenerator json) throws IOException;
    }

    interface ElementWriter<T> {
        void write(JsonGenerator json, T element) throws IOException;
    }

    interface Reader<T> {
        T read(JsonParser parser) throws IOException, InvalidPayoutException;
    }

    private JsonBodies() {}

    static Buffer encode(Writer writer) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(512);
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(output)) {
            writer.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Buffer.buffer(output.toByteArray());
    }

    /** Encodes an object whose only field is an array. */
    static <T> Buffer encodeArray(String field, Iterable<T> elements, ElementWriter<T> writer) {
        return encode(json -> {
            json.writeStartObject();
            json.writeArrayFieldStart(field);
            for (T element : elements) {
                writer.write(json, element);
            }
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    static <T> T decode(Buffer body, Reader<T> reader) {
        try (JsonParser parser = PayoutJson.FACTORY.createParser(body.getBytes())) {
            parser.nextToken();
            return reader.read(parser);
        } catch (IOException | InvalidPayoutException e) {
            throw new IllegalArgumentException("body is invalid", e);
        }
    }

    /** Decodes an object whose first field is an array. */
    static <T> List<T> decodeArray(Buffer body, Reader<T> reader) {
        return decode(body, parser -> {
            parser.nextToken();
            if (parser.nextToken() != JsonToken.START_ARRAY) {
                throw new IOException("the first field is not an array");
            }
            List<T> elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(reader.read(parser));
            }
            return elements;
        });
    }
}
