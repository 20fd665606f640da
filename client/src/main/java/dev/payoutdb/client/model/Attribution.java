package dev.payoutdb.client.model;

/** The credential's name and the stated reason of an operator action. */
public record Attribution(String actor, String reason) {}
