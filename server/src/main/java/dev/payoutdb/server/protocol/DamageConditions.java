package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;

/** How every kind of process reports damaged and foreign stores. */
public final class DamageConditions {
    public static final String STORE_DAMAGED = "store_damaged";

    private DamageConditions() {}

    public static void reportRepairing(Conditions.Sink sink, String process, String damage) {
        reportDamage(
                sink,
                process,
                damage,
                "The process repairs it by itself. If this lasts, start the peers that are down. Delete nothing.");
    }

    public static void reportIrreparable(Conditions.Sink sink, String process, String damage) {
        reportDamage(
                sink,
                process,
                damage,
                "While its peers are healthy, stop the process, move its data directory away, and start it empty.");
    }

    private static void reportDamage(Conditions.Sink sink, String process, String damage, String remedy) {
        sink.add(STORE_DAMAGED, Severity.WARNING, process, "Its data is damaged: %s.".formatted(damage), remedy);
    }

    public static void reportRepaired(Conditions.Sink sink, String process, String damage) {
        sink.add(
                "store_repaired",
                Severity.INFO,
                process,
                "It has repaired damaged data: %s.".formatted(damage),
                "Check the machine's disk, and replace it if this recurs.");
    }

    /** Reports that the data of {@code process} has {@code storedId}, while {@code reference} has {@code expectedId}. */
    public static void reportForeign(
            Conditions.Sink sink, String process, String storedId, String reference, String expectedId) {
        sink.add(
                "foreign_history",
                Severity.WARNING,
                process,
                "Its data has history %s, but %s has history %s. It counts as absent, and keeps its files."
                        .formatted(storedId, reference, expectedId),
                "If its data directory is from another cluster or from before a restore, stop it, move the directory away, and start it empty.");
    }
}
