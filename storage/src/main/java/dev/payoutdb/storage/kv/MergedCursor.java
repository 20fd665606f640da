package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges cursors. Of the rows with one key, it returns that of the last cursor. */
final class MergedCursor implements RowCursor {
    private record Head(Mutation row, int sourceIndex) {}

    private final List<RowCursor> sources;
    private final PriorityQueue<Head> heads = new PriorityQueue<>(MergedCursor::compareHeads);

    /** They advance only in the next call, so that damage after a row does not hide that row. */
    private final List<Integer> consumedSourceIndexes = new ArrayList<>();

    MergedCursor(List<RowCursor> sources) {
        this.sources = sources;
        for (int index = 0; index < sources.size(); index++) {
            consumedSourceIndexes.add(index);
        }
    }

    private static int compareHeads(Head first, Head second) {
        int order = Arrays.compareUnsigned(first.row().key(), second.row().key());
        return order != 0 ? order : Integer.compare(second.sourceIndex(), first.sourceIndex());
    }

    @Override
    public @Nullable Mutation readNext() throws IOException {
        for (int index : consumedSourceIndexes) {
            Mutation row = sources.get(index).readNext();
            if (row != null) {
                heads.add(new Head(row, index));
            }
        }
        consumedSourceIndexes.clear();
        Head newest = heads.poll();
        if (newest == null) {
            return null;
        }
        consumedSourceIndexes.add(newest.sourceIndex());
        while (!heads.isEmpty()
                && Arrays.equals(heads.element().row().key(), newest.row().key())) {
            consumedSourceIndexes.add(heads.remove().sourceIndex());
        }
        return newest.row();
    }

    /** Returns the index of the cursor from which the last row came. */
    int getSourceIndex() {
        return consumedSourceIndexes.getFirst();
    }
}
