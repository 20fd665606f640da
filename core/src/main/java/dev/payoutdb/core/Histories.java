package dev.payoutdb.core;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.History;

/** The rules of {@link History} IDs. See journal/history-ids.md. */
public final class Histories {
    /** The history of a store that has no committed record. */
    public static final History EMPTY = History.getDefaultInstance();

    /** The history of data of format version 1, until its next epoch start. */
    public static final History UNIDENTIFIED =
            History.newBuilder().setParentId(1).build();

    /** The history of a witness with data of format version 1, until it accepts a seal or an append. */
    public static final History BEFORE_UPGRADE =
            UNIDENTIFIED.toBuilder().setPredatesUpgrade(true).build();

    private Histories() {}

    public static History markUpgraded(History history) {
        return history.equals(BEFORE_UPGRADE) ? UNIDENTIFIED : history;
    }

    public static boolean isEmpty(History history) {
        return history.getId() == 0 && history.getParentId() == 0;
    }

    /** Returns the history of a state that was restored from a backup of {@code parent}, until its next epoch start. */
    public static History createChild(History parent) {
        return parent.getId() == 0
                ? parent
                : History.newBuilder().setParentId(parent.getId()).build();
    }

    /** Returns whether two stores may hold records of one history. A store without an ID is compared by its parent. */
    public static boolean areCompatible(History first, History second) {
        if (first.getId() != 0 && second.getId() != 0) {
            return first.getId() == second.getId();
        }
        if (first.getId() != 0 ? second.getPredatesUpgrade() : second.getId() != 0 && first.getPredatesUpgrade()) {
            return false;
        }
        return isEmpty(first) || isEmpty(second) || first.getParentId() == second.getParentId();
    }

    /**
     * Returns whether a store of {@code own} may process {@code envelope}. A witness that a forced failover has excluded from the
     * upgrade may have lost payouts, and its salvage only lists them for an operator.
     */
    public static boolean admitsMessage(History own, Envelope envelope) {
        return (envelope.hasSalvageRead() || envelope.hasSalvagePage())
                ? areCompatible(markUpgraded(own), markUpgraded(envelope.getHistory()))
                : areCompatible(own, envelope.getHistory());
    }

    public static String formatId(History history) {
        if (history.getId() != 0) {
            return "%016x".formatted(history.getId());
        }
        if (isEmpty(history)) {
            return "none";
        }
        return markUpgraded(history).equals(UNIDENTIFIED)
                ? "unidentified"
                : "backup-of-%016x".formatted(history.getParentId());
    }
}
