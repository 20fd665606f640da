package dev.payoutdb.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogSummary;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A history is the list of its records' epochs. */
class AncestryTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private int nextId = 1;

    @Test
    void agreesWithTheRecordsOfRandomTrees() {
        Set<Ancestry> results = EnumSet.noneOf(Ancestry.class);
        for (int round = 0; round < 5_000; round++) {
            List<Epoch> first = extendHistory(List.of());
            List<Epoch> second = extendHistory(first.subList(0, random.nextInt(first.size() + 1)));
            Ancestry expected = isPrefix(first, second)
                    ? Ancestry.ANCESTOR
                    : isPrefix(second, first) ? Ancestry.DESCENDANT : Ancestry.FORK;
            LogSummary trimmedFirst = summarizeHistory(first, random.nextInt(first.size() + 1));
            LogSummary trimmedSecond = summarizeHistory(second, random.nextInt(second.size() + 1));
            boolean overlap = Math.max(
                            trimmedFirst.getBase().getPosition(),
                            trimmedSecond.getBase().getPosition())
                    <= Math.min(first.size(), second.size());

            Ancestry result = Ancestry.compare(trimmedFirst, trimmedSecond);

            assertThat(result)
                    .as("%s and %s", trimmedFirst, trimmedSecond)
                    .isIn(expected, overlap ? expected : Ancestry.UNKNOWN);
            assertThat(Ancestry.compare(summarizeHistory(first, 0), summarizeHistory(second, 0)))
                    .isEqualTo(expected);
            results.add(result);
        }
        assertThat(results).containsExactly(Ancestry.values());
    }

    @Test
    void findsAForkBeforeTheBaseIfTheEpochsDoNotRise() {
        LogSummary log = LogSummaries.describePoint(new Epoch(2, 7).createPoint(100));

        assertThat(Ancestry.compare(new Epoch(2, 7).createPoint(50), log)).isEqualTo(Ancestry.ANCESTOR);
        assertThat(Ancestry.compare(new Epoch(2, 8).createPoint(50), log)).isEqualTo(Ancestry.FORK);
        assertThat(Ancestry.compare(new Epoch(3, 7).createPoint(50), log)).isEqualTo(Ancestry.FORK);
        assertThat(Ancestry.compare(new Epoch(1, 8).createPoint(50), log)).isEqualTo(Ancestry.UNKNOWN);
        assertThat(Ancestry.compare(new Epoch(2, Epoch.NO_ID).createPoint(100), log))
                .isEqualTo(Ancestry.FORK);
    }

    /** The new epochs reuse the numbers of the other branch. */
    private List<Epoch> extendHistory(List<Epoch> prefix) {
        List<Epoch> history = new ArrayList<>(prefix);
        for (int epochCount = random.nextInt(4); epochCount > 0; epochCount--) {
            Epoch epoch =
                    new Epoch((history.isEmpty() ? 0 : history.getLast().number()) + random.nextInt(1, 3), nextId++);
            for (int recordCount = random.nextInt(1, 4); recordCount > 0; recordCount--) {
                history.add(epoch);
            }
        }
        return history;
    }

    private static boolean isPrefix(List<Epoch> prefix, List<Epoch> history) {
        return prefix.size() <= history.size()
                && history.subList(0, prefix.size()).equals(prefix);
    }

    private static LogSummary summarizeHistory(List<Epoch> history, int basePosition) {
        LogSummary.Builder summary = LogSummary.newBuilder().setEndPosition(history.size());
        if (basePosition > 0) {
            summary.setBase(history.get(basePosition - 1).createPoint(basePosition));
        }
        for (int index = basePosition; index < history.size(); index++) {
            if (index == basePosition || !history.get(index).equals(history.get(index - 1))) {
                summary.addEpochStarts(history.get(index).createPoint(index + 1));
            }
        }
        return summary.build();
    }
}
