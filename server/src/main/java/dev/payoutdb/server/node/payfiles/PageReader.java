package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.WageClaim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Returns a file's pages in the order of their rows. Other threads meanwhile read what the next pages will look up. */
final class PageReader {
    private static final int READ_AHEAD_PAGES = 4;

    private static final class Page {
        final List<WageClaim> rows;
        boolean isLoaded;
        Runnable onLoaded = () -> {};

        Page(List<WageClaim> rows) {
            this.rows = rows;
        }
    }

    private final PayFileBook book;
    private final long fileNumber;
    private final Deque<Page> pages = new ArrayDeque<>();
    private int nextRowIndex;

    PageReader(PayFileBook book, long fileNumber) {
        this.book = book;
        this.fileNumber = fileNumber;
    }

    /** Calls {@code onRead}, possibly at once. It gets no rows if no page begins where the last one ended. */
    void readNextPage(Consumer<List<WageClaim>> onRead) {
        while (pages.size() < READ_AHEAD_PAGES
                && nextRowIndex < book.getFile(fileNumber).getRowCount()) {
            startPage(book.getPage(fileNumber, nextRowIndex).getRowsList());
        }
        Page page = pages.removeFirst();
        page.onLoaded = () -> onRead.accept(page.rows);
        if (page.isLoaded) {
            page.onLoaded.run();
        }
    }

    private void startPage(List<WageClaim> rows) {
        Page page = new Page(rows);
        pages.add(page);
        nextRowIndex += rows.size();
        boolean hasAccountClaims = book.getEmployer().getHasAccountClaims();
        List<ByteString> keys = new ArrayList<>(4 * rows.size());
        for (WageClaim row : rows) {
            keys.add(book.getManifestKey(row.getIdempotencyKey()));
            keys.add(book.getDestinationKey(row));
            keys.add(book.getAccountKey(row));
            if (hasAccountClaims) {
                keys.add(book.getDestinationKey(WageClaims.locateByAccount(row)));
            }
        }
        book.getRows().readAhead(keys, () -> {
            page.isLoaded = true;
            page.onLoaded.run();
        });
    }
}
