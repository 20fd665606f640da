package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.Salvage;
import dev.payoutdb.core.proto.SalvagePage;
import dev.payoutdb.core.proto.SalvageRead;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.core.proto.SalvagedPayout;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.replication.SalvageServer;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.SalvageRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.SalvageTable;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the payouts that only a returned witness or a forked node has. It reads one source and one page at a time, and commits each
 * page before the next, so its memory does not grow with their number. See journal/salvage.md.
 */
public final class Salvager {
    private static final long POLL_INTERVAL_MS = 2_000;
    private static final long REPLY_TIMEOUT_MS = 3_000;
    private static final long RETRY_INTERVAL_MS = 500;

    /** What this primary knows of one witness or node. */
    private static final class Source {
        boolean awaitsReply;
        long askedAtMs = ShardContext.NEVER_MS;
        long partId;
        long afterPosition;

        /** Whether the present read asks a node for its fork, and not only for its abandoned tails. */
        boolean readsFork;

        /** The last reply about a fork that had no part left. */
        SalvagePage finalPage = SalvagePage.getDefaultInstance();
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final String witnessGroup;
    private final LongSupplier replicatedPosition;
    private final ShardState state;
    private final Map<String, Source> sources = new TreeMap<>();

    /** The source whose pages are being committed, or empty. */
    private String readSource = "";

    public Salvager(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            String witnessGroup,
            LongSupplier replicatedPosition) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.witnessGroup = context.resolveWitnessGroup(witnessGroup);
        this.replicatedPosition = replicatedPosition;
        state = context.getState();
    }

    public void start() {
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
        List<Ledger> ledgers = state.getLedgers().getAll().stream()
                .filter(Salvager::mayHaveLeftRecords)
                .toList();
        if (ledgers.isEmpty()) {
            return;
        }
        // A witness that has returned without its volume may return again with it, so the polls never end.
        Set<String> named = ledgers.stream()
                .flatMap(ledger -> ledger.getStart().getSourcesList().stream())
                .map(RecoverySource::getName)
                .collect(Collectors.toSet());
        scope.repeat(POLL_INTERVAL_MS, () -> {
            Stream<String> witnesses = context.getProcessNames(ProcessKind.WITNESS).stream()
                    .filter(witness -> named.contains(witness)
                            || context.getWitnesses(witnessGroup).contains(witness)
                            || context.getWitnesses("").contains(witness));
            Stream<String> nodes = Stream.concat(Stream.of(context.getName()), context.getPeerNodes().stream());
            Stream.concat(witnesses, nodes)
                    .forEach(name -> pollSource(name, ledgers.getLast().getEpoch(), false));
        });
    }

    private static boolean mayHaveLeftRecords(Ledger ledger) {
        return ledger.isForced() || ledger.getStart().getSourcesCount() > 0;
    }

    /** Returns whether a later page may still show that a listed payout is cancelled. */
    public boolean isReading() {
        return !readSource.isEmpty();
    }

    /** Returns whether the node that sent {@code fetch} may discard its forked records, and otherwise begins to read them. */
    public boolean isSalvaged(String follower, Fetch fetch) {
        LogPoint logEnd = fetch.hasTailEnd() ? fetch.getTailEnd() : fetch.getCommitted();
        SalvagePage finalPage = getSource(follower).finalPage;
        if (finalPage.getIncarnation() == fetch.getIncarnation()
                && finalPage.getLogEnd().equals(logEnd)) {
            return true;
        }
        // No ledger has recorded a rollback that was not detected.
        pollSource(
                follower,
                state.getLedgers().getAll().stream()
                        .filter(ledger -> ledger.isForced() && ledger.getEpoch() > logEnd.getEpoch())
                        .mapToLong(Ledger::getEpoch)
                        .max()
                        .orElse(commitLog.getEpoch()),
                true);
        return false;
    }

    private Source getSource(String name) {
        return sources.computeIfAbsent(name, _ -> new Source());
    }

    private void pollSource(String name, long ledgerEpoch, boolean readsFork) {
        Source source = getSource(name);
        if (!isReading()
                && !source.awaitsReply
                && context.getMonotonicMs() - source.askedAtMs >= RETRY_INTERVAL_MS
                && state.permits(ShardOperation.READ_ROWS)) {
            source.readsFork = readsFork;
            requestPage(name, ledgerEpoch);
        }
    }

    private void requestPage(String name, long ledgerEpoch) {
        Source source = getSource(name);
        source.awaitsReply = true;
        source.askedAtMs = context.getMonotonicMs();
        SalvageRead.Builder read = SalvageRead.newBuilder()
                .setPartId(source.partId)
                .setAfterPosition(source.afterPosition)
                .setWitnessGroup(witnessGroup);
        if (source.readsFork) {
            read.setHistory(context.describeHistory());
        }
        state.getLedgers().getAll().stream()
                .flatMap(ledger -> ledger.row.getSalvage().getPartsList().stream())
                .filter(part -> part.getSource().equals(name))
                .forEach(part -> {
                    read.addCompletedPartIds(part.getId());
                    if (part.getPosition() <= replicatedPosition.getAsLong()) {
                        read.addReleasedPartIds(part.getId());
                    }
                });
        if (name.equals(context.getName())) {
            scope.schedule(
                    0,
                    () -> receivePage(
                            name,
                            ledgerEpoch,
                            new SalvageServer(context).readPage(read.build()).build()));
            return;
        }
        scope.request(
                name,
                context.createMessage().setSalvageRead(read),
                REPLY_TIMEOUT_MS,
                reply -> receivePage(name, ledgerEpoch, reply.getSalvagePage()),
                () -> finishRead(name));
    }

    private void receivePage(String name, long ledgerEpoch, SalvagePage page) {
        if (page.getPartId() == 0 && getSource(name).readsFork) {
            getSource(name).finalPage = page;
        }
        // Full witnesses still take these records, because the forked region must rejoin before they can trim.
        if (page.getPartId() == 0
                || (isReading() && !readSource.equals(name))
                || commitLog.isOverloaded()
                || !commitLog.acceptsBatches()) {
            finishRead(name);
            return;
        }
        readSource = name;
        List<String> keys = page.getItemsList().stream()
                .map(item ->
                        item.hasPayout() ? item.getPayout().getEvidence().getIdempotencyKey() : item.getClosedKey())
                .toList();
        ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
            long previousEndPosition = commitLog.getEndPosition();
            appendItems(name, ledgerEpoch, page);
            commitLog.awaitApplied(
                    commitLog.getEndPosition() > previousEndPosition ? commitLog.getEndPosition() : 0, () -> {
                        getSource(name).partId = page.getPartId();
                        getSource(name).afterPosition = page.getThroughPosition();
                        requestPage(name, ledgerEpoch);
                    });
        }));
    }

    private void finishRead(String name) {
        getSource(name).awaitsReply = false;
        readSource = readSource.equals(name) ? "" : readSource;
    }

    /** Appends the items that add to what the state has. */
    private void appendItems(String name, long ledgerEpoch, SalvagePage page) {
        SalvageTable table = state.getSalvage();
        Set<String> appendedKeys = new HashSet<>();
        for (Salvage item : page.getItemsList()) {
            boolean isNew = switch (item.getItemCase()) {
                case PAYOUT -> comparePayout(name, item.getPayout());
                case CLOSED_KEY ->
                    appendedKeys.contains(item.getClosedKey())
                            || table.listEntries(item.getClosedKey()).stream()
                                    .anyMatch(entry -> !entry.getPayout().getClosed());
                case CANCELLED_PAY_RUN_ID -> !table.isPayRunCancelled(item.getCancelledPayRunId());
                case COMPLETED_PART_ID -> true;
                case ITEM_NOT_SET -> false;
            };
            if (isNew) {
                appendedKeys.add(item.getPayout().getEvidence().getIdempotencyKey());
                commitLog.append(LogRecord.newBuilder()
                        .setSalvage(item.toBuilder().setLedgerEpoch(ledgerEpoch).setSource(name)));
            }
        }
    }

    /** Returns whether the salvage lacks anything of {@code found}. An unresolved payout of the shard takes its body instead. */
    private boolean comparePayout(String name, SalvagedPayout found) {
        PayoutEvidence evidence = found.getEvidence();
        if (SalvageRules.isStored(state, evidence)) {
            StoredPayoutOrBuilder payout = state.getPayoutView(evidence.getIdempotencyKey());
            if (payout.getGapStatus() == GapStatus.UNRESOLVED) {
                appender.restoreBody(
                        payout, found.getBody(), RequestHash.compute(found.getBody()), GapStatus.RECOVERED, name);
            }
            return false;
        }
        return state.getSalvage()
                .findEntry(evidence)
                .map(SalvageRow.Entry::getPayout)
                .filter(known -> known.equals(SalvageRules.mergePayouts(known, found)))
                .isEmpty();
    }

    private void reportConditions(Conditions.Sink sink) {
        String subject = "shard " + context.shard();
        if (isReading()) {
            sink.add(
                    "salvage_running",
                    Severity.WARNING,
                    subject,
                    "It is reading what %s has of a history that the shard has left.".formatted(readSource),
                    "Wait, and keep that process and its disk.");
        }
        List<String> ledgerIds = state.getHeader().getMissingSalvageCount() == 0
                ? List.of()
                : state.getLedgers().getAll().stream()
                        .filter(ledger -> ledger.row.getSalvage().getMissingCount() > 0)
                        .map(ledger -> "s%d-e%d".formatted(context.shard(), ledger.getEpoch()))
                        .toList();
        if (!ledgerIds.isEmpty()) {
            sink.add(
                    "salvaged_payouts",
                    Severity.CRITICAL,
                    subject,
                    "A returned witness or node had payouts that the shard lacks (%d). They are not sent. See the ledger %s."
                            .formatted(state.getHeader().getMissingSalvageCount(), String.join(" and ", ledgerIds)),
                    "Export them with 'payoutdb ledger salvage export %s', and pay that file. See 'Salvage' in the runbook."
                            .formatted(ledgerIds.getFirst()));
        }
    }
}
