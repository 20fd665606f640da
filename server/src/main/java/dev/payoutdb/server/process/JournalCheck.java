package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.protocol.DamageConditions;
import dev.payoutdb.storage.log.LogStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Verifies a journal through its event loop, and reports its damage. The node or the witness repairs it. */
final class JournalCheck implements StoreCheck {
    private static final int STEP_BYTES = 1 << 20;

    private final Environment environment;
    private final LogStore store;

    JournalCheck(Environment environment, LogStore store) {
        this.environment = environment;
        this.store = store;
        environment.loop().execute(() -> environment.conditions().addSource(this::reportConditions));
    }

    @Override
    public void verifyFiles(LongConsumer onVerified) {
        LogStore.VerificationStep step;
        do {
            CompletableFuture<LogStore.VerificationStep> result = new CompletableFuture<>();
            environment.loop().execute(() -> store.verifyNext(STEP_BYTES, result::complete));
            step = result.join();
            onVerified.accept(step.byteCount());
        } while (!step.passComplete());
    }

    private void reportConditions(Conditions.Sink sink) {
        List<String> files = store.getDamagedFiles();
        if (!files.isEmpty()) {
            DamageConditions.reportRepairing(
                    sink, environment.processName(), "the journal has invalid bytes in " + String.join(", ", files));
        } else if (store.getDamageCount() > 0) {
            DamageConditions.reportRepaired(
                    sink, environment.processName(), "the journal had damaged_range_count=" + store.getDamageCount());
        }
    }
}
