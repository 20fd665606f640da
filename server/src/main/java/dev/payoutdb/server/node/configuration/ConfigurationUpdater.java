package dev.payoutdb.server.node.configuration;

import com.google.common.collect.Sets;
import dev.payoutdb.core.proto.BankAvailability;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.ConfigurationQuery;
import dev.payoutdb.core.proto.ConfigurationReport;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.ShardConfiguration;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.Scope;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard's committed values equal to what two of its witnesses' topology files say, whatever the primary's own
 * file says. See journal/agreed-configuration.md.
 */
public final class ConfigurationUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationUpdater.class);
    private static final long POLL_INTERVAL_MS = 1_000;
    /** Until a shard has its first configuration, its primary is not active. */
    private static final long FIRST_POLL_INTERVAL_MS = 200;

    private static final long REPLY_TIMEOUT_MS = 3_000;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final String witnessGroup;
    private final long forcedEpoch;
    private final BankIdentityUpdater identityUpdater;
    private final RulesVersionUpdater rulesUpdater;
    private final BiConsumer<String, BankAvailability> onAvailability;
    private final Map<String, ConfigurationReport> gatewayReports = new TreeMap<>();
    private Runnable onFirstConfiguration = () -> {};
    private @Nullable ShardConfiguration unapplied;
    private String agreedProvider = "";
    private long pollCount;
    private long newestDecidingPoll;

    /** {@code onAvailability} gets the gateways' statements about the provider in effect. */
    public ConfigurationUpdater(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            ShardRecord shardRecord,
            BiConsumer<String, BankAvailability> onAvailability) {
        this.onAvailability = onAvailability;
        identityUpdater = new BankIdentityUpdater(context.getState(), commitLog);
        rulesUpdater = new RulesVersionUpdater(context, commitLog);
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        witnessGroup = shardRecord.getWitnessGroup();
        forcedEpoch = shardRecord.getForcedEpoch();
    }

    /** Is called once the epoch start is applied. Runs {@code onConfigured} when the shard has committed values, usually at once. */
    public void start(Runnable onConfigured) {
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
        if (getConfiguration().isEmpty()) {
            onFirstConfiguration = onConfigured;
        } else {
            onConfigured.run();
        }
        pollFiles();
    }

    /** Returns the provider for a batch that is appended now, or an empty string if the one in effect is retired and gets none. */
    public String getProviderAtLogEnd() {
        ShardConfiguration record = getRecordAtLogEnd();
        return record.getProviderRetired() ? "" : record.getFieldsOrDefault(AgreedFields.PROVIDER, "");
    }

    private ShardConfiguration getRecordAtLogEnd() {
        return unapplied == null ? getConfiguration().getRecord() : unapplied;
    }

    /** Returns whether the applied values reflect a poll of this epoch. */
    public boolean isCurrent() {
        return newestDecidingPoll > 0 && unapplied == null;
    }

    private Configuration getConfiguration() {
        return context.getState().getConfiguration();
    }

    /** Only answers to the same poll are combined, so that equal mistakes at different times form no majority. */
    private void pollFiles() {
        scope.schedule(getConfiguration().isEmpty() ? FIRST_POLL_INTERVAL_MS : POLL_INTERVAL_MS, this::pollFiles);
        rulesUpdater.appendChangeIfFinalized();
        long pollNumber = ++pollCount;
        Map<String, ConfigurationReport> witnessReports = new TreeMap<>();
        for (String witness : context.getWitnesses(witnessGroup)) {
            requestReport(
                    witness,
                    report -> {
                        witnessReports.put(witness, report);
                        countVotes(pollNumber, witnessReports.values());
                    },
                    () -> {});
        }
        pollGateways();
    }

    private void pollGateways() {
        List<String> gateways = context.getProcessNames(ProcessKind.GATEWAY);
        gatewayReports.keySet().retainAll(gateways);
        for (String gateway : gateways) {
            requestReport(
                    gateway,
                    report -> gatewayReports.put(gateway, report),
                    () -> gatewayReports.computeIfPresent(
                            gateway,
                            (_, report) ->
                                    report.toBuilder().clearReadyProviders().build()));
        }
    }

    private void requestReport(String peer, Consumer<ConfigurationReport> onReport, Runnable onTimeout) {
        String provider = getRecordAtLogEnd().getFieldsOrDefault(AgreedFields.PROVIDER, "");
        BankIdentity identity = BankState.getIdentity(context.getState(), provider);
        scope.request(
                peer,
                context.createMessage()
                        .setConfigurationQuery(ConfigurationQuery.newBuilder()
                                .setIsLogOrderProven(isLogOrderProven())
                                .setProvider(provider)
                                .setBankIdentity(identity)),
                REPLY_TIMEOUT_MS,
                reply -> {
                    receiveBankStatements(peer, identity, reply.getConfigurationReport());
                    onReport.accept(reply.getConfigurationReport());
                },
                onTimeout);
    }

    private void receiveBankStatements(String peer, BankIdentity identity, ConfigurationReport report) {
        if (unapplied != null
                || !identity.getProvider().equals(getConfiguration().getProvider())) {
            return;
        }
        if (report.hasBankAvailability()) {
            onAvailability.accept(peer, report.getBankAvailability());
        }
        if (report.hasProposedIdentity()) {
            identityUpdater.receiveProposal(identity, report.getProposedIdentity());
        }
    }

    private void countVotes(long pollNumber, Collection<ConfigurationReport> witnessReports) {
        ConfigurationVote vote = new ConfigurationVote(
                witnessReports,
                gatewayReports.values(),
                AgreedFields.createReport(context.environment().getTopology(), context.shard())
                        .build());
        // After a forced failover, the gateways get one interval to name the providers that the lost log may have used.
        boolean awaitsGateways = pollNumber == 1 && !getConfiguration().isPolledAfter(forcedEpoch);
        if (!vote.hasQuorum() || awaitsGateways || pollNumber < newestDecidingPoll || unapplied != null) {
            return;
        }
        newestDecidingPoll = pollNumber;
        agreedProvider = vote.findAgreedValue(AgreedFields.PROVIDER).orElse(agreedProvider);
        if (getConfiguration().isEmpty()) {
            vote.createFirst(forcedEpoch).ifPresent(first -> appendConfiguration(first, onFirstConfiguration));
            return;
        }
        ShardConfiguration next = vote.createNext(getConfiguration().getRecord(), forcedEpoch);
        if (!next.equals(getConfiguration().getRecord())) {
            appendConfiguration(next, () -> {});
        }
    }

    private void appendConfiguration(ShardConfiguration next, Runnable onApplied) {
        Map<String, String> previousFields = getConfiguration().getRecord().getFieldsMap();
        if (!next.getFieldsMap().equals(previousFields)) {
            LOG.info(
                    "Changing the values in force from {} to {}",
                    Sets.difference(
                            previousFields.entrySet(), next.getFieldsMap().entrySet()),
                    Sets.difference(next.getFieldsMap().entrySet(), previousFields.entrySet()));
        }
        unapplied = next;
        commitLog.awaitApplied(commitLog.append(LogRecord.newBuilder().setConfiguration(next)), () -> {
            unapplied = null;
            onApplied.run();
        });
        pollGateways();
    }

    private void reportConditions(Conditions.Sink sink) {
        String subject = "shard " + context.shard();
        Configuration configuration = getConfiguration();
        if (configuration.isEmpty()) {
            sink.add(
                    "configuration_not_agreed",
                    Severity.CRITICAL,
                    subject,
                    "No payout is accepted, because the shard has no values in force, and no two witnesses have answered with equal topology files.",
                    "Start the witnesses, and give them the same topology file.");
            return;
        }
        Map<String, String> unconfirmedValues = configuration.getRecord().getUnconfirmedValuesMap();
        unconfirmedValues.forEach((field, value) -> sink.add(
                "configuration_unconfirmed",
                Severity.WARNING,
                subject + " " + field,
                "The witnesses' topology files have %s='%s', which differs from the value in force before the forced failover or restore, '%s'."
                        .formatted(field, value, configuration.getRecord().getFieldsOrDefault(field, "")),
                "Correct the files, or apply the value with: payoutdb configuration confirm '%s=%s' %s"
                        .formatted(
                                field,
                                value,
                                field.startsWith(AgreedFields.NODE_PREFIX) ? "--shard " + context.shard() : "--all")));
        if (getRecordAtLogEnd().getProviderRetired()) {
            sink.add(
                    "provider_retired",
                    Severity.CRITICAL,
                    subject,
                    "Nothing is paid, because a restore or a forced failover has left provider=%s in force, which the witnesses' topology files list as retired."
                            .formatted(configuration.getProvider()),
                    unconfirmedValues.containsKey(AgreedFields.PROVIDER)
                            ? "Run the 'payoutdb configuration confirm' command that status shows for the provider, or correct the files."
                            : "Give the witnesses and gateways the same topology file, and check that a gateway reaches its provider.");
        } else if (!agreedProvider.isEmpty()
                && !agreedProvider.equals(getProviderAtLogEnd())
                && !unconfirmedValues.containsKey(AgreedFields.PROVIDER)) {
            sink.add(
                    "provider_change_pending",
                    Severity.WARNING,
                    subject,
                    "The witnesses' topology files name the provider %s, but no gateway is ready for it. Payouts still go to %s."
                            .formatted(agreedProvider, configuration.getProvider()),
                    "Give the gateways the new topology file and the bank's credential, and check that they reach the bank.");
        }
        List<String> missingProviders = listNeededProviders().stream()
                .filter(provider -> !isOpenAtAnyGateway(configuration.listSameBank(provider)))
                .toList();
        if (!isOpenAtAnyGateway(List.of(configuration.getProvider())) || !missingProviders.isEmpty()) {
            List<String> reportedProviders =
                    missingProviders.isEmpty() ? List.of(configuration.getProvider()) : missingProviders;
            sink.add(
                    "provider_not_configured",
                    Severity.CRITICAL,
                    subject,
                    "Payouts wait, because no gateway's topology file has the provider %s, which is in force or may have got earlier requests."
                            .formatted(String.join(" or ", reportedProviders)),
                    reportedProviders.stream().allMatch(this::awaitsUrlConfirmation)
                            ? "The topology files list it in provider.same_bank_urls, but after a forced failover or a restore that change needs a confirmation. If the files are right, run the 'payoutdb configuration confirm' commands that status shows for the provider."
                            : "Make it the provider, or list it in provider.retired. If it is the same bank as the present provider, list its URL in provider.same_bank_urls.");
        }
    }

    /** Returns whether the files declare {@code provider} to be the same bank as an open one, in a change that is not confirmed. */
    private boolean awaitsUrlConfirmation(String provider) {
        ShardConfiguration record = getConfiguration().getRecord();
        Map<String, String> fileFields = new TreeMap<>(record.getFieldsMap());
        fileFields.putAll(record.getUnconfirmedValuesMap());
        return (record.containsUnconfirmedValues(AgreedFields.PROVIDER)
                        || record.containsUnconfirmedValues(AgreedFields.SAME_BANKS))
                && AgreedFields.getSameBankGroups(fileFields).stream()
                        .anyMatch(group -> group.contains(provider) && isOpenAtAnyGateway(group));
    }

    /** Returns the providers whose receipts a forced ledger or the oldest uncertain or submitted payout waits for. */
    private List<String> listNeededProviders() {
        ShardState state = context.getState();
        Optional<Ledger> forced = state.getLedgers().findOpenForced();
        if (forced.isPresent()) {
            return getConfiguration().listBanksSince(forced.get().getEndPosition());
        }
        List<IndexEntry> uncertain =
                state.getHeader().getUncertainCount() == 0 ? List.of() : state.scanAwaitingReceipt(0, 1);
        return Stream.concat(uncertain.stream(), state.scanSubmitted(0, 1).stream())
                .map(entry -> state.getPayoutView(entry.idempotencyKey()))
                .filter(payout -> !payout.hasResolvedBy() && payout.getBatchPosition() != 0)
                .map(payout -> getConfiguration().getProviderAt(payout.getBatchPosition()))
                .distinct()
                .toList();
    }

    /** Silent gateways are reported as such, so the answer is true until one has reported. */
    private boolean isOpenAtAnyGateway(List<String> providers) {
        return gatewayReports.isEmpty()
                || gatewayReports.values().stream()
                        .anyMatch(report -> !Collections.disjoint(report.getOpenProvidersList(), providers));
    }

    private boolean isLogOrderProven() {
        String provider = getRecordAtLogEnd().getFieldsOrDefault(AgreedFields.PROVIDER, "");
        return context.getState().getUnexplainedReceipts().getProgress(provider).getIsOrderProven();
    }
}
