package dev.payoutdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySpaceTest {
    private final KeySpace keys = new KeySpace(-7, 3L << 32);

    @Test
    void parsesOnlyItsOwnKeys() {
        for (int index : List.of(0, 1, 750_000, Integer.MAX_VALUE)) {
            String key = keys.formatKey(index);
            assertThat(UUID.fromString(key).version()).isEqualTo(4);
            assertThat(UUID.fromString(key).variant()).isEqualTo(2);
            assertThat(keys.parseIndex(key)).isEqualTo(index);
            assertThat(new KeySpace(-6, 3L << 32).parseIndex(key)).isEqualTo(-1);
            assertThat(new KeySpace(-7, 2L << 32).parseIndex(key)).isEqualTo(-1);
        }
        assertThat(keys.parseIndex("wage-1")).isEqualTo(-1);
    }

    @Test
    void spreadsConsecutiveKeysOverTheWholeSortOrder() {
        assertThat(IntStream.range(0, 4_000)
                        .mapToObj(index -> keys.formatKey(index).substring(0, 2))
                        .distinct())
                .hasSize(256);
    }
}
