package dev.payoutdb.server.node.configuration;

import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.BankUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.BankIdentities;

/** Commits the account ID and the anchors that gateways propose, so that they survive every gateway. */
final class BankIdentityUpdater {
    private final ShardState state;
    private final CommitLog commitLog;
    private boolean isAppending;

    BankIdentityUpdater(ShardState state, CommitLog commitLog) {
        this.state = state;
        this.commitLog = commitLog;
    }

    /** {@code proposal} is from a server that has proven {@code proven}. */
    void receiveProposal(BankIdentity proven, BankIdentity proposal) {
        BankIdentity merged = BankIdentities.mergeProposal(proven, proposal);
        // A record of its own would delay the commit that ends a recovery.
        if (isAppending
                || !state.getLedgers().areAllSignedOff()
                || merged.equals(proven)
                || !proven.equals(BankState.getIdentity(state, proven.getProvider()))) {
            return;
        }
        isAppending = true;
        BankUpdate.Builder update = BankUpdate.newBuilder()
                .setIdentity(merged)
                .setExpectedIdentityVersion(state.getHeader().getBank().getIdentityVersion());
        commitLog.awaitApplied(
                commitLog.append(LogRecord.newBuilder().setBankUpdate(update)), () -> isAppending = false);
    }
}
