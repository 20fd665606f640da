package dev.payoutdb.client.model;

import org.jspecify.annotations.Nullable;

/** A site, and whether an operator has declared it lost. */
public record Site(String site, boolean lost, @Nullable Attribution declaredBy) {}
