package dev.payoutdb.server.node.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChangePage;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
    private final ChangeLog log = new ChangeLog(Protos.createPoint(2, 100));

    private ChangePage readPage(long afterPosition, long appliedPosition) {
        return log.readPage(Protos.createPoint(2, afterPosition), Protos.createPoint(2, appliedPosition));
    }

    @Test
    void returnsExactlyTheChangesAfterThePosition() {
        log.add(11, 101);
        log.add(12, 102);
        log.add(13, 102);
        assertThat(readPage(101, 105).getHashesList()).containsExactly(12, 13);
        assertThat(readPage(101, 105).getEndPosition()).isEqualTo(105);
        assertThat(readPage(102, 105).getHashesList()).isEmpty();
    }

    @Test
    void returnsNothingFromBeforeItsStartOrForAnotherEpoch() {
        assertThat(readPage(99, 105)).isNull();
        assertThat(log.readPage(Protos.createPoint(1, 101), Protos.createPoint(2, 105)))
                .isNull();
    }

    @Test
    void returnsNothingOnceAChangeOfTheRangeIsEvicted() {
        for (int index = 0; index <= ChangeLog.CAPACITY; index++) {
            log.add(index, 101 + index / 2);
        }
        assertThat(readPage(100, 1_000_000)).isNull();
        assertThat(readPage(101, 1_000_000).getHashes(0)).isEqualTo(2);
    }

    @Test
    void pageNeverEndsInsideARecord() {
        for (int index = 0; index < ChangeLog.PAGE_SIZE + 10; index++) {
            log.add(index, 101);
        }
        log.add(-1, 102);
        assertThat(readPage(100, 102).getHashesCount()).isEqualTo(ChangeLog.PAGE_SIZE + 10);
        assertThat(readPage(100, 102).getEndPosition()).isEqualTo(101);
    }
}
