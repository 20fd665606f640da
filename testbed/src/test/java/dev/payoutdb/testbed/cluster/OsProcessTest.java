package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.testbed.cluster.OsProcess.Signal;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OsProcessTest {
    @Test
    void signalsOnlyProcessWithRecordedStartId() throws IOException, InterruptedException {
        Process child = new ProcessBuilder("sleep", "60").start();
        try {
            OsProcess earlierOwnerOfPid = new OsProcess(child.pid(), "an earlier start");
            assertThat(earlierOwnerOfPid.isRunning()).isFalse();
            OsProcess.sendSignal(Signal.KILL, List.of(earlierOwnerOfPid));
            assertThat(child.waitFor(300, TimeUnit.MILLISECONDS)).as("exited").isFalse();

            OsProcess process = OsProcess.find(child.pid()).orElseThrow();
            OsProcess.sendSignal(Signal.KILL, List.of(process));
            assertThat(child.waitFor(30, TimeUnit.SECONDS)).as("exited").isTrue();
            assertThat(process.isRunning()).isFalse();
        } finally {
            child.destroyForcibly();
        }
    }
}
