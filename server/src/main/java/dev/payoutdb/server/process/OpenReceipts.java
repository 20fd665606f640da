package dev.payoutdb.server.process;

import dev.payoutdb.server.protocol.DamageConditions;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import dev.payoutdb.storage.kv.SalvagingKeyValueStore;
import java.util.function.LongConsumer;

/** A gateway's receipt store. The bank supplies the receipts that damage has made unreadable. */
final class OpenReceipts implements StoreCheck {
    private final ProcessContext context;
    private final RocksKeyValueStore files;
    private final SalvagingKeyValueStore store;

    OpenReceipts(ProcessContext context, DataDirectory directory) {
        this.context = context;
        files = directory.openStore(() -> RocksKeyValueStore.open(directory.getStatePath()));
        store = new SalvagingKeyValueStore(files);
        context.conditions()
                .addSource(sink -> store.findDamage()
                        .ifPresent(damage -> DamageConditions.reportRepairing(
                                sink, context.config().name(), damage)));
    }

    KeyValueStore getStore() {
        return store;
    }

    @Override
    public void verifyFiles(LongConsumer onVerified) {
        if (!needsRepair()) {
            files.verifyFiles(onVerified);
        }
        store.findDamage().ifPresent(damage -> {
            store.salvage();
            DamageConditions.reportRepaired(
                    context.conditions()::raise, context.config().name(), damage);
        });
    }

    @Override
    public boolean needsRepair() {
        return store.findDamage().isPresent();
    }
}
