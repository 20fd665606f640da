package dev.payoutdb.core.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Makes a reply readable although an entry's JSON structure is broken. The broken text ends at the next intact receipt, or
 * at the intact end of the reply. Each key in it gets an invalid entry, so that no receipt counts as missing. See
 * journal/bugs/broken-entry-blocks-receipt-log.md.
 */
public final class BrokenEntries {
    /** Only the entries that stand for broken text have this field. */
    public static final String MARKER_FIELD = "payoutdb_broken_json";

    private static final String KEY_FIELD = "idempotency_key";
    private static final String ID_FIELD = "receipt_id";
    private static final List<String> COPIED_FIELDS = List.of(KEY_FIELD, ID_FIELD, "result", "returned_receipt_id");
    private static final String VALUE_PATTERN = "\\s*:\\s*(\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)*+\")\\s*(?=[,}]|$)";
    private static final String LIST_START = "{\"list\":[";
    private static final int NOT_FOUND = -1;

    private final String json;

    private BrokenEntries(String json) {
        this.json = json;
    }

    /** Returns {@code json} with stand-ins for the broken entries of {@code listField}. A cut reply gives nothing. */
    static Optional<String> replaceBrokenEntries(String json, String listField) {
        try {
            return Optional.of(new BrokenEntries(json).rewriteList(listField));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private String rewriteList(String listField) throws IOException {
        int listOffset = findListOffset(listField);
        List<String> entries = new ArrayList<>();
        int offset = skipWhitespace(listOffset);
        while (!isListEnd(offset)) {
            int endOffset = findIntactEnd(offset, false);
            if (endOffset == NOT_FOUND) {
                endOffset = findBrokenEnd(offset);
                entries.addAll(createStandIns(json.substring(offset, endOffset)));
            } else {
                entries.add(json.substring(offset, endOffset));
            }
            offset = json.charAt(endOffset) == ',' ? skipWhitespace(endOffset + 1) : endOffset;
        }
        return json.substring(0, listOffset) + String.join(",", entries) + json.substring(offset);
    }

    /** Returns the offset after the opening bracket of {@code listField}. */
    private int findListOffset(String listField) throws IOException {
        try (JsonParser parser = createParser(0)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_ARRAY && name.equals(listField)) {
                    return getOffsetAfterToken(parser);
                }
                parser.skipChildren();
            }
        }
        throw new IOException("The reply has no array named " + listField);
    }

    /** Returns the offset of the comma or bracket after the object at {@code offset}, if both are intact. */
    private int findIntactEnd(int offset, boolean requiresReceiptId) throws IOException {
        if (!json.startsWith("{", offset)) {
            return NOT_FOUND;
        }
        boolean hasReceiptId = false;
        int endOffset;
        try (JsonParser parser = createParser(offset)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                hasReceiptId |= name.equals(ID_FIELD);
                parser.nextToken();
                parser.skipChildren();
            }
            endOffset = skipWhitespace(offset + getOffsetAfterToken(parser));
        } catch (JsonEOFException e) {
            throw e;
        } catch (IOException _) {
            return NOT_FOUND;
        }
        if (endOffset == json.length()) {
            throw new IOException("The reply ends inside its list");
        }
        boolean isSeparated = json.startsWith(",", endOffset) && json.startsWith("{", skipWhitespace(endOffset + 1));
        return (isSeparated || isListEnd(endOffset)) && (hasReceiptId || !requiresReceiptId) ? endOffset : NOT_FOUND;
    }

    private int findBrokenEnd(int startOffset) throws IOException {
        for (int offset = startOffset + 1; offset < json.length(); offset++) {
            if (isListEnd(offset) || findIntactEnd(offset, true) != NOT_FOUND) {
                return offset;
            }
        }
        throw new IOException("The reply's list has no intact end");
    }

    /** Returns whether the bracket at {@code offset} is followed by exactly the other fields of a reply. */
    private boolean isListEnd(int offset) {
        if (!json.startsWith("]", offset)) {
            return false;
        }
        try (JsonParser parser = MalformedJson.LENIENT_FACTORY.createParser(LIST_START + json.substring(offset))) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (COPIED_FIELDS.contains(name)) {
                    return false;
                }
                parser.nextToken();
                parser.skipChildren();
            }
            return parser.nextToken() == null;
        } catch (IOException _) {
            return false;
        }
    }

    /** {@code text} may hold several entries. A field is assigned by its order only if each of them has it. */
    private static List<String> createStandIns(String text) {
        Map<String, List<String>> valuesByField = new LinkedHashMap<>();
        COPIED_FIELDS.forEach(field -> valuesByField.put(field, findValues(text, field)));
        List<String> keys = findValues(text, KEY_FIELD);
        int entryCount = Math.max(1, Math.max(countField(text, KEY_FIELD), countField(text, ID_FIELD)));
        String commonFields =
                "\"%s\":true%s".formatted(MARKER_FIELD, countField(text, "replaces") > 0 ? ",\"replaces\":true" : "");
        List<String> standIns = new ArrayList<>();
        if (keys.size() < entryCount) {
            keys.forEach(key -> standIns.add("{\"%s\":%s,%s}".formatted(KEY_FIELD, key, commonFields)));
        }
        valuesByField.values().removeIf(values -> values.size() != entryCount);
        for (int index = 0; index < entryCount; index++) {
            int entryIndex = index;
            standIns.add(valuesByField.entrySet().stream()
                    .map(field -> "\"%s\":%s,"
                            .formatted(field.getKey(), field.getValue().get(entryIndex)))
                    .collect(Collectors.joining("", "{", commonFields + "}")));
        }
        return standIns;
    }

    /** Returns the intact string values of {@code field}, with their quotes. */
    private static List<String> findValues(String text, String field) {
        return Pattern.compile('"' + field + '"' + VALUE_PATTERN)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static int countField(String text, String field) {
        return (int)
                Pattern.compile('"' + field + "\"\\s*:").matcher(text).results().count();
    }

    private JsonParser createParser(int offset) throws IOException {
        StringReader reader = new StringReader(json);
        long _ = reader.skip(offset);
        return MalformedJson.LENIENT_FACTORY.createParser(reader);
    }

    /** The current token is a bracket or a brace. */
    private static int getOffsetAfterToken(JsonParser parser) {
        return Math.toIntExact(parser.currentLocation().getCharOffset());
    }

    private int skipWhitespace(int startOffset) {
        int offset = startOffset;
        while (offset < json.length() && Character.isWhitespace(json.charAt(offset))) {
            offset++;
        }
        return offset;
    }
}
