package dev.payoutdb.simulation.cluster;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.ProviderSource;
import dev.payoutdb.simulation.runtime.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's adapters. All lead to the one simulated bank, which therefore sees a key that two providers get. A provider
 * shows only the receipts of what was sent to it. Those of another system belong to the cluster's original provider.
 */
final class SimulatedProviders implements ProviderSource {
    private final SimulatedCluster cluster;
    private final Supplier<Topology> topologySource;
    private final Supplier<BankProvider> connector;
    private final SequencedMap<String, BankProvider> providers = new LinkedHashMap<>();
    private @Nullable ProviderSpec openedSpec;

    SimulatedProviders(SimulatedCluster cluster, Supplier<Topology> topologySource, Supplier<BankProvider> connector) {
        this.cluster = cluster;
        this.topologySource = topologySource;
        this.connector = connector;
    }

    @Override
    public SequencedMap<String, BankProvider> getProviders() {
        ProviderSpec spec = topologySource.get().getProvider();
        if (!spec.equals(openedSpec)) {
            openedSpec = spec;
            spec.retiredIds().forEach(id -> providers.computeIfAbsent(id, this::openProvider));
            providers.putFirst(spec.id(), providers.computeIfAbsent(spec.id(), this::openProvider));
        }
        return providers;
    }

    private BankProvider openProvider(String id) {
        return new FilteringProvider(id, connector.get());
    }

    private String getLastProvider(String idempotencyKey) {
        return cluster.getProviderByKey()
                .getOrDefault(
                        idempotencyKey, cluster.getTopology().getProvider().id());
    }

    private final class FilteringProvider implements BankProvider {
        private final String id;
        private final BankProvider connection;

        FilteringProvider(String id, BankProvider connection) {
            this.id = id;
            this.connection = connection;
        }

        @Override
        public BankProvider.Limits getLimits() {
            return connection.getLimits();
        }

        @Override
        public OptionalLong findReceiptLagBoundMs() {
            return connection.findReceiptLagBoundMs();
        }

        @Override
        public BankCapabilities getCapabilities() {
            return connection.getCapabilities();
        }

        @Override
        public boolean echoesOrigins() {
            return connection.echoesOrigins();
        }

        @Override
        public boolean isReady() {
            return connection.isReady();
        }

        @Override
        public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<BankProvider.SubmitResult> onResult) {
            Violation.verify(
                    !id.equals(TopologyEdits.SANDBOX),
                    "send-to-wrong-provider",
                    "A gateway sends payouts to provider=%s",
                    id);
            bodies.forEach(body -> cluster.getProviderByKey()
                    .put(Protos.parse(PayoutRequest.parser(), body).getIdempotencyKey(), id));
            connection.submit(bodies, deadlineNanos, onResult);
        }

        @Override
        public void lookUpReceipts(List<String> idempotencyKeys, Consumer<BankProvider.ReadResult> onResult) {
            connection.lookUpReceipts(idempotencyKeys, result -> onResult.accept(filterReceipts(result)));
        }

        @Override
        public void readReceiptLog(String cursor, Consumer<BankProvider.ReadResult> onResult) {
            connection.readReceiptLog(cursor, result -> onResult.accept(filterReceipts(result)));
        }

        @Override
        public void readReceiptLogAfter(String receiptId, Consumer<BankProvider.ReadResult> onResult) {
            connection.readReceiptLogAfter(receiptId, result -> onResult.accept(filterReceipts(result)));
        }

        @Override
        public void probeBank(List<String> idempotencyKeys, Consumer<BankProvider.ReadResult> onResult) {
            connection.probeBank(idempotencyKeys, result -> onResult.accept(filterReceipts(result)));
        }

        @Override
        public Optional<String> findBankAccountId() {
            return connection.findBankAccountId();
        }

        private BankProvider.ReadResult filterReceipts(BankProvider.ReadResult result) {
            return result instanceof BankProvider.ReadResult.Page page
                    ? new BankProvider.ReadResult.Page(
                            page.receipts().stream()
                                    .filter(receipt -> getLastProvider(receipt.getIdempotencyKey())
                                            .equals(id))
                                    .toList(),
                            page.nextCursor())
                    : result;
        }
    }
}
