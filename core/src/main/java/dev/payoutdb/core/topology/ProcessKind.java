package dev.payoutdb.core.topology;

public enum ProcessKind {
    NODE,
    WITNESS,
    GATEWAY,
    ROUTER,
    COORDINATOR
}
