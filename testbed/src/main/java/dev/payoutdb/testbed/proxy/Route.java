package dev.payoutdb.testbed.proxy;

/** The two processes of one connection. {@code source} opened it. */
record Route(String source, String destination, int destinationPort, boolean replication) {}
