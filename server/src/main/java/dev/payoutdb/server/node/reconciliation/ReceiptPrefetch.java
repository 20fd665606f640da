package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/** The first pages of one gateway's receipts for a probable gap, read before the seal. */
final class ReceiptPrefetch {
    private static final long TIMEOUT_MS = 5_000;

    private final ShardContext context;
    private final Scope scope;
    private final String gateway;
    private final List<ReceiptPage> pages = new ArrayList<>();
    private long remainingBytes;

    ReceiptPrefetch(ShardContext context, String gateway, ReceiptRead read, long maxBytes) {
        this.context = context;
        this.gateway = gateway;
        remainingBytes = maxBytes;
        scope = context.createScope();
        requestPage(read);
    }

    private void requestPage(ReceiptRead read) {
        scope.request(
                gateway,
                context.createMessage().setReceiptRead(read),
                TIMEOUT_MS,
                reply -> receivePage(read, reply.getReceiptPage()),
                () -> {});
    }

    private void receivePage(ReceiptRead read, ReceiptPage page) {
        if (page.getFailed()) {
            return;
        }
        pages.add(page);
        remainingBytes -= page.getSerializedSize();
        if (remainingBytes > 0 && !page.getNextCursor().isEmpty()) {
            requestPage(read.toBuilder().setCursor(page.getNextCursor()).build());
        }
    }

    /** Ends the read, and returns the pages that have arrived. */
    List<ReceiptPage> stop() {
        scope.close();
        return pages;
    }
}
