package dev.payoutdb.cli.operator;

import picocli.CommandLine.Option;

/** Skips the prompt of an action that asks first. */
final class ConfirmationOption {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask.")
    boolean isConfirmed;
}
