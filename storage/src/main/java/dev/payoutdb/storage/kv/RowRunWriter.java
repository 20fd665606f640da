package dev.payoutdb.storage.kv;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.payoutdb.core.proto.StoredRun;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a {@link RowRun} from rows in ascending order. */
@SuppressWarnings("ByteBufferBackingArray") // No buffer is a slice.
final class RowRunWriter implements AutoCloseable {
    // A run that is not merged has the recent rows, which are read most. It is not compressed. See
    // journal/row-files.md.
    private static final int UNMERGED_PAGE_BYTES = 1 << 10;
    private static final int MERGED_PAGE_BYTES = 4 << 10;
    private static final int COMPRESSION_LEVEL = 1;

    /** The rows of an unfinished page. */
    private static final class PageBuilder {
        ByteBuffer rows = ByteBuffer.allocate(2 * MERGED_PAGE_BYTES);

        /** The page's key in its parent: above all keys of earlier pages, and at most its own first key. */
        byte[] separator = {};

        void addRow(Mutation row) {
            int byteCount = RowEncoding.getByteCount(row);
            if (rows.remaining() < byteCount) {
                rows = ByteBuffer.allocate(2 * rows.capacity() + byteCount).put(rows.flip());
            }
            RowEncoding.writeRow(rows, row);
        }
    }

    private final RowDirectory directory;
    private final StoredRun.Builder stored;
    private final int pageBytes;
    private final ZstdCompressCtx compressor;
    private final PageBuilder leaf = new PageBuilder();
    private final PageBuilder directoryPage = new PageBuilder();
    private final PageBuilder root = new PageBuilder();
    private final LeafLocator.Builder locator = new LeafLocator.Builder();
    private byte[] lastKey = {};

    /** The first page creates the file. */
    private @Nullable RowFileWriter openWriter;

    RowRunWriter(RowDirectory directory, int number, boolean isMerged) {
        this.directory = directory;
        stored = StoredRun.newBuilder().setNumber(number).setMerged(isMerged);
        pageBytes = isMerged ? MERGED_PAGE_BYTES : UNMERGED_PAGE_BYTES;
        compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    }

    boolean isEmpty() {
        return leaf.rows.position() == 0;
    }

    private RowFileWriter getWriter() throws IOException {
        if (openWriter == null) {
            openWriter = new RowFileWriter(directory, directory.createFile(RowFile.Kind.RUN));
        }
        return openWriter;
    }

    /** Adds a row of a run that is not merged. {@code hash} is that of its key. */
    void addLocatedRow(Mutation row, long hash) throws IOException {
        addRow(row);
        locator.addKey(hash);
    }

    void addRow(Mutation row) throws IOException {
        if (leaf.rows.position() >= pageBytes) {
            writeLeaf();
            leaf.separator = Arrays.copyOf(row.key(), Arrays.mismatch(lastKey, row.key()) + 1);
        }
        leaf.addRow(row);
        lastKey = row.key();
    }

    private void writeLeaf() throws IOException {
        if (directoryPage.rows.position() >= pageBytes) {
            root.addRow(writePage(directoryPage, false));
            directoryPage.separator = leaf.separator;
        }
        long offset = getWriter().getByteCount();
        directoryPage.addRow(writePage(leaf, stored.getMerged() && leaf.rows.position() > 0));
        if (!stored.getMerged()) {
            locator.finishLeaf(offset, Math.toIntExact(getWriter().getByteCount() - offset));
        }
    }

    /** Writes and empties {@code page}, and returns its row for the parent. */
    private Mutation writePage(PageBuilder page, boolean compresses) throws IOException {
        RowFileWriter writer = getWriter();
        long offset = writer.getByteCount();
        int rawBytes = page.rows.position();
        ByteBuffer block = writer.beginBlock(
                        Integer.BYTES + (compresses ? Math.toIntExact(Zstd.compressBound(rawBytes)) : rawBytes))
                .putInt(compresses ? rawBytes : 0);
        if (compresses) {
            block.position(block.position()
                    + compressor.compressByteArray(
                            block.array(), block.position(), block.remaining(), page.rows.array(), 0, rawBytes));
        } else {
            block.put(page.rows.array(), 0, rawBytes);
        }
        writer.endBlock();
        page.rows.clear();
        return new Mutation(
                page.separator,
                ByteBuffer.allocate(RowFile.POINTER_BYTES)
                        .putLong(offset)
                        .putInt(Math.toIntExact(writer.getByteCount() - offset))
                        .array());
    }

    /** Returns the run, whose bytes are durable. */
    RowRun finish() throws IOException {
        writeLeaf();
        root.addRow(writePage(directoryPage, false));
        byte[] rootPointer = requireNonNull(writePage(root, false).value());
        RowFileWriter writer = getWriter();
        writer.beginBlock(RowFile.POINTER_BYTES).put(rootPointer);
        writer.endBlock();
        return new RowRun(
                writer.getFile(),
                stored.setFile(writer.sync()).build(),
                stored.getMerged() ? null : locator.build(writer.getFile().getArena(), writer.getByteCount()));
    }

    @Override
    public void close() {
        compressor.close();
    }
}
