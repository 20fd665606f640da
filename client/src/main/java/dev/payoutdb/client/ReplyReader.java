package dev.payoutdb.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JavaType;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Problem;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Interprets HTTP responses. {@code isAuthentic} says that the server itself wrote the response, for this request. Any other may
 * come from a load balancer, a cache or a wrong URL, and leaves the outcome unknown whatever its status.
 */
final class ReplyReader {
    private static final long MAX_RETRY_AFTER_SECONDS = 999_999;
    private static final JavaType PROBLEM_TYPE = ApiJson.createType(Problem.class);

    private ReplyReader() {}

    static <T> Transport.Reply<T> readReply(
            ApiRequest request,
            HttpResponse<byte[]> response,
            boolean isAuthentic,
            Consumer<String> tokenListener,
            JavaType type) {
        int status = response.statusCode();
        Optional<String> token = response.headers().firstValue("Session-Token");
        T value;
        try {
            value = status / 100 == 2 ? ApiJson.decode(response.body(), type) : null;
        } catch (IOException error) {
            value = null;
        }
        if (value != null && request.replyCheck().accepts(value, isAuthentic)) {
            token.ifPresent(tokenListener);
            return new Transport.Reply<>(value, null, Duration.ZERO);
        }
        Transport.Reply<T> failure = readFailure(response, response.body(), isAuthentic);
        if (isAuthentic && showsState(requireNonNull(failure.problem()))) {
            token.ifPresent(tokenListener);
        }
        return failure;
    }

    /** After any other error, the reply's token may not cover the tokens that were sent. */
    private static boolean showsState(Problem problem) {
        return problem.code().equals("not_found")
                || (problem.status() == 409 && !problem.code().equals("token_lost"))
                || "replaces".equals(problem.field());
    }

    static <T> Transport.Reply<T> readFailure(HttpResponse<?> response, byte[] body, boolean isAuthentic) {
        int status = response.statusCode();
        Problem problem = isAuthentic && status >= 400 ? decodeBody(body, PROBLEM_TYPE) : null;
        if (problem == null || problem.code() == null || problem.status() != status) {
            String detail = isAuthentic
                    ? "%s replied with HTTP status %d, and not with the expected JSON"
                    : "%s replied with HTTP status %d, but not as a router does. Check the URL, and that each proxy passes on the Payoutdb headers.";
            problem = new Problem(
                    status >= 400 ? status : 0,
                    "invalid_reply",
                    detail.formatted(response.uri().getAuthority(), status),
                    Outcome.UNKNOWN,
                    null,
                    null);
        }
        return new Transport.Reply<>(null, problem, readRetryAfter(response));
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // JavaType, unlike Class, has no type parameter.
    private static <T> @Nullable T decodeBody(byte[] body, JavaType type) {
        try {
            return ApiJson.decode(body, type);
        } catch (IOException error) {
            return null;
        }
    }

    private static Duration readRetryAfter(HttpResponse<?> response) {
        return response.headers()
                .firstValue("Retry-After")
                .map(ReplyReader::parseRetryAfter)
                .orElse(Duration.ZERO);
    }

    /** Parses seconds or an HTTP date. Any other {@code value} is no delay. */
    static Duration parseRetryAfter(String value) {
        if (value.matches("\\d{1,6}")) {
            return Duration.ofSeconds(Long.parseLong(value));
        }
        try {
            long seconds = Duration.between(
                            Instant.now(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from))
                    .toSeconds();
            return Duration.ofSeconds(Math.max(0, Math.min(seconds, MAX_RETRY_AFTER_SECONDS)));
        } catch (DateTimeParseException error) {
            return Duration.ZERO;
        }
    }
}
