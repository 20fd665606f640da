package dev.payoutdb.core.runtime;

/** A scheduled task. Cancelling it after it has run has no effect. */
@FunctionalInterface
public interface Cancellable {
    void cancel();
}
