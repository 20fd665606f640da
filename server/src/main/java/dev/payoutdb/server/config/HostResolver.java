package dev.payoutdb.server.config;

import com.google.common.net.InetAddresses;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up the peers' host names without blocking. It keeps each name's last address, and uses that while lookups fail or
 * hang, so that a failover needs no name server. Thread-safe.
 */
public final class HostResolver {
    private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);
    private static final int LOOKUP_THREAD_COUNT = 4;

    /** How long a dial waits for a lookup if the name has an earlier address. */
    private static final long LOOKUP_TIMEOUT_MS = 50;

    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Lookup lookup;
    private final Map<String, Host> hosts = new ConcurrentHashMap<>();
    private final Executor dialExecutor = createExecutor(LOOKUP_THREAD_COUNT);

    /** Separate, so that no dial waits behind the lookups of a whole topology. */
    private final Executor refreshExecutor = createExecutor(1);

    /** A blocking name lookup. */
    interface Lookup {
        InetAddress findAddress(String name) throws UnknownHostException;
    }

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    private static Executor createExecutor(int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("name-lookup-", 0).daemon().factory());
    }

    /** Returns the socket address of {@code address}, which is unresolved if no lookup of its host has ever succeeded. */
    public CompletableFuture<InetSocketAddress> resolveAddress(Address address) {
        Host host = hosts.computeIfAbsent(address.host(), Host::new);
        CompletableFuture<@Nullable Void> finished = host.startDialLookup().copy();
        if (host.address != null) {
            finished = finished.completeOnTimeout(null, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        return finished.thenApply(_ -> {
            InetAddress known = host.address;
            return known == null
                    ? InetSocketAddress.createUnresolved(address.host(), address.port())
                    : new InetSocketAddress(known, address.port());
        });
    }

    /** Keeps an address for each of {@code peerAddresses}, also of the peers that this process has not dialed yet. */
    void refreshHosts(Collection<Address> peerAddresses) {
        Set<String> names = peerAddresses.stream()
                .map(Address::host)
                .filter(name -> !InetAddresses.isInetAddress(name))
                .collect(Collectors.toSet());
        hosts.keySet().retainAll(names);
        names.forEach(name -> hosts.computeIfAbsent(name, Host::new).refreshIfDue());
    }

    /** Reports the names that have resolved before, and now fail. A name that never resolved shows as a process that is down. */
    public void reportConditions(Conditions.Sink sink) {
        List<String> names = hosts.values().stream()
                .filter(host -> host.failing && host.address != null)
                .map(host -> host.name)
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            sink.add(
                    "names_unresolved",
                    Severity.WARNING,
                    "name resolution",
                    "Host names of the topology no longer resolve: %d, such as %s. Their last addresses are used, but a process that restarts has none."
                            .formatted(names.size(), names.getFirst()),
                    "Repair the name server or the records before you restart any process.");
        }
    }

    private final class Host {
        final String name;
        volatile @Nullable InetAddress address;
        volatile boolean failing;
        private volatile long resolvedAtNanos;
        private CompletableFuture<@Nullable Void> dialLookup = CompletableFuture.completedFuture(null);
        private CompletableFuture<@Nullable Void> refresh = CompletableFuture.completedFuture(null);

        Host(String name) {
            this.name = name;
        }

        /** Concurrent dials share one lookup. */
        synchronized CompletableFuture<@Nullable Void> startDialLookup() {
            if (dialLookup.isDone()) {
                dialLookup = CompletableFuture.runAsync(this::lookUpAddress, dialExecutor);
            }
            return dialLookup;
        }

        synchronized void refreshIfDue() {
            if (refresh.isDone()
                    && (address == null || failing || System.nanoTime() - resolvedAtNanos > REFRESH_INTERVAL_NANOS)) {
                refresh = CompletableFuture.runAsync(this::lookUpAddress, refreshExecutor);
            }
        }

        private void lookUpAddress() {
            try {
                address = lookup.findAddress(name);
                resolvedAtNanos = System.nanoTime();
                if (failing) {
                    LOG.info("Resolved host={} again: address={}", name, address);
                }
                failing = false;
            } catch (UnknownHostException e) {
                if (!failing) {
                    LOG.warn("Cannot resolve host={}, whose last address={}: {}", name, address, e.getMessage());
                }
                failing = true;
            }
        }
    }
}
