package dev.payoutdb.server.health;

/** The codes of reported conditions from which routers derive further ones. */
public final class ConditionCodes {
    public static final String COORDINATOR_WITHOUT_QUORUM = "coordinator_without_quorum";
    public static final String DISK_STALLED = "disk_stalled";
    public static final String HISTORY_INCOMPLETE = "history_incomplete";
    public static final String LINK_CUT = "link_cut";
    public static final String SITE_DECLARED_LOST = "site_declared_lost";

    private ConditionCodes() {}
}
