package dev.payoutdb.storage.kv;

import dev.payoutdb.core.proto.StoredRun;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted rows: a tree of one root, directory pages and leaves. The file ends with a block that points
 * to the root.
 */
final class RowRun {
    private static final int FOOTER_BYTES = RowFile.CHECKSUM_BYTES + RowFile.POINTER_BYTES;

    private final RowFile file;
    private final StoredRun stored;
    private final @Nullable LeafLocator locator;
    private volatile @Nullable RowPage loadedRoot;

    RowRun(RowFile file, StoredRun stored) throws IOException {
        this(file, stored, null);
    }

    RowRun(RowFile file, StoredRun stored, @Nullable LeafLocator locator) throws IOException {
        this.locator = locator;
        this.file = file;
        this.stored = stored;
        if (!stored.getMerged()) {
            file.mapForReads(stored.getFile().getByteCount());
        }
    }

    RowFile getFile() {
        return file;
    }

    StoredRun getStored() {
        return stored;
    }

    @Nullable
    LeafLocator findLocator() {
        return locator;
    }

    private RowPage loadRoot() throws IOException {
        RowPage root = loadedRoot;
        if (root == null) {
            byte[] footer = file.readBlock(stored.getFile().getByteCount() - FOOTER_BYTES, FOOTER_BYTES);
            root = RowPage.read(file, footer, RowFile.CHECKSUM_BYTES);
            loadedRoot = root;
        }
        return root;
    }

    @Nullable
    Mutation findRow(byte[] key, long hash) throws IOException {
        int leafIndex = locator == null ? -1 : locator.findLeaf(hash);
        if (locator != null && leafIndex >= 0) {
            Mutation row = RowPage.decode(file.readBlock(locator.getOffset(leafIndex), locator.getByteCount(leafIndex)))
                    .findRow(key);
            if (row != null) {
                return row;
            }
        }
        RowPage root = loadRoot();
        RowPage directory = root.readChild(file, root.findFloor(key));
        return directory.readChild(file, directory.findFloor(key)).findRow(key);
    }

    RowCursor openCursor(byte[] startKey) throws IOException {
        return new Cursor(startKey);
    }

    private final class Cursor implements RowCursor {
        private final RowPage root;
        private RowPage directory;
        private RowPage leaf;
        private int directoryIndex;
        private int leafIndex;
        private int rowIndex;

        Cursor(byte[] startKey) throws IOException {
            root = loadRoot();
            directoryIndex = root.findFloor(startKey);
            directory = root.readChild(file, directoryIndex);
            leafIndex = directory.findFloor(startKey);
            leaf = directory.readChild(file, leafIndex);
            rowIndex = leaf.findFloor(startKey);
            if (rowIndex < leaf.getRowCount() && leaf.compareKey(rowIndex, startKey) < 0) {
                rowIndex++;
            }
        }

        @Override
        public @Nullable Mutation readNext() throws IOException {
            if (rowIndex == leaf.getRowCount()) {
                if (leafIndex + 1 < directory.getRowCount()) {
                    leafIndex++;
                } else if (directoryIndex + 1 < root.getRowCount()) {
                    directory = root.readChild(file, ++directoryIndex);
                    leafIndex = 0;
                } else {
                    return null;
                }
                leaf = directory.readChild(file, leafIndex);
                rowIndex = 0;
            }
            return leaf.getRow(rowIndex++);
        }
    }
}
