package dev.payoutdb.client.model;

import java.util.List;

/** A shard's unexplained receipts: how many are not accepted yet, and the sequence of the newest. */
public record ReceiptStatus(int shard, long unexplainedCount, long lastSequence, List<String> otherSystemKeyPrefixes) {}
