package dev.payoutdb.client.model;

/**
 * An operator's order to close an uncertain or unresolved payout.
 *
 * @param state {@code PAID}, {@code DECLINED} or {@code CANCELLED}
 * @param expectedVersion the payout's version when the bank was asked; a later change fails the order
 */
public record Resolution(String idempotencyKey, PayoutState state, long expectedVersion, String bankConfirmation) {}
