package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.DeliveryHold;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/** Stops the files of all gateways where only an operator can know whether one would pay twice. See journal/file-destinations.md. */
record DeliveryHolds(Rail rail, IgnoredReports dismissals) {
    /** The cluster sends the replacements of a removed bank's payouts without asking its archive. */
    static void holdRemovedBank(RailLog log, RailEnvironment environment) throws IOException {
        log.catchUp();
        appendHold(
                log,
                state -> state.hasOpenFile() || state.getQueuedOrdinal() < state.getNextOrdinal(),
                DeliveryHold.newBuilder()
                        .setId(environment.drawId())
                        .setReason(
                                "This bank was removed from provider.retired while payouts were queued, so they may have been replaced. If none was"));
    }

    void holdUncertainFile(RailFile file, BankServer.UncertainReleaseException cause) throws IOException {
        rail.log().catchUp();
        appendHold(
                rail.log(),
                state -> state.getOpenFile().equals(file) && !state.hasHold(),
                DeliveryHold.newBuilder()
                        .setId(rail.environment().drawId())
                        .setIsForOpenFile(true)
                        .setReason(
                                "The bank may have a copy of %s, because %s. Ask the bank. If it has, delete the file in the staging directory. If not"
                                        .formatted(file.getName(), cause.getMessage())));
    }

    private static void appendHold(RailLog log, Predicate<RailState> condition, DeliveryHold.Builder hold)
            throws IOException {
        Optional<RailSegment> _ = log.appendSegment(
                state -> Optional.of(RailSegment.newBuilder().setHold(hold)).filter(_ -> condition.test(state)));
    }

    /** Returns if {@code state} has no hold, or an operator has ended it. The caller holds the lease. */
    void endHoldOrThrow(RailState state) throws IOException {
        if (!state.hasHold()) {
            return;
        }
        DeliveryHold hold = state.getHold();
        String reason = dismissals.findDismissalReason(hold.getId()).orElse("");
        if (reason.isEmpty() && (!hold.getIsForOpenFile() || rail.bank().hasStagedFile(state.getOpenFile()))) {
            throw new IOException("No file is sent. %s, add %s=REASON to provider.options.ignored_reports."
                    .formatted(hold.getReason(), hold.getId()));
        }
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder()
                                .setHold(DeliveryHold.newBuilder().setReason(reason)),
                        current -> current.getHold().equals(hold));
    }
}
