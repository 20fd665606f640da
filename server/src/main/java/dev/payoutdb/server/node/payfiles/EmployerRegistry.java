package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.EmployerView;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredEmployer;
import dev.payoutdb.core.version.VersionGate;
import dev.payoutdb.server.node.commit.CommitLog;
import java.util.TreeMap;

/** Adds, changes and lists the employers of one home shard. Each method must run in a task of {@link HomeRows}. */
final class EmployerRegistry {
    private static final ByteString INDEX_PREFIX = HomeKeys.createShardKey(ShardTable.EMPLOYERS, ByteString.EMPTY);
    private static final ByteString INDEX_END = HomeKeys.createEndKey(ShardTable.EMPLOYERS);
    private static final int MAX_PAGE_SIZE = 1_000;

    private final Homes homes;
    private final CommitLog commitLog;

    EmployerRegistry(Homes homes, CommitLog commitLog) {
        this.commitLog = commitLog;
        this.homes = homes;
    }

    /** An employer that a restore has lost is unknown too, so that its payouts never pass without its settings. */
    static boolean isKnown(PayFileBook book) {
        return book.getEmployerName().equals(Employers.DEFAULT)
                || book.getEmployer().hasSettings();
    }

    static PayFileReply.Builder createUnknownError(String employer) {
        return PayFileReplies.createError(
                Code.NOT_FOUND,
                "employer",
                "There is no employer %s. An operator adds it with 'payoutdb employer add', also after a restore has lost it."
                        .formatted(employer));
    }

    static EmployerView createView(PayFileBook book) {
        StoredEmployer stored = book.getEmployer();
        return EmployerView.newBuilder()
                .setEmployer(book.getEmployerName())
                .setSettings(stored.getSettings())
                .setVersion(stored.getSettingsVersion())
                .setUpdatedBy(stored.getUpdatedBy())
                .build();
    }

    /** The version makes a delayed repetition harmless. */
    PayFileReply.Builder putEmployer(PayFileBook book, PayFileRequest.EmployerUpdate update) {
        StoredEmployer stored = book.getEmployer();
        if (stored.getSettingsVersion() == update.getExpectedVersion()) {
            recordAction(book.getEmployerName(), stored.getSettings(), update);
            book.updateEmployer(employer -> employer.setSettings(update.getSettings())
                    .setSettingsVersion(update.getExpectedVersion() + 1)
                    .setUpdatedBy(update.getUpdatedBy()));
            addToIndex(book);
        } else if (stored.getSettingsVersion() != update.getExpectedVersion() + 1
                || !stored.getSettings().equals(update.getSettings())) {
            return PayFileReplies.createError(
                    Code.VERSION_CONFLICT,
                    "expected_version",
                    "The request has expected_version=%d, but the employer %s has version=%d. Version 0 means that it was never added."
                            .formatted(
                                    update.getExpectedVersion(), book.getEmployerName(), stored.getSettingsVersion()));
        }
        return PayFileReply.newBuilder().addEmployers(createView(book));
    }

    /** The record precedes the change in the log, so no change commits without it. */
    private void recordAction(String employer, EmployerSettings oldSettings, PayFileRequest.EmployerUpdate update) {
        if (VersionGate.EMPLOYER_ACTIONS.isOpen(
                homes.context.getState().getHeader().getRulesVersion())) {
            String reason = "Version %d of the employer %s has the approval thresholds %s. Before: %s."
                    .formatted(
                            update.getExpectedVersion() + 1,
                            employer,
                            formatThresholds(update.getSettings()),
                            formatThresholds(oldSettings));
            commitLog.append(LogRecord.newBuilder()
                    .setOperatorAction(OperatorAction.newBuilder()
                            .setAttribution(Attribution.newBuilder()
                                    .setActor(update.getUpdatedBy())
                                    .setReason(reason))
                            .setUpdateEmployer(employer)));
        }
    }

    private static String formatThresholds(EmployerSettings settings) {
        return settings.hasApprovalThresholds()
                ? new TreeMap<>(settings.getApprovalThresholds().getAmountsByCurrencyMap()) + " in minor units"
                : "none";
    }

    private void addToIndex(PayFileBook book) {
        homes.rows.putRow(
                INDEX_PREFIX.concat(ByteString.copyFromUtf8(book.getEmployerName())),
                createView(book).toByteString());
        homes.updateShardRow(shard -> shard.setHasEmployers(true));
    }

    /** Lists the committed employers by name. */
    PayFileReply.Builder listEmployers(PayFileRequest.EmployerListing listing) {
        ByteString startKey = INDEX_PREFIX.concat(ByteString.copyFromUtf8(listing.getAfterEmployer() + '\0'));
        PayFileReply.Builder reply = PayFileReply.newBuilder();
        homes.rows
                .scanAppliedRows(startKey, INDEX_END, Math.clamp(listing.getLimit(), 1, MAX_PAGE_SIZE))
                .values()
                .forEach(row -> reply.addEmployers(Protos.parse(EmployerView.parser(), row)));
        return reply;
    }
}
