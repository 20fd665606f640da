package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payout {@code k1} was reissued as {@code k2}, which may have been replaced by {@code k3}. */
class RepeatedReissueTest {
    private static final String REPLACED_FIELDS = "'state': 'declined', 'replaced_by': 'k3'";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'state': 'declined', 'owed': true, 'wage_status': 'failed'",
                "'state': 'cancelled', 'owed': true, 'wage_status': 'disputed'",
                "'state': 'cancelled', 'cancellation': {'actor': 'a', 'reason': 'r'}, 'wage_status': 'cancelled'"
            })
    void failsIfLastReplacementHasFailed(String fields) throws IOException {
        assertThat(repeatReissue(fields, ScriptedRouter.NOT_FOUND).expectExit(4).output())
                .contains("1 precondition_failed", "k2");
        assertThat(repeatReissue(REPLACED_FIELDS, formatPayout("k3", fields))
                        .expectExit(4)
                        .output())
                .contains("1 precondition_failed", "k3");
    }

    /** The last two cases are the unneeded replacement of a payout that the bank paid late. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'state': 'paid', 'wage_status': 'paid'",
                "'state': 'pending', 'owed': true, 'wage_status': 'pending'",
                "'state': 'declined', 'write_off': {'actor': 'a', 'reason': 'r'}, 'wage_status': 'written_off'",
                "'state': 'cancelled', 'wage_status': 'paid_earlier'",
                "'state': 'cancelled', 'cancellation': {'actor': 'a', 'reason': 'r'}, 'cancellation_group': 'superseded', 'wage_status': 'paid_earlier'"
            })
    void succeedsIfLastReplacementNeedsNoReissue(String fields) throws IOException {
        assertThat(repeatReissue(fields, ScriptedRouter.NOT_FOUND).expectExit(0).output())
                .contains("1 already_reissued");
        assertThat(repeatReissue(REPLACED_FIELDS, formatPayout("k3", fields))
                        .expectExit(0)
                        .output())
                .contains("1 already_reissued", "as k2, which is declined and replaced by k3");
    }

    @Test
    void failsIfLastReplacementIsUnavailable() throws IOException {
        repeatReissue(REPLACED_FIELDS, ScriptedRouter.UNAVAILABLE).expectExit(6);
    }

    private CommandRun repeatReissue(String reissueFields, String secondReplacementReply) throws IOException {
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (endpoint.equals("/v1/payout-reissues")) {
                return formatPayout("k2", "'replayed': true, " + reissueFields);
            }
            return item.asText().equals("k1")
                    ? formatPayout("k1", "'state': 'declined', 'replaced_by': 'k2'")
                    : secondReplacementReply;
        });
        return router.runCommand("reissue", "k1", "--yes", "--retry-timeout=0");
    }

    private static String formatPayout(String key, String fields) {
        return "{'payout': {'idempotency_key': '%s', 'account_id': 'w1', 'amount_minor': 100, 'currency': 'USD', 'version': 9, %s}}"
                .formatted(key, fields)
                .replace('\'', '"');
    }
}
