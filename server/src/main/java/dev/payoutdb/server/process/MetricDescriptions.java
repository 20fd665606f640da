package dev.payoutdb.server.process;

import com.google.common.io.Resources;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives a meter that was registered without a description the help text from {@code metrics.properties}. */
final class MetricDescriptions implements MeterFilter {
    private final Properties descriptions = new Properties();

    MetricDescriptions() {
        try (InputStream input = Resources.getResource(MetricDescriptions.class, "/metrics.properties")
                .openStream()) {
            descriptions.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Meter.Id map(Meter.Id id) {
        return id.getDescription() != null
                ? id
                : new Meter.Id(
                        id.getName(),
                        Tags.of(id.getTagsAsIterable()),
                        id.getBaseUnit(),
                        descriptions.getProperty(id.getName()),
                        id.getType());
    }
}
