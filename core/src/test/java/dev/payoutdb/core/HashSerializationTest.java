package dev.payoutdb.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.payoutdb.core.proto.WageClaim;
import org.junit.jupiter.api.Test;

class HashSerializationTest {
    @Test
    void ordersAnUnknownFieldAsTheBuildThatKnowsIt() throws InvalidProtocolBufferException {
        // idempotency_key, the unknown field 499, and is_amendment, which has the number 553.
        ByteString laterBuildBytes = ByteString.fromHex("0a016b" + "981f01" + "c82201");
        WageClaim claim = WageClaim.parseFrom(laterBuildBytes);

        assertThat(claim.toByteString()).isNotEqualTo(laterBuildBytes);
        assertThat(Protos.serializeForHash(claim)).isEqualTo(laterBuildBytes.toByteArray());
    }
}
