package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest.RunRows;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.PayoutScan;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payrun.HomeTable;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each payment to the first employer that submits it or has its file admitted, so that a rerun under another employer pays nothing. A payment is a key,
 * an account, an amount and a destination, as the employer writes them. Its claim is on the shard that would hold it as a payout of
 * the employer default, whose payouts therefore need no claim. A row of any employer that has no payout is claimed again when it is corrected.
 *
 * <p>A held file of default instead has {@link DefaultRules} reserve its keys.
 */
final class PaymentClaims {
    private static final ByteString KEY_PREFIX = ByteString.copyFrom(new byte[] {HomeTable.PERMANENT_KEY_PREFIX, 0});
    private static final int HASH_BYTES = 16;
    private static final ByteString DEFAULT_OWNER = ByteString.copyFromUtf8(Employers.DEFAULT);

    private final Homes homes;
    private final HomeRows rows;
    private final ShardState state;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final DefaultRules defaultRules;
    private final PaymentIndex paymentIndex;

    /** Carries the bank's receipts of claimed keys without their prefix to the payouts' shards. */
    private BiConsumer<List<String>, Runnable> receiptForwarder = (_, onForwarded) -> onForwarded.run();

    /** Null until the first use, which follows the application of the previous epoch's tail. */
    private @Nullable Boolean hasClaims;

    /** A forced epoch has a primary of its own, so this never becomes false again. */
    private boolean isRebuilt;

    PaymentClaims(Homes homes, CommitLog commitLog, PayoutAppender appender, DefaultRules defaultRules) {
        this.defaultRules = defaultRules;
        this.homes = homes;
        rows = homes.rows;
        state = homes.context.getState();
        this.commitLog = commitLog;
        this.appender = appender;
        paymentIndex = new PaymentIndex(rows);
    }

    void setReceiptForwarder(BiConsumer<List<String>, Runnable> receiptForwarder) {
        this.receiptForwarder = receiptForwarder;
    }

    /** Returns the employers' stored accounts whose wage the bank may have paid as {@code echo}, which has no prefix. */
    List<String> listAccounts(PayoutRequest echo, boolean includesOtherAccounts) {
        if (includesOtherAccounts) {
            return paymentIndex.listOtherAccounts(echo);
        }
        ByteString owner = rows.getAppliedRow(createKey(WageClaims.create(echo, "")));
        if (!owner.isEmpty()) {
            return owner.equals(DEFAULT_OWNER)
                    ? List.of()
                    : List.of(Employers.toStoredId(owner.toStringUtf8(), echo.getAccountId()));
        }
        return Stream.of(echo.getIdempotencyKey(), echo.getReplaces())
                .filter(key -> !key.isEmpty())
                .flatMap(key -> paymentIndex.listAccounts(key, echo).stream())
                .distinct()
                .toList();
    }

    /** Runs {@code onForwarded} once the current task's claims are committed, and their payouts' shards have the bank's earlier receipts. */
    private void forwardReceipts(List<WageClaim> payments, Runnable onForwarded) {
        rows.awaitCommit(
                () -> receiptForwarder.accept(Lists.transform(payments, WageClaim::getIdempotencyKey), onForwarded));
    }

    /** Returns whether the shard has the claims, and the default employer's payouts, of all that may have been paid. */
    boolean mayClaim() {
        return hasAllClaims() && WageServer.hasEveryPayout(state);
    }

    /** Returns false until the claims that a data loss took are rebuilt. It waits for no task, so an ordinary failover is not delayed. */
    boolean hasAllClaims() {
        if (!isRebuilt && state.permits(ShardOperation.TRUST_ROWS)) {
            long lossEpoch = state.getLedgers().getDataLossEpoch();
            isRebuilt = lossEpoch == 0 || lossEpoch <= homes.getShardRow().getPaymentClaimsEpoch();
        }
        return isRebuilt;
    }

    /** Reads the claims that a restore or a forced failover has lost from all shards' payouts. It must run in a task of {@link HomeRows}. */
    void rebuildClaims(Scope scope) {
        long lossEpoch = state.getLedgers().getDataLossEpoch();
        long rebuiltEpoch = homes.getShardRow().getPaymentClaimsEpoch();
        if (lossEpoch <= rebuiltEpoch) {
            return;
        }
        if (!WageServer.hasEveryPayout(state)) {
            scope.schedule(HomeRebuild.CHECK_INTERVAL_MS, () -> rows.queueTask(1, () -> rebuildClaims(scope)));
            return;
        }
        // Other shards' clocks have dated the payouts, so the time of this shard's last surviving record selects too
        // few.
        long sinceMs = Math.min(homes.context.getWallClockMs(), homes.getTimeMs()) - ClaimIndex.RETENTION_MS;
        homes.wageImport.scanPayouts(
                PayoutScan.newBuilder()
                        .setForPaymentClaims(true)
                        .setSinceMs(sinceMs)
                        .setWithoutRunSinceMs(sinceMs)
                        .build(),
                wages -> {
                    List<WageClaim> payments =
                            wages.stream().map(wage -> wage.getClaim()).toList();
                    payments.forEach(this::claimPayment);
                    forwardReceipts(payments, () -> {});
                },
                () -> defaultRules.rebuildRules(
                        () -> homes.updateShardRow(shard -> shard.setPaymentClaimsEpoch(lossEpoch))));
    }

    /** Returns whether {@code request} is of the employer default, and another employer has claimed its payment. */
    boolean isClaimedByOther(PayoutRequest request) {
        if (!hasClaims()
                || !Employers.parseEmployer(request.getIdempotencyKey()).equals(Employers.DEFAULT)) {
            return false;
        }
        ByteString owner = rows.getRow(createKey(WageClaims.create(request, "")));
        return !owner.isEmpty() && !owner.equals(DEFAULT_OWNER);
    }

    boolean hasClaims() {
        if (hasClaims == null) {
            hasClaims = Homes.readShardRow(rows).getHasPaymentClaims();
        }
        return hasClaims;
    }

    /** Claims the rows of {@code request}, and replies with the indexes of those that another employer has. */
    void claimPayments(RunRows request, Consumer<PayFileReply> onCommitted) {
        boolean isCheck = request.getCheckedRowsCount() > 0;
        List<WageClaim> payments = isCheck ? request.getCheckedRowsList() : request.getRowsList();
        rows.readAhead(
                payments.stream().map(PaymentClaims::createKey).toList(),
                () -> rows.queueTask(payments.size(), () -> {
                    if (payments.stream().anyMatch(this::hasUnappliedDefaultPayout)) {
                        commitLog.awaitAllApplied(() -> claimPayments(request, onCommitted));
                        return;
                    }
                    PayFileReply.Builder reply = PayFileReply.newBuilder();
                    for (int index = 0; index < payments.size(); index++) {
                        WageClaim payment = payments.get(index);
                        boolean isReservation = !request.getAreStopped()
                                && Employers.matchesFilter(payment.getIdempotencyKey(), Employers.DEFAULT);
                        if ((isCheck || isReservation) ? hasOtherOwner(payment) : !claimPayment(payment)) {
                            reply.addConflictIndexes(index);
                        } else if (!isCheck && isReservation) {
                            defaultRules.reserveKey(payment);
                        } else if (request.getAreStopped()) {
                            // Release 0.7.0 may have stored the claim, without its index row.
                            paymentIndex.addPayment(payment);
                        }
                    }
                    forwardReceipts(isCheck ? List.of() : payments, () -> onCommitted.accept(reply.build()));
                }));
    }

    /** Binds the key of each row of {@code request} to its account, and replies with the indexes of those that another account has. */
    void claimKeys(RunRows request, Consumer<PayFileReply> onCommitted) {
        rows.queueTask(request.getRowsCount(), () -> {
            PayFileReply.Builder reply = PayFileReply.newBuilder();
            for (int index = 0; index < request.getRowsCount(); index++) {
                WageClaim row = request.getRows(index);
                KeyClaim claim = KeyClaim.newBuilder()
                        .setIdempotencyKey(row.getIdempotencyKey())
                        .setAccountId(row.getAccountId())
                        .build();
                if (!appender.claimKey(claim).accountId().equals(row.getAccountId())) {
                    reply.addConflictIndexes(index);
                }
            }
            commitLog.awaitAllApplied(() -> onCommitted.accept(reply.build()));
        });
    }

    private boolean hasUnappliedDefaultPayout(WageClaim payment) {
        return appender.getUnappliedPosition(Employers.toLocalId(payment.getIdempotencyKey())) != 0;
    }

    /** Returns the employer that has {@code payment}, whose claim has {@code key}, or the empty string. */
    private ByteString findOwner(ByteString key, WageClaim payment) {
        ByteString owner = rows.getRow(key);
        return owner.isEmpty() && isDefaultPayout(payment) ? DEFAULT_OWNER : owner;
    }

    private static ByteString getEmployer(WageClaim payment) {
        return ByteString.copyFromUtf8(Employers.parseEmployer(payment.getIdempotencyKey()));
    }

    private boolean hasOtherOwner(WageClaim payment) {
        ByteString owner = findOwner(createKey(payment), payment);
        return !owner.isEmpty() && !owner.equals(getEmployer(payment));
    }

    @CanIgnoreReturnValue
    private boolean claimPayment(WageClaim payment) {
        ByteString key = createKey(payment);
        ByteString employer = getEmployer(payment);
        ByteString owner = findOwner(key, payment);
        if (!owner.isEmpty()) {
            return owner.equals(employer);
        }
        if (!hasClaims()) {
            hasClaims = true;
            Homes.updateShardRow(rows, shard -> shard.setHasPaymentClaims(true));
        }
        rows.putRow(key, employer);
        paymentIndex.addPayment(payment);
        return true;
    }

    /** An unresolved payout has no body, so its destination may be any. */
    private boolean isDefaultPayout(WageClaim payment) {
        StoredPayoutOrBuilder payout = state.findPayoutView(Employers.toLocalId(payment.getIdempotencyKey()));
        return payout != null
                && payout.getEvidence().getAccountId().equals(Employers.toLocalId(payment.getAccountId()))
                && payout.getEvidence().getAmountMinor() == payment.getAmountMinor()
                && payout.getEvidence().getCurrency().equalsIgnoreCase(payment.getCurrency())
                && (payout.getBody().isEmpty() || mayHaveDestination(payout.getBody(), payment));
    }

    /** A payout that was rebuilt from its receipt may have masked bank numbers. */
    private static boolean mayHaveDestination(ByteString body, WageClaim payment) {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), body);
        WageClaim stored = WageClaims.create(request, "");
        return MaskedNumbers.isMasked(request.getDestination())
                ? PaymentIndex.maySharePayee(payment, stored)
                : stored.getDestinationHash().equals(payment.getDestinationHash());
    }

    /** The hash is stored, so its input must never change. */
    private static ByteString createKey(WageClaim payment) {
        String text = String.join(
                "\0",
                Employers.toLocalId(payment.getIdempotencyKey()),
                Employers.toLocalId(payment.getAccountId()),
                Long.toString(payment.getAmountMinor()),
                payment.getCurrency());
        return hashKey(text, payment.getDestinationHash());
    }

    static ByteString hashKey(String text, ByteString suffix) {
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putString(text, StandardCharsets.UTF_8)
                .putBytes(suffix.toByteArray())
                .hash()
                .asBytes();
        return KEY_PREFIX.concat(ByteString.copyFrom(hash, 0, HASH_BYTES));
    }
}
