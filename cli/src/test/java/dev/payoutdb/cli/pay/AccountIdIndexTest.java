package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountIdIndexTest {
    @ParameterizedTest
    @CsvSource({
        "078-05-1120,78051120",
        "012.345.678-90,1234567890",
        "3-12,12-Mar",
        "SEP2,2-Sep",
        "2027-01-15,46402",
        "Yıldız,YILDIZ",
        "Søren,Soren",
        "Søren,Soeren",
        "Łukasz,Lukasz",
        "иванов1,??????1"
    })
    void findsRewrittenAccountId(String original, String rewritten) {
        assertThat(new AccountIdIndex(List.of("other", original)).findSpellings(rewritten))
                .containsExactly(original);
        assertThat(new AccountIdIndex(List.of("other", rewritten)).findSpellings(original))
                .containsExactly(rewritten);
    }

    @Test
    void readsFewOfManyNonLatinIdsThatShareNumber() {
        AtomicInteger readCount = new AtomicInteger();
        AccountIdIndex index = new AccountIdIndex(
                Lists.transform(IntStream.range(0, 2_000).boxed().toList(), offset -> {
                    readCount.incrementAndGet();
                    return Character.toString('一' + offset) + "1";
                }));
        readCount.set(0);

        assertThat(index.findSpellings("一-01")).containsExactly("一1");
        assertThat(index.findSpellings("1")).isEmpty();
        assertThat(readCount).hasValueLessThan(50);
    }
}
