package dev.payoutdb.server.router.api.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class LedgerWriterTest {
    @Test
    void writesAwaitsResumeForALedgerThatIsNotForced() throws IOException {
        LedgerView.Builder view = LedgerView.newBuilder();
        view.getLedgerBuilder().setAwaitsResume(true).getStartBuilder().setAssumption(SealAssumption.EMPTY_WITNESS);
        StringWriter output = new StringWriter();

        try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
            LedgerWriter.write(json, new LedgerId(0, 2), "incident-s0-e2", view.build());
        }

        assertThat(output.toString()).contains("\"forced\":null", "\"awaits_resume\":true");
    }
}
