package dev.payoutdb.server.node.state.store;

import com.google.protobuf.CodedOutputStream;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PositionIndexPage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The mutable form of a {@link PositionIndexPage}. It keeps its keys in UTF-8, so that encoding it only copies them. */
public final class IndexPage implements RowWriter.Encodable {
    private final LongArrayList positions = new LongArrayList(0);
    private final List<byte[]> keys = new ArrayList<>(0);
    private int positionBytes;
    private int keyBytes;

    public IndexPage(PositionIndexPage page) {
        for (int index = 0; index < page.getPositionsCount(); index++) {
            addEntry(page.getPositions(index), StateLayout.encodeString(page.getIdempotencyKeys(index)));
        }
    }

    public void addEntry(long position, byte[] idempotencyKey) {
        positions.add(position);
        keys.add(idempotencyKey);
        positionBytes += CodedOutputStream.computeUInt64SizeNoTag(position);
        keyBytes +=
                CodedOutputStream.computeByteArraySize(PositionIndexPage.IDEMPOTENCY_KEYS_FIELD_NUMBER, idempotencyKey);
    }

    public int getEntryCount() {
        return keys.size();
    }

    public int getEncodedBytes() {
        return keys.isEmpty()
                ? 0
                : CodedOutputStream.computeUInt32Size(PositionIndexPage.POSITIONS_FIELD_NUMBER, positionBytes)
                        + positionBytes
                        + keyBytes;
    }

    @Override
    public void writeRow(RowWriter writer) {
        if (!keys.isEmpty()) {
            writer.beginNestedField(PositionIndexPage.POSITIONS_FIELD_NUMBER, positionBytes);
        }
        for (int index = 0; index < keys.size(); index++) {
            writer.writeRawVarint(positions.getLong(index));
        }
        for (byte[] key : keys) {
            writer.writeBytes(PositionIndexPage.IDEMPOTENCY_KEYS_FIELD_NUMBER, key);
        }
    }

    public PositionIndexPage toMessage() {
        return Protos.parse(PositionIndexPage.parser(), encodeRow());
    }

    public void clear() {
        positions.clear();
        keys.clear();
        positionBytes = 0;
        keyBytes = 0;
    }
}
