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
    private volatile @Nullable RowPage loadedRoot;

    RowRun(RowFile file, StoredRun stored) throws IOException {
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

    RowPage loadRoot() throws IOException {
        RowPage root = loadedRoot;
        if (root == null) {
            byte[] footer = file.readBlock(stored.getFile().getByteCount() - FOOTER_BYTES, FOOTER_BYTES);
            root = RowPage.read(file, footer, RowFile.CHECKSUM_BYTES);
            loadedRoot = root;
        }
        return root;
    }

    @Nullable
    Mutation findRow(byte[] key) throws IOException {
        Cursor cursor = new Cursor(key);
        return cursor.rowIndex < cursor.leaf.getRowCount() && cursor.leaf.compareKey(cursor.rowIndex, key) == 0
                ? cursor.leaf.getRow(cursor.rowIndex)
                : null;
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
