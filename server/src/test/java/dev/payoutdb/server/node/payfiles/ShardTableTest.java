package dev.payoutdb.server.node.payfiles;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardTableTest {
    @Test
    void givesEachTableItsOwnLetter() {
        assertThat(ShardTable.values()).extracting(ShardTable::getLetter).doesNotHaveDuplicates();
    }
}
