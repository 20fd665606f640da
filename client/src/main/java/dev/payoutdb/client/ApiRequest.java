package dev.payoutdb.client;

import dev.payoutdb.client.model.TimeRange;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One call of the API.
 *
 * @param target the path and the query, percent-encoded
 * @param body the JSON model of a POST, or null for a GET
 * @param actionId lets the cluster recognize a delayed attempt of an operator action that names no version
 */
record ApiRequest(
        Kind kind,
        String target,
        @Nullable Object body,
        ReplyCheck replyCheck,
        @Nullable String employer,
        @Nullable String actionId) {
    /** Decides whether a decoded 2xx reply answers the request. See {@link ReplyReader} for {@code isAuthentic}. */
    interface ReplyCheck {
        boolean accepts(Object reply, boolean isAuthentic);
    }

    ApiRequest(Kind kind, String target, @Nullable Object body, ReplyCheck replyCheck) {
        this(kind, target, body, replyCheck, null, null);
    }

    ApiRequest(Kind kind, String target, @Nullable Object body) {
        this(kind, target, body, (reply, isAuthentic) -> isAuthentic);
    }

    ApiRequest withEmployer(@Nullable String newEmployer) {
        return new ApiRequest(kind, target, body, replyCheck, newEmployer, actionId);
    }

    ApiRequest withNewActionId() {
        return new ApiRequest(
                kind, target, body, replyCheck, employer, UUID.randomUUID().toString());
    }

    enum Kind {
        READ,
        /** A write that is safe to repeat after an unknown outcome. */
        IDEMPOTENT_WRITE,
        /** A write that waits for a new epoch, and is not repeated after an unknown outcome. */
        PROMOTION
    }

    /** Percent-encodes a path segment or a query value. Dots are encoded, so that "." and ".." survive normalization. */
    static String encode(String text) {
        if (text.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException("A key, ID or cursor must not be empty or have an unpaired surrogate");
        }
        return URLEncoder.encode(text, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace(".", "%2E");
    }

    /** Returns {@code target} with one more query parameter, or unchanged if {@code value} is null. */
    static String addParameter(String target, String name, @Nullable Object value) {
        return value == null
                ? target
                : target + (target.contains("?") ? '&' : '?') + name + '=' + encode(value.toString());
    }

    /** Returns {@code target} with the filter for payouts that were created in {@code range}. */
    static String addCreationRange(String target, TimeRange range) {
        return addParameter(addParameter(target, "created_since", range.since()), "created_before", range.before());
    }
}
