package dev.payoutdb.server.node.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PositionMapTest {
    @Test
    void agreesWithASortedMap() {
        PositionMap keys = new PositionMap();
        Map<Long, String> expectedKeys = new TreeMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 100_000; step++) {
            long position = random.nextInt(40) * 29L + ((long) random.nextInt(2) << 40);
            if (random.nextInt(500) == 0) {
                List<Map.Entry<Long, String>> drained = new ArrayList<>();
                keys.drainKeys((key, keyPosition) -> drained.add(Map.entry(keyPosition, key)));
                assertThat(drained).containsExactlyElementsOf(expectedKeys.entrySet());
                assertThat(keys.estimateBytes()).isZero();
                expectedKeys.clear();
            } else if (random.nextBoolean()) {
                keys.putKey(position, "key-" + step);
                expectedKeys.put(position, "key-" + step);
            } else {
                assertThat(keys.findKey(position)).isEqualTo(expectedKeys.get(position));
                assertThat(keys.removeKey(position)).isEqualTo(expectedKeys.remove(position) != null);
            }
        }
    }
}
