package dev.payoutdb.cli.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that reads a CSV file. */
public final class CsvOptions {
    @Option(names = "--encoding", paramLabel = "E", description = "The file's encoding. Default: UTF-8.")
    Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--column",
            paramLabel = "NAME=HEADER",
            description =
                    "Read the column NAME from the one with this header, as in idempotency_key='Payment ID'. Repeatable.")
    Map<String, String> headersByColumn = new LinkedHashMap<>();

    @Option(
            names = "--ignore-column",
            paramLabel = "HEADER",
            description = "Ignore this column, whatever it says. Repeatable.")
    List<String> ignoredHeaders = new ArrayList<>();
}
