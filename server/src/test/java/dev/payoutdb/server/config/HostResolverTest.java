package dev.payoutdb.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.runtime.Conditions;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final Address PEER = new Address("peer.example", 7000);

    private final Map<String, String> records = new ConcurrentHashMap<>();
    private volatile CompletableFuture<Boolean> serverReply = CompletableFuture.completedFuture(true);
    private final HostResolver resolver = new HostResolver(name -> {
        serverReply.join();
        String address = records.get(name);
        if (address == null) {
            throw new UnknownHostException(name);
        }
        return InetAddresses.forString(address);
    });

    @Test
    void usesAndReportsTheLastAddressWhileLookupsFail() {
        Conditions conditions = new Conditions();
        conditions.addSource(resolver::reportConditions);
        assertThat(resolvePeer().isUnresolved()).isTrue();
        records.put(PEER.host(), "192.0.2.1");
        resolvePeer();

        records.clear();
        await().untilAsserted(() -> {
            assertThat(resolvePeer()).isEqualTo(new InetSocketAddress("192.0.2.1", 7000));
            assertThat(conditions.collect()).extracting(Condition::getCode).containsExactly("names_unresolved");
        });

        records.put(PEER.host(), "192.0.2.2");
        await().untilAsserted(() -> {
            resolver.refreshHosts(List.of(PEER));
            assertThat(conditions.collect()).isEmpty();
        });
        assertThat(resolvePeer()).isEqualTo(new InetSocketAddress("192.0.2.2", 7000));
    }

    @Test
    void doesNotWaitForALookupThatHangs() {
        records.put(PEER.host(), "192.0.2.1");
        resolvePeer();
        serverReply = new CompletableFuture<>();

        assertThat(resolvePeer()).isEqualTo(new InetSocketAddress("192.0.2.1", 7000));

        serverReply.complete(true);
    }

    private InetSocketAddress resolvePeer() {
        return resolver.resolveAddress(PEER).join();
    }
}
