package dev.payoutdb.testbed.proxy;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/**
 * What the proxy listens on and forwards to. Every port is on loopback.
 *
 * @param port takes the connections that begin with the transport's preamble
 * @param endpoints by process name
 * @param siteLinks the sites that have latency between them
 */
public record ProxyConfig(
        int port,
        int controlPort,
        String controlToken,
        int threadCount,
        Map<String, Endpoint> endpoints,
        List<Forwarding> forwardings,
        List<SiteLink> siteLinks) {
    public record Endpoint(String site, int port) {}

    /** A port for a protocol without a preamble. The port alone identifies both processes. */
    public record Forwarding(int listenPort, String source, String destination, int destinationPort) {}

    public record SiteLink(String firstSite, String secondSite, long roundTripMs) {}

    String getSite(String processName) {
        return requireNonNull(endpoints.get(processName), processName).site();
    }

    long getRoundTripMs(String site, String otherSite) {
        for (SiteLink link : siteLinks) {
            if ((link.firstSite().equals(site) && link.secondSite().equals(otherSite))
                    || (link.firstSite().equals(otherSite) && link.secondSite().equals(site))) {
                return link.roundTripMs();
            }
        }
        return 0;
    }
}
