package dev.payoutdb.core;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release of this program. */
public final class Release {
    public static final String VERSION = readVersion();

    private Release() {}

    private static String readVersion() {
        try {
            return Resources.toString(Resources.getResource(Release.class, "version.txt"), StandardCharsets.UTF_8)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
