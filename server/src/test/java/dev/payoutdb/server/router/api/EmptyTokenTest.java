package dev.payoutdb.server.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads with the token of a session that has seen no record yet. */
class EmptyTokenTest {
    @Test
    void demandsACurrentAbsenceWithATokenWithoutEntries(@TempDir Path directory) throws Exception {
        Map<String, ReadQuery> queriesByKey = new ConcurrentHashMap<>();
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.readHandler = query -> {
                queriesByKey.put(query.getIdempotencyKey(), query);
                return ReadResult.newBuilder().setStatus(ReadResult.Status.NOT_FOUND);
            };
            HttpResponse<String> first = api.get("/v1/payouts/first?max_staleness_ms=600000", "");
            long startNanos = System.nanoTime();
            HttpResponse<String> second = api.get(
                    "/v1/payouts/second?max_staleness_ms=600000",
                    first.headers().firstValue("Session-Token").orElseThrow());
            long elapsedUs = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);

            assertThat(first.statusCode()).isEqualTo(404);
            assertThat(second.statusCode()).isEqualTo(404);
            assertThat(queriesByKey.get("first").getAbsenceMaxStalenessUs()).isGreaterThan(500_000_000);
            // A query's limit includes the time since the request's arrival.
            assertThat(queriesByKey.get("second").hasAbsenceMaxStalenessUs()).isTrue();
            assertThat(queriesByKey.get("second").getAbsenceMaxStalenessUs()).isLessThanOrEqualTo(elapsedUs);
        }
    }
}
