package dev.payoutdb.server.router.api.http;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.payoutdb.core.Epoch;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The opaque cursors of lists. A cursor holds log positions or a key, so that it is valid on every router and after a
 * failover. It also names its list, so that a cursor of another list is refused and does not skip items.
 */
public final class Cursors {
    private Cursors() {}

    public static String encode(String listName, String value) {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString((listName + "\n" + value).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the value of the {@code cursor} parameter, or null if there is none. */
    public static @Nullable String decode(String listName, Query query) {
        String cursor = query.getString("cursor");
        if (cursor == null) {
            return null;
        }
        String text;
        try {
            text = new String(Base64.getUrlDecoder().decode(cursor), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw createInvalidCursorProblem();
        }
        if (!text.startsWith(listName + "\n")) {
            throw createInvalidCursorProblem();
        }
        return text.substring(listName.length() + 1);
    }

    /** Parses a number in a cursor's value, which must be from {@code minimum} to {@code maximum}. */
    public static long parseNumber(String text, long minimum, long maximum) {
        Long number = Longs.tryParse(text);
        if (number == null || number < minimum || number > maximum) {
            throw createInvalidCursorProblem();
        }
        return number;
    }

    public static String formatEpoch(Epoch epoch) {
        return epoch.id() == Epoch.NO_ID ? Long.toString(epoch.number()) : epoch.number() + "." + epoch.id();
    }

    /** Parses the result of {@link #formatEpoch}, whose number must be at least {@code minimum}. */
    public static Epoch parseEpoch(String text, long minimum) {
        List<String> parts = Splitter.on('.').limit(2).splitToList(text);
        return new Epoch(
                parseNumber(parts.getFirst(), minimum, Long.MAX_VALUE),
                parts.size() == 1 ? Epoch.NO_ID : (int) parseNumber(parts.getLast(), 1, Epoch.MAX_ID));
    }

    public static Problem createInvalidCursorProblem() {
        return Problem.createInvalidField("cursor", "is not a next_cursor of this list with these filters");
    }
}
