package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.RecoverySource;

/** Describes the sources of a recovery to operators. */
public final class RecoverySources {
    private RecoverySources() {}

    /** Returns the predicate of a sentence whose subject is the source. */
    public static String describeDefect(RecoverySource.Defect defect) {
        return switch (defect) {
            case VERIFIED -> "is verified";
            case SILENT -> "does not answer";
            case OTHER_STORE -> "does not run on the store that the last primary used";
            case NOT_READMITTED -> "has lost data, and was not readmitted since";
            case DAMAGED -> "has a damaged journal";
            case LAST_WRITE_DISCARDED -> "discarded a torn or damaged last write at its start";
            case RECORDS_NOT_COPIED -> "has later records that do not continue the target's log";
            case SITE_DECLARED_LOST -> "does not answer, and the site of the shard's silent nodes is declared lost";
            case BANK_CLOSED -> "does not serve its receipt log";
            case UNRECOGNIZED -> "is not verified";
        };
    }
}
