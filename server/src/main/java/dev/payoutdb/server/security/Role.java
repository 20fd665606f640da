package dev.payoutdb.server.security;

import java.util.Locale;

/** What a credential may do. */
public enum Role {
    /** Submits payouts, and reads payouts and accounts. */
    CLIENT,
    /** Reads what a client reads, and approves pay runs. It submits nothing. */
    APPROVER,
    /** Reads everything and changes nothing. */
    AUDITOR,
    /** Does everything, except for backups. */
    OPERATOR,
    /** An auditor that may also take backups, which hold unmasked account numbers. */
    BACKUP;

    /** Returns the name in files, JSON and command lines. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Role parse(String label) {
        for (Role role : values()) {
            if (role.getLabel().equals(label)) {
                return role;
            }
        }
        throw new IllegalArgumentException("role must be client, approver, auditor, operator or backup, was " + label);
    }
}
