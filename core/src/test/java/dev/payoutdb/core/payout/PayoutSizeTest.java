package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import org.junit.jupiter.api.Test;

class PayoutSizeTest {
    @Test
    void acceptsAReplacementOfTheLargestPayout() throws InvalidPayoutException {
        PayoutRequest.Builder request = PayoutRequest.newBuilder()
                .setIdempotencyKey("original")
                .setAccountId("w1")
                .setAmountMinor(1)
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber("000123456789")
                        .setHolderName("Pat Example"));
        for (int index = 10; request.build().getSerializedSize() < PayoutValidator.MAX_BODY_BYTES - 220; index++) {
            request.addMetadataBuilder().setKey("k" + index).setValue("v".repeat(210));
        }
        PayoutValidator.validate(request.build());

        PayoutRequest replacement = request.setReplaces("original")
                .setIdempotencyKey("r".repeat(255))
                .build();
        assertThat(replacement.getSerializedSize()).isGreaterThan(PayoutValidator.MAX_BODY_BYTES);
        PayoutValidator.validate(replacement);

        request.addMetadataBuilder().setKey("z").setValue("v".repeat(250));
        assertThatThrownBy(() -> PayoutValidator.validate(request.build())).hasMessageContaining("the limit is 8192");
    }
}
