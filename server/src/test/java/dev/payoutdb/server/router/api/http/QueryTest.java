package dev.payoutdb.server.router.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryTest {
    private static final List<String> NAMES = List.of("limit", "account_id");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lmit=5",
                "limit=1&limit=1",
                "limit",
                "limit=0",
                "limit=10001",
                "limit=-1",
                "limit=1.0",
                "limit=99999999999999999999"
            })
    void refusesInvalidQuery(String text) {
        assertThatThrownBy(() -> Query.parse(text, NAMES).getLimit()).isInstanceOf(Problem.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%", "%4", "%zz", "%ff", "%c3", "%c0%af", "%ed%a0%80"})
    void refusesMalformedPercentEncoding(String text) {
        assertThatThrownBy(() -> Query.decodePercent("key", text)).isInstanceOf(Problem.class);
    }

    @Test
    void readsPlusAsSpaceOnlyInTheQuery() {
        assertThat(Query.decodePercent("key", "a+b%2Fc")).isEqualTo("a+b/c");
        assertThat(Query.parse("account_id=a+b%2B", NAMES).getString("account_id"))
                .isEqualTo("a b+");
    }

    @Test
    void decodesWhatTheJdkEncodes() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 2_000; iteration++) {
            int[] codePoints = random.ints(8, 1, iteration % 2 == 0 ? 0x100 : Character.MAX_CODE_POINT)
                    .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                    .toArray();
            String text = new String(codePoints, 0, codePoints.length);
            Query query = Query.parse("account_id=" + URLEncoder.encode(text, StandardCharsets.UTF_8), NAMES);
            assertThat(query.getString("account_id")).isEqualTo(text);
        }
    }
}
