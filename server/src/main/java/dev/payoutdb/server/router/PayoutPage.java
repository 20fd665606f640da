package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.StoredPayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An account's payouts, newest first. {@code nextCursor} is the key that begins the next page, if there is one.
 *
 */
public record PayoutPage(List<EncodedPayout> rows, @Nullable String nextCursor) {
    public List<StoredPayout> payouts() {
        return rows.stream().map(EncodedPayout::toMessage).toList();
    }
}
