package dev.payoutdb.core;

import dev.payoutdb.core.proto.History;

/** The rules of {@link History} IDs. See journal/history-ids.md. */
public final class Histories {
    /** The history of a store that has no committed record. */
    public static final History EMPTY = History.getDefaultInstance();

    /** The history of data of format version 1, until its next epoch start. */
    public static final History UNIDENTIFIED =
            History.newBuilder().setParentId(1).build();

    private Histories() {}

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
        return isEmpty(first) || isEmpty(second) || first.getParentId() == second.getParentId();
    }

    public static String formatId(History history) {
        if (history.getId() != 0) {
            return "%016x".formatted(history.getId());
        }
        if (isEmpty(history)) {
            return "none";
        }
        return history.equals(UNIDENTIFIED) ? "unidentified" : "backup-of-%016x".formatted(history.getParentId());
    }
}
