package dev.payoutdb.cli.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.payoutdb.client.ApiJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;

/**
 * The addresses and tokens in a local cluster's cluster.json.
 *
 * @param apiUrls the base URL of each region's router, by site
 */
public record LocalClusterAccess(
        Map<String, String> apiUrls,
        String clientToken,
        String operatorToken,
        String backupToken,
        String providerUrl,
        String providerToken) {
    static LocalClusterAccess read(Path directory) throws IOException {
        Path path = directory.resolve("cluster.json");
        try {
            return ApiJson.decode(Files.readAllBytes(path), LocalClusterAccess.class);
        } catch (NoSuchFileException e) {
            throw new CommandException(
                    "%s has no cluster. Start one with 'payoutdb cluster up --dir %s'.".formatted(directory, directory),
                    e);
        } catch (JsonProcessingException _) {
            // The parser's message could quote a token.
            throw new CommandException(path + " is not the JSON file that 'payoutdb cluster up' writes.");
        }
    }

    /** Omits the tokens. */
    @Override
    public String toString() {
        return "LocalClusterAccess[apiUrls=%s]".formatted(apiUrls);
    }
}
