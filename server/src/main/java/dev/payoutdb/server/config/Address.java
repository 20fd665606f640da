package dev.payoutdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;

/** A TCP address, written as {@code host:port} or {@code [ipv6]:port}. */
public record Address(String host, int port) {
    public Address {
        checkArgument(!host.isBlank(), "host must not be empty");
        checkArgument(port >= 1 && port <= 65_535, "port must be 1 to 65535, was %s", port);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        HostAndPort parsed = HostAndPort.fromString(text).requireBracketsForIPv6();
        checkArgument(parsed.hasPort(), "expected host:port, was \"%s\"", text);
        return new Address(parsed.getHost(), parsed.getPort());
    }

    public static Address createLoopback(int port) {
        return new Address("127.0.0.1", port);
    }

    /** Decides without a name lookup, so a host name other than {@code localhost} is never loopback. */
    public boolean isLoopback() {
        return InetAddresses.isInetAddress(host)
                ? InetAddresses.forString(host).isLoopbackAddress()
                : host.equals("localhost");
    }

    public boolean isWildcard() {
        return InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isAnyLocalAddress();
    }

    /** Looks the host up, blocking. The result is unresolved if the lookup fails. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @JsonValue
    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
