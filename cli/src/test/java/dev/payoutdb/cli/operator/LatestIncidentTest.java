package dev.payoutdb.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.payoutdb.client.model.GapLedger;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatestIncidentTest {
    private static final Instant NOW = Instant.parse("2030-01-01T12:00:00Z");

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .registerModule(new SimpleModule().addDeserializer(Instant.class, new JsonDeserializer<>() {
                @Override
                public Instant deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                    return Instant.parse(parser.getText());
                }
            }));

    @Test
    void ordersOneShardByEpochDespiteAFastClock() {
        LatestIncident latest =
                LatestIncident.find(List.of(createLedger(0, 3, -1, false), createLedger(0, 2, 8, true)));

        assertThat(latest.id()).isEqualTo("incident-s0-e3");
        assertThat(latest.listActionAlternatives()).isEmpty();
        assertThat(latest.listClockAlternatives(NOW)).isEmpty();
    }

    @Test
    void isAmbiguousForAnActionWhileAnotherIncidentIsOpen() {
        for (int shard : List.of(0, 1)) {
            LatestIncident latest =
                    LatestIncident.find(List.of(createLedger(0, 2, -5, false), createLedger(shard, 3, -1, false)));

            assertThat(latest.listActionAlternatives()).containsExactly("incident-s0-e2");
        }
    }

    @Test
    void ignoresAClosedIncidentOfAnotherShardUnlessItsClockIsFast() {
        GapLedger open = createLedger(1, 2, -1, false);
        assertThat(LatestIncident.find(List.of(createLedger(0, 2, -5, true), open))
                        .listActionAlternatives())
                .isEmpty();

        LatestIncident latest = LatestIncident.find(List.of(createLedger(0, 2, 8, true), open));
        assertThat(latest.listActionAlternatives()).containsExactly("incident-s1-e2");
        assertThat(latest.listClockAlternatives(NOW)).containsExactly("incident-s1-e2");
    }

    @Test
    void skipsTheReturnThatFollowsAFailover() {
        GapLedger returned = MAPPER.convertValue(
                Map.of(
                        "id",
                        "s0-e3",
                        "incident_id",
                        "incident-s0-e3",
                        "new_epoch",
                        3,
                        "trigger",
                        "preferred_site",
                        "complete",
                        true,
                        "totals",
                        List.of()),
                GapLedger.class);

        assertThat(LatestIncident.find(List.of(createLedger(0, 2, -1, true), returned))
                        .id())
                .isEqualTo("incident-s0-e2");
    }

    @Test
    void skipsAClosedFailoverDuringARestore() {
        GapLedger restore = MAPPER.convertValue(
                Map.of(
                        "id",
                        "s0-e2",
                        "incident_id",
                        "incident-s0-e2",
                        "new_epoch",
                        2,
                        "forced",
                        Map.of("receipts_read", false)),
                GapLedger.class);

        LatestIncident latest = LatestIncident.find(List.of(restore, createLedger(0, 3, -1, true)));

        assertThat(latest.id()).isEqualTo("incident-s0-e2");
        assertThat(latest.listActionAlternatives()).isEmpty();
    }

    private static GapLedger createLedger(int shard, long epoch, int offsetMinutes, boolean signedOff) {
        String id = "s" + shard + "-e" + epoch;
        return MAPPER.convertValue(
                Map.of(
                        "id",
                        id,
                        "incident_id",
                        "incident-" + id,
                        "shard",
                        shard,
                        "new_epoch",
                        epoch,
                        "complete",
                        true,
                        "signed_off",
                        signedOff,
                        "promoted_at",
                        NOW.plus(Duration.ofMinutes(offsetMinutes)).toString()),
                GapLedger.class);
    }
}
