package dev.payoutdb.server.protocol;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import java.util.ArrayList;
import java.util.List;

/**
 * The compressed form of stored receipts. After a region's loss, one gateway serves every shard's receipts, so its event
 * loop must neither encode nor compress them.
 */
public final class ReceiptPages {
    /** A gateway serves no scan with a page that it requested this long before the read arrived. */
    public static final long MAX_CACHED_AGE_MS = 5_000;

    private static final int COMPRESSION_LEVEL = 1;

    private ReceiptPages() {}

    /** Returns the {@code compressed_pages} for {@code serializedPages}, the concatenation of serialized pages. */
    public static ByteString compress(byte[] serializedPages) {
        return serializedPages.length == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(Zstd.compress(serializedPages, COMPRESSION_LEVEL));
    }

    public static byte[] decompress(ByteString compressedPages) {
        return Zstd.decompress(compressedPages.toByteArray());
    }

    /** Returns all receipts of {@code page}. Protobuf parses a concatenation of pages as one. */
    public static List<Receipt> readReceipts(ReceiptPage page) {
        List<Receipt> receipts = new ArrayList<>(page.getReceiptsList());
        if (!page.getCompressedPages().isEmpty()) {
            byte[] serializedPages = decompress(page.getCompressedPages());
            receipts.addAll(Protos.parse(ReceiptPage.parser(), serializedPages).getReceiptsList());
        }
        return receipts;
    }
}
