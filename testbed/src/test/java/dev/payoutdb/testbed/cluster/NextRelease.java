package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.version.VersionRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A second build, compiled from a patch of the sources. It supports one more cluster version, in which a primary appends a
 * record of a new type every second. This build stops at such a record.
 */
final class NextRelease {
    static final String RELEASE = "next";
    static final int VERSION = VersionRange.SUPPORTED.newest() + 1;
    static final String APPLIED_MESSAGE = "Applied a record of the next release";

    private static final String CORE = "../core/src/main/java/dev/payoutdb/core/";
    private static final String NODE = "../server/src/main/java/dev/payoutdb/server/node/";

    /** The new type is field 9999 of LogRecord, written and read without generated code. */
    private static final String APPEND_CODE = """
            if (dev.payoutdb.core.version.VersionGate.NEW_RECORD.isOpen(context.getState().getHeader().getRulesVersion())) {
                commitLog.append(LogRecord.newBuilder().setUnknownFields(com.google.protobuf.UnknownFieldSet.newBuilder()
                        .addField(9999, com.google.protobuf.UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(com.google.protobuf.ByteString.EMPTY).build())
                        .build()));
            }
            """;

    private static final String APPLY_CODE = """
            if (record.getUnknownFields().hasField(9999)) {
                if (!dev.payoutdb.core.version.VersionGate.NEW_RECORD.isOpen(rows.getHeader().getRulesVersion())) {
                    throw new IllegalStateException("A record of the new type precedes the version change");
                }
                org.slf4j.LoggerFactory.getLogger(RecordApplier.class).info("%s");
                return true;
            }
            """.formatted(APPLIED_MESSAGE);

    private NextRelease() {}

    /** Writes the classes that differ from this build's into {@code outputDirectory}. */
    static void compileClasses(Path outputDirectory) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "-proc:none",
                "-nowarn",
                "-d",
                outputDirectory.toString(),
                "-cp",
                System.getProperty("java.class.path")));
        arguments.add(patchSource(
                outputDirectory,
                CORE + "version/VersionRange.java",
                "(?<=SUPPORTED = new VersionRange\\()\\d+, \\d+",
                (VERSION - 1) + ", " + VERSION));
        arguments.add(patchSource(
                outputDirectory,
                CORE + "version/VersionGate.java",
                "(?<=enum VersionGate \\{)",
                "NEW_RECORD(" + VERSION + "),"));
        arguments.add(patchSource(
                outputDirectory,
                NODE + "configuration/RulesVersionUpdater.java",
                "(?<=void appendChangeIfFinalized\\(\\) \\{)",
                APPEND_CODE));
        arguments.add(patchSource(
                outputDirectory,
                NODE + "state/transitions/RecordApplier.java",
                "(?=switch \\(record.getKindCase\\(\\)\\))",
                APPLY_CODE));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        Files.writeString(outputDirectory.resolve("dev/payoutdb/core/version.txt"), RELEASE);
    }

    /** Returns the path of a copy of {@code sourcePath} in which {@code replacement} replaces the only match of {@code regex}. */
    private static String patchSource(Path outputDirectory, String sourcePath, String regex, String replacement)
            throws IOException {
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(Path.of(sourcePath)));
        assertThat(matcher.results().count())
                .as("matches of %s in %s", regex, sourcePath)
                .isEqualTo(1);
        Path copy = Files.createDirectories(outputDirectory.resolve("sources"))
                .resolve(Path.of(sourcePath).getFileName());
        return Files.writeString(copy, matcher.replaceFirst(Matcher.quoteReplacement(replacement)))
                .toString();
    }
}
