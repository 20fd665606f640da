package dev.payoutdb.server.protocol;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a coordinator's record of a site can lack an acknowledged withdrawal. A withdrawal is acknowledged once both of
 * the site's {@linkplain #listHolders holders} have stored it, so one rolled-back disk among them leaves a copy. See journal/cluster-records.md.
 */
public final class SiteConfirmations {
    private final Environment environment;

    /** The coordinators whose copy this one has included since it started. */
    private final Set<String> comparedPeers = new HashSet<>();

    /** At a holder, the sites that were declared through it since it started. Otherwise those that a holder last confirmed. */
    private final Set<String> confirmedSites = new HashSet<>();

    SiteConfirmations(Environment environment) {
        this.environment = environment;
    }

    /** Returns the two coordinators outside {@code site}, which are its quorum while it is lost. */
    public List<String> listHolders(String site) {
        return environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                .sorted(Comparator.comparing(
                                (ProcessSpec coordinator) -> coordinator.site().equals(site))
                        .thenComparing(ProcessSpec::name))
                .limit(2)
                .map(ProcessSpec::name)
                .toList();
    }

    public boolean isHolder(String site) {
        return listHolders(site).contains(environment.processName());
    }

    List<String> listOtherHolders(String site) {
        return listHolders(site).stream()
                .filter(name -> !name.equals(environment.processName()))
                .toList();
    }

    public boolean isConfirmed(String site) {
        return confirmedSites.contains(site) || (isHolder(site) && comparedPeers.containsAll(listOtherHolders(site)));
    }

    /** A new declaration follows every withdrawal that was acknowledged before it. */
    public void recordNewDeclaration(String site) {
        confirmedSites.add(site);
    }

    void recordComparison(String peer) {
        comparedPeers.add(peer);
    }

    /** Takes in whether {@code peer}, whose copy equals this one, confirms {@code site}. */
    void recordPeerConfirmation(String peer, String site, boolean isConfirmed) {
        if (isHolder(site) || !listHolders(site).contains(peer)) {
            return;
        }
        if (isConfirmed) {
            confirmedSites.add(site);
        } else {
            confirmedSites.remove(site);
        }
    }
}
