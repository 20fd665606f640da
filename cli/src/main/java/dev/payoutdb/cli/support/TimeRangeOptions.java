package dev.payoutdb.cli.support;

import dev.payoutdb.client.model.TimeRange;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** Limits a command to the payouts of a time range. */
public final class TimeRangeOptions {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description =
                    "Only payouts created at or after TIME, such as 2027-01-15T06:00:00-05:00. A date means its start in UTC.")
    private @Nullable Instant since;

    @Option(
            names = "--before",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Only payouts created before TIME.")
    private @Nullable Instant before;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public TimeRange getRange() {
        try {
            return new TimeRange(since, before);
        } catch (IllegalArgumentException _) {
            throw new ParameterException(
                    command.commandLine(),
                    "--since %s must be earlier than --before %s. For one day, give the next day as --before."
                            .formatted(since, before));
        }
    }

    public static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String value) {
            String text = value.strip().replace(' ', 'T');
            try {
                return text.contains(":")
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
            } catch (DateTimeParseException _) {
                throw new TypeConversionException(
                        "'%s' is neither a date such as 2027-01-15, nor a time with its offset such as 2027-01-15T06:00:00Z"
                                .formatted(value));
            }
        }
    }
}
