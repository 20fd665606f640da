package dev.payoutdb.cli.support;

/** The root command's knowledge of when the user started the command. */
public interface StartTimeSource {
    /** Returns that time on the scale of {@link System#nanoTime}. */
    long getStartedAtNanos();
}
