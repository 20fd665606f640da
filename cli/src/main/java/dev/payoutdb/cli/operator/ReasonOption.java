package dev.payoutdb.cli.operator;

import picocli.CommandLine.Option;

/** The reason that every operator action records. */
final class ReasonOption {
    @Option(
            names = "--reason",
            required = true,
            paramLabel = "TEXT",
            description = "Why. It is recorded with the credential's name.")
    String text;
}
