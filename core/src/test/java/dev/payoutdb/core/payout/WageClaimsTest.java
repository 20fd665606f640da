package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WageClaimsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    jan:00417    | jan:417     | true
                    jan:417.0    | jan:417     | true
                    jan:1,234    | jan:1234    | true
                    jan:'417     | jan:417     | true
                    JAN:Zoë      | jan:zoe     | true
                    jan:EMP-0042 | jan:emp42   | true
                    jan:1-11     | jan:11-1    | false
                    jan:100      | jan:10      | false
                    2027-01:w1   | 2027-02:w1  | false
                    jan:山田     | jan:山本    | false
                    """)
    void givesRespelledKeysOneNormalForm(String first, String second, boolean isEqual) {
        assertThat(KeySpelling.normalize(first).equals(KeySpelling.normalize(second)))
                .isEqualTo(isEqual);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    011000015   | 0012-345               | 11000015  | 12345                       | true
                    COBADEFFXXX | DE89370400440532013000 | COBADEFF  | de89 3704 0044 0532 0130 00 | true
                    011000015   | 12345                  | 021000021 | 12345                       | false
                    011000015   | 12345                  | 011000015 | 123450                      | false
                    """)
    void givesRespelledDestinationsOneHash(
            String firstRouting, String firstAccount, String secondRouting, String secondAccount, boolean isEqual) {
        assertThat(hashDestination(firstRouting, firstAccount).equals(hashDestination(secondRouting, secondAccount)))
                .isEqualTo(isEqual);
    }

    /** Stored claims have these hashes. */
    @Test
    void keepsItsHashes() {
        assertThat(HexFormat.of()
                        .formatHex(hashDestination("011000015", "12345").toByteArray()))
                .isEqualTo("6f241fd5282778b4b7013332");
        assertThat(KeySpelling.normalize("2027-01:EMP 0042.00")).isEqualTo("2027 1emp42");
    }

    private static ByteString hashDestination(String routingNumber, String accountNumber) {
        PayoutRequest request = PayoutRequest.newBuilder()
                .setDestination(
                        Destination.newBuilder().setRoutingNumber(routingNumber).setAccountNumber(accountNumber))
                .build();
        return WageClaims.create(request, "").getDestinationHash();
    }
}
