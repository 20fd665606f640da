package dev.payoutdb.server.gateway.nacha;

/** What the parts of one gateway's worker share. */
record Rail(RailLog log, WorkLease lease, Archive archive, BankServer bank, RailEnvironment environment) {}
