package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The loss of the primaries' region needs no client and no operator. */
class RegionLossIT extends AbstractClusterTest {
    private static final String CENTRAL_WITNESS = "witness-0-central";
    private static final int SENT_COUNT = 20_000;
    private static final int UNSENT_COUNT = 30_000;

    @Test
    void paysTheWholeGapOnceAlthoughASurvivingWitnessWasDamaged() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll sent = scenario.submitNewPayroll(SENT_COUNT, 0);
        scenario.awaitPaidOnce(sent);
        scenario.setProviderThrottled(true);
        Payroll unsent = scenario.submitNewPayroll(UNSENT_COUNT, 0);
        cluster.kill(CENTRAL_WITNESS);
        flipBitInJournal(scenario.getKeys(unsent).getFirst());
        cluster.start(CENTRAL_WITNESS);
        cluster.awaitReady();

        cluster.destroy(Death.SILENT, EAST);
        scenario.setProviderThrottled(false);

        Ledger ledger = scenario.awaitSignedOffLedger(0, epoch);
        cluster.resumeReplication(ReplicationScope.ALL);
        assertThat(ledger.getCount("recovered"))
                .isEqualTo(SENT_COUNT + UNSENT_COUNT)
                .isEqualTo(ledger.getEntryCount());
        scenario.awaitPaidOnce(unsent);
        assertPromisesKept();
    }

    private void flipBitInJournal(String key) throws IOException {
        Path segment = new ClusterDirectory(directory)
                .getDataDirectory(CENTRAL_WITNESS)
                .resolve("store/log/journal-000000000001.log");
        byte[] content = Files.readAllBytes(segment);
        content[Bytes.indexOf(content, key.getBytes(UTF_8))] ^= 1;
        Files.write(segment, content);
    }
}
