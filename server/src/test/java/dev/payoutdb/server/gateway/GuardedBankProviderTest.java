package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.payoutdb.server.gateway.BankProvider.Limits;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardedBankProviderTest {
    private static final Limits CONFIGURED_LIMITS = new Limits(50, 2);

    private final ManualLoop loop = new ManualLoop();
    private final DefectiveAdapter adapter = new DefectiveAdapter();
    private final BankProvider provider = new GuardedBankProvider(_ -> adapter, CONFIGURED_LIMITS, loop);

    /** Writes without asking its gate, and throws an undeclared exception from its reads. */
    private static final class DefectiveAdapter implements BankProvider {
        Limits limits = CONFIGURED_LIMITS;
        int submissionCount;

        @Override
        public Limits getLimits() {
            return limits;
        }

        @Override
        public boolean isReady() {
            throw new StackOverflowError();
        }

        @Override
        public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
            submissionCount++;
            onResult.accept(new SubmitResult.Unknown("HTTP status 504 for 756.1234.5678.97"));
        }

        @Override
        public void submit(
                List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
            submit(bodies, deadlineNanos, onResult);
        }

        @Override
        public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
            throwUndeclared(new IOException("reset"));
        }

        @Override
        public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
            throwUndeclared(new IOException("reset at jane.doe@examplebank"));
        }

        @Override
        public String getUnreadyReason() {
            return "Account 000123456789 is closed";
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesThePayoutsToTheAdapterOnlyAfterThePermission(boolean permitted) {
        List<Consumer<Boolean>> decisions = new ArrayList<>();
        List<SubmitResult> results = new ArrayList<>();
        WriteGate gate = new WriteGate() {
            @Override
            public void requestPermission(Consumer<Boolean> onDecision) {
                decisions.add(onDecision);
            }

            @Override
            public void reportWritten() {}
        };

        provider.submit(List.of(GatewayFixture.createBody("key")), Long.MAX_VALUE, gate, results::add);
        loop.advance(10);
        assertThat(adapter.submissionCount).isZero();
        decisions.getFirst().accept(permitted);
        loop.advance(10);

        assertThat(adapter.submissionCount).isEqualTo(permitted ? 1 : 0);
        assertThat(results)
                .singleElement()
                .isInstanceOf(permitted ? SubmitResult.Unknown.class : SubmitResult.NotWritten.class);
    }

    @Test
    void failsOnlyTheCallThatThrows() {
        List<ReadResult> results = new ArrayList<>();
        provider.readReceiptLog("", results::add);
        provider.lookUpReceipts(List.of("key"), results::add);
        loop.advance(10);

        assertThat(results).hasSize(2).hasOnlyElementsOfType(ReadResult.Failed.class);
        assertThat(provider.isReady()).isFalse();
        assertThatThrownBy(() -> new GuardedBankProvider(
                        _ -> {
                            throw new NoClassDefFoundError("Sdk");
                        },
                        CONFIGURED_LIMITS,
                        loop))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void masksAccountNumbersInTheAdaptersErrors() {
        List<Object> errors = new ArrayList<>(List.of(provider.getUnreadyReason()));
        provider.submit(List.of(GatewayFixture.createBody("key")), Long.MAX_VALUE, errors::add);
        provider.readReceiptLog("", errors::add);
        loop.advance(10);

        assertThat(errors).hasSize(3).allMatch(error -> error.toString().contains("****"));
        assertThat(errors.toString()).doesNotContain("5678", "jane");
    }

    @Test
    void keepsTheLowerLimits() {
        adapter.limits = new Limits(500, 0);
        assertThat(provider.getLimits()).isEqualTo(CONFIGURED_LIMITS);
        adapter.limits = new Limits(10, 5);
        assertThat(provider.getLimits()).isEqualTo(new Limits(10, 2));
    }

    @SuppressWarnings("unchecked") // The cast is erased, which is what other JVM languages do.
    private static <E extends Throwable> void throwUndeclared(Throwable error) throws E {
        throw (E) error;
    }
}
