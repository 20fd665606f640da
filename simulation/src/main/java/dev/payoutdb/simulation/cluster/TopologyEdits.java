package dev.payoutdb.simulation.cluster;

import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.simulation.runtime.Site;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Copies of a topology with one field changed. */
public final class TopologyEdits {
    /** A provider that only a mistake names. A payout that reaches it is a violation. */
    public static final String SANDBOX = "sandbox";

    private TopologyEdits() {}

    public static Topology setProvider(Topology base, ProviderSpec provider) {
        return copyTopology(base, base.getAllProcesses(), base.isManualSignOff(), base.getSettingOverrides(), provider);
    }

    public static Topology declareOtherSystem(Topology base, String keyPrefix) {
        ProviderSpec provider = base.getProvider();
        return setProvider(
                base,
                new ProviderSpec(
                        provider.id(),
                        provider.sameBankGroups(),
                        provider.retiredIds(),
                        provider.notProcessedStatuses(),
                        List.of(keyPrefix),
                        provider.bankAccountId()));
    }

    public static Topology setBankAccountId(Topology base, String bankAccountId) {
        ProviderSpec provider = base.getProvider();
        return setProvider(
                base,
                new ProviderSpec(
                        provider.id(),
                        provider.sameBankGroups(),
                        provider.retiredIds(),
                        provider.notProcessedStatuses(),
                        provider.otherSystemKeyPrefixes(),
                        bankAccountId));
    }

    public static Topology invertSignOff(Topology base) {
        return copyTopology(
                base, base.getAllProcesses(), !base.isManualSignOff(), base.getSettingOverrides(), base.getProvider());
    }

    public static Topology setSetting(Topology base, Setting setting, long value) {
        Map<Setting, Long> settings = new HashMap<>(base.getSettingOverrides());
        settings.put(setting, value);
        return copyTopology(base, base.getAllProcesses(), base.isManualSignOff(), settings, base.getProvider());
    }

    public static Topology setSite(Topology base, String name, Site site) {
        return editProcess(
                base, name, old -> new ProcessSpec(name, old.kind(), site.getName(), old.shard(), old.witnessGroup()));
    }

    /** Lists {@code name} first, which makes its site the preferred one of its shard. */
    public static Topology moveToFront(Topology base, String name) {
        return copyTopology(
                base,
                base.getAllProcesses().stream()
                        .sorted(Comparator.comparing(process -> !process.name().equals(name)))
                        .toList(),
                base.isManualSignOff(),
                base.getSettingOverrides(),
                base.getProvider());
    }

    public static Topology setWitnessGroup(Topology base, String name, String group) {
        return editProcess(base, name, old -> new ProcessSpec(name, old.kind(), old.site(), old.shard(), group));
    }

    static Topology renameProcess(Topology base, String name, String newName) {
        return editProcess(
                base, name, old -> new ProcessSpec(newName, old.kind(), old.site(), old.shard(), old.witnessGroup()));
    }

    private static Topology editProcess(Topology base, String name, UnaryOperator<ProcessSpec> edit) {
        return copyTopology(
                base,
                base.getAllProcesses().stream()
                        .map(process -> process.name().equals(name) ? edit.apply(process) : process)
                        .toList(),
                base.isManualSignOff(),
                base.getSettingOverrides(),
                base.getProvider());
    }

    private static Topology copyTopology(
            Topology base,
            List<ProcessSpec> processes,
            boolean manualSignOff,
            Map<Setting, Long> settings,
            ProviderSpec provider) {
        return new Topology(
                base.getClusterId(), base.getInitialWitnessGroups(), processes, manualSignOff, settings, provider);
    }
}
