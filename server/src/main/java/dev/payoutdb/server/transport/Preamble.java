package dev.payoutdb.server.transport;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The plaintext line that precedes TLS on a connection. It lets a proxy route without terminating TLS. The listener
 * trusts {@code sourcePeer} only after it has compared it with the certificate.
 */
record Preamble(String sourcePeer, String destination, Lane lane) {
    static final int MAX_BYTES = 192;

    /** A loop index has at most two digits, which bounds the connections of one certificate. */
    private static final Pattern FORMAT =
            Pattern.compile("PAYOUTDB/5 ([\\w.-]+(?:#\\d{1,2})?) ([\\w.-]+) (control|replication|bulk)");

    /** Parses {@code line}, which excludes the line feed. */
    static Optional<Preamble> parse(String line) {
        Matcher matcher = FORMAT.matcher(line);
        return matcher.matches()
                ? Optional.of(new Preamble(
                        matcher.group(1),
                        matcher.group(2),
                        Lane.valueOf(matcher.group(3).toUpperCase(Locale.ROOT))))
                : Optional.empty();
    }

    byte[] encode() {
        return ("PAYOUTDB/5 " + sourcePeer + " " + destination + " " + lane.getWireName() + "\n")
                .getBytes(StandardCharsets.US_ASCII);
    }
}
