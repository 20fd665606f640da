package dev.payoutdb.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The opaque tokens that together cover all that a session has seen. A reply's token covers the tokens of its request, so
 * it replaces exactly those, and the tokens of concurrent replies accumulate until a request carries them all.
 */
final class SessionTokens {
    /** Proxies commonly accept 8 KiB in one header, or in all together. */
    private static final int MAX_HEADER_LENGTH = 6 * 1024;

    private final Set<String> tokens = new LinkedHashSet<>();

    synchronized List<String> getAll() {
        return List.copyOf(tokens);
    }

    synchronized void replace(List<String> sentTokens, String replyToken) {
        sentTokens.forEach(tokens::remove);
        tokens.add(replyToken);
    }

    /** Returns the longest prefix of {@code tokens} that fits in a header, and at least two so that merging them progresses. */
    static List<String> selectFittingPrefix(List<String> tokens) {
        int length = 0;
        for (int index = 0; index < tokens.size(); index++) {
            length += tokens.get(index).length() + 1;
            if (length > MAX_HEADER_LENGTH && index >= 2) {
                return tokens.subList(0, index);
            }
        }
        return tokens;
    }
}
