package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.payoutdb.core.proto.ArchiveLocation;
import java.net.URI;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The adapter's {@code provider.options}. Each method throws an {@link IllegalArgumentException} that names a bad option. */
final class RailOptions {
    /** An option, with its default. One without a default is required wherever it is read. */
    enum Name {
        ARCHIVE(null),
        PREVIOUS_ARCHIVE(""),
        S3_ENDPOINT(""),
        S3_REGION(null),
        S3_ACCESS_KEY_ID(null),
        S3_SECRET_KEY(null),
        ORIGINAL_URL(""),
        USER(null),
        HOST_KEY(null),
        STAGING_DIRECTORY("staging"),
        INBOUND_DIRECTORY("inbound"),
        OUTBOUND_DIRECTORY("outbound"),
        DESTINATION(null),
        DESTINATION_NAME(null),
        ORIGIN(null),
        ORIGIN_NAME(null),
        COMPANY_ID(null),
        ORIGINATORS(""),
        LINE_ENDING("lf"),
        MAX_FILE_ENTRIES("1000000"),
        CUT_OFFS(null),
        TIME_ZONE("America/New_York"),
        REPORT_INTERVAL_MS("60000"),
        ACKNOWLEDGEMENT_TIMEOUT_MS("7200000"),
        REJECTION_CODES(""),
        IGNORED_REPORTS("");

        private final @Nullable String defaultValue;

        Name(@Nullable String defaultValue) {
            this.defaultValue = defaultValue;
        }

        String getLabel() {
            return Ascii.toLowerCase(name());
        }
    }

    private final Map<String, String> values;

    RailOptions(Map<String, String> values) {
        List<String> labels = Stream.of(Name.values()).map(Name::getLabel).toList();
        values.keySet()
                .forEach(label -> checkArgument(
                        labels.contains(label), "options.%s is unknown. The options are %s.", label, labels));
        this.values = values;
    }

    String getText(Name name) {
        String value = values.getOrDefault(name.getLabel(), name.defaultValue);
        if (value == null) {
            throw new IllegalArgumentException("options.%s is required".formatted(name.getLabel()));
        }
        return value;
    }

    /** Returns the result of {@code parser}, which throws if the value is not what {@code expectation} describes. */
    <T> T parseValue(Name name, String expectation, Function<String, T> parser) {
        String value = getText(name);
        try {
            return parser.apply(value);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new IllegalArgumentException(
                    "options.%s must be %s, was '%s'".formatted(name.getLabel(), expectation, value), e);
        }
    }

    String getMatchingText(Name name, String expectation, Predicate<String> isValid) {
        return parseValue(name, expectation, value -> {
            checkArgument(isValid.test(value));
            return value;
        });
    }

    long getNumber(Name name, long min, long max) {
        return parseValue(name, "%d to %d".formatted(min, max), value -> {
            long number = Long.parseLong(value);
            checkArgument(number >= min && number <= max);
            return number;
        });
    }

    List<String> getList(Name name) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(getText(name));
    }

    ZoneId getTimeZone() {
        return parseValue(Name.TIME_ZONE, "a zone such as America/New_York", ZoneId::of);
    }

    /** Returns the options that say where the archive is, in one spelling. */
    ArchiveLocation getArchiveLocation() {
        String archive = getMatchingText(
                Name.ARCHIVE,
                "an absolute directory or s3://BUCKET/PREFIX",
                value -> value.startsWith("/") || value.startsWith("s3://"));
        return archive.startsWith("/")
                ? ArchiveLocation.newBuilder()
                        .setArchive(Path.of(archive).normalize().toString())
                        .build()
                : ArchiveLocation.newBuilder()
                        .setArchive(CharMatcher.is('/').trimTrailingFrom(archive))
                        .setS3Endpoint(CharMatcher.is('/').trimTrailingFrom(getText(Name.S3_ENDPOINT)))
                        .setS3Region(getText(Name.S3_REGION))
                        .build();
    }

    /** Opens another archive with these options' credentials. */
    Archive openArchive(ArchiveLocation location) {
        Map<String, String> otherValues = new HashMap<>(values);
        otherValues.put(Name.ARCHIVE.getLabel(), location.getArchive());
        otherValues.put(Name.S3_ENDPOINT.getLabel(), location.getS3Endpoint());
        otherValues.put(Name.S3_REGION.getLabel(), location.getS3Region());
        return new RailOptions(otherValues).openArchive();
    }

    Archive openArchive() {
        String location = getArchiveLocation().getArchive();
        return location.startsWith("/")
                ? new DirectoryArchive(Path.of(location))
                : new S3Archive(URI.create(location), this);
    }
}
