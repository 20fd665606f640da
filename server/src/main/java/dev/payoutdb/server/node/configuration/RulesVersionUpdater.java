package dev.payoutdb.server.node.configuration;

import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.VersionChange;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises a shard's rules to the finalized cluster version with a record, so that all its nodes change at one position. */
final class RulesVersionUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(RulesVersionUpdater.class);

    private final ShardContext context;
    private final CommitLog commitLog;
    private int appendedVersion;

    RulesVersionUpdater(ShardContext context, CommitLog commitLog) {
        this.context = context;
        this.commitLog = commitLog;
    }

    void appendChangeIfFinalized() {
        int version = context.environment().clusterVersion().getVersionInEffect();
        if (version > Math.max(appendedVersion, context.getState().getHeader().getRulesVersion())) {
            appendedVersion = version;
            long position = commitLog.append(LogRecord.newBuilder()
                    .setVersionChange(VersionChange.newBuilder().setRulesVersion(version)));
            LOG.info("Changing to rules_version={} at position={}", version, position);
        }
    }
}
