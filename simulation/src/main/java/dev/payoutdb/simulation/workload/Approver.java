package dev.payoutdb.simulation.workload;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.HeldRowListing;
import dev.payoutdb.core.proto.HeldRunListing;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.RunApproval;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Adds employers, and reviews and approves their held runs. A request gets no answer if its router stops. */
public final class Approver {
    public static final String NAME = "approver";

    private static final int ROWS_PER_PAGE = 3;

    /** The held rows of a run, and the digest that came with them. */
    public record Review(String payRunId, String digest, List<WageClaim> rows) {}

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final HoldAudit audit;

    public Approver(SimulatedCluster cluster, Operator operator, HoldAudit audit) {
        this.cluster = cluster;
        this.operator = operator;
        this.audit = audit;
    }

    public void addEmployer(String employer, EmployerSettings settings, Consumer<PayFileReply> onReply) {
        send(
                employer,
                PayFileRequest.newBuilder()
                        .setPutEmployer(
                                PayFileRequest.EmployerUpdate.newBuilder().setSettings(settings)),
                onReply);
    }

    /** Passes the default instance if the home shard does not answer. */
    public void listUnapprovedRuns(String employer, Consumer<PayFileReply> onReply) {
        send(
                employer,
                PayFileRequest.newBuilder()
                        .setListHeldRuns(HeldRunListing.newBuilder()
                                .setOnlyUnapproved(true)
                                .setLimit(1_000)),
                onReply);
    }

    public void reviewRun(String payRunId, Consumer<Optional<Review>> onReview) {
        readPage(
                HeldRowListing.newBuilder().setPayRunId(payRunId).setLimit(ROWS_PER_PAGE), new ArrayList<>(), onReview);
    }

    private void readPage(HeldRowListing.Builder listing, List<WageClaim> rows, Consumer<Optional<Review>> onReview) {
        send(
                Employers.parseEmployer(listing.getPayRunId()),
                PayFileRequest.newBuilder().setListHeldRows(listing),
                reply -> {
                    if (reply.getHoldsCount() == 0) {
                        onReview.accept(Optional.empty());
                        return;
                    }
                    rows.addAll(reply.getHeldRowsList());
                    listing.setDigest(reply.getHolds(0).getDigest());
                    if (reply.hasNextHeldRow()) {
                        readPage(listing.setCursor(reply.getNextHeldRow()), rows, onReview);
                    } else {
                        onReview.accept(Optional.of(new Review(listing.getPayRunId(), listing.getDigest(), rows)));
                    }
                });
    }

    public void approveRun(Review review, String actor, Consumer<PayFileReply> onReply) {
        if (actor.equals(NAME)) {
            audit.recordApproval(review.rows());
        }
        send(
                Employers.parseEmployer(review.payRunId()),
                PayFileRequest.newBuilder()
                        .setApprove(RunApproval.newBuilder()
                                .setPayRunId(review.payRunId())
                                .setDigest(review.digest())
                                .setApprovedBy(
                                        Attribution.newBuilder().setActor(actor).setReason("simulation"))),
                onReply);
    }

    private void send(String employer, PayFileRequest.Builder request, Consumer<PayFileReply> onReply) {
        operator.sendToPrimary(
                cluster.getTopology().getShardMap().getHomeShard(employer),
                AdminRequest.newBuilder().setPayFile(request.setEmployer(employer)),
                result -> onReply.accept(Results.findValue(result)
                        .map(AdminReply::getPayFile)
                        .orElseGet(PayFileReply::getDefaultInstance)));
    }
}
