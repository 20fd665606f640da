package dev.payoutdb.server.gateway.nacha;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider.Problem;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** One gateway without faults. */
abstract class RailScenario {
    @TempDir
    Path directory;

    RailFixture fixture;
    RailFixture.Gateway gateway;

    void start(Map<String, String> options) throws IOException {
        fixture = new RailFixture(1, directory, options);
        gateway = fixture.startGateway(FaultPoint.NONE, new MemoryRows());
    }

    @CanIgnoreReturnValue
    List<Receipt> submitPayouts(PayoutRequest.Builder... payouts) throws IOException {
        return gateway.log()
                .submitPayouts(
                        Stream.of(payouts).map(PayoutRequest.Builder::build).toList(), () -> true)
                .orElseThrow();
    }

    void runStepAfter(long durationMs) throws IOException {
        fixture.sleep(durationMs);
        gateway.worker().runStep();
    }

    List<String> listProblems() {
        return gateway.worker().listProblems().stream()
                .map((Problem problem) -> problem.code() + ": " + problem.message())
                .toList();
    }
}
