package dev.payoutdb.server.node.failover;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.RecoverySource.Defect;
import dev.payoutdb.core.proto.WitnessMembership;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.protocol.RecoverySources;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses that may have records after the log that a forced failover selects. Each is verified, or an operator waives it
 * by name. Silence verifies nothing, however long it lasts. See journal/waivers.md.
 */
final class ForcedSources {
    private static final int WITNESS_QUORUM = 2;

    private final Map<String, Defect> defects = new TreeMap<>();

    /**
     * @param recordedGroup the coordinators' witness group before this failover
     * @param membership the coordinators' membership
     * @param statuses the answers of the witnesses of all groups, by name
     */
    ForcedSources(
            ShardContext context,
            String recordedGroup,
            WitnessMembership membership,
            Map<String, WitnessStatus> statuses,
            ForcedSelection selection) {
        for (String group : context.listWitnessGroups()) {
            List<String> witnesses = context.getWitnesses(group);
            Map<String, WitnessStatus> answers = Maps.filterKeys(statuses, witnesses::contains);
            boolean isRegistered =
                    membership.getMembersList().stream().anyMatch(member -> witnesses.contains(member.getName()));
            // An unfinished forced failover has recorded a group on which nothing is committed before its registration.
            boolean isInUse = group.equals(getAppliedGroup(context))
                    || (group.equals(context.resolveWitnessGroup(recordedGroup))
                            && (isRegistered || !membership.hasVersion()));
            if (isInUse) {
                MemberStatuses members =
                        new MemberStatuses(isRegistered ? membership : WitnessMembership.getDefaultInstance(), answers);
                witnesses.forEach(witness -> defects.put(witness, findDefect(answers.get(witness), members)));
            } else if (answers.size() < WITNESS_QUORUM) {
                // A forced failover that the coordinators have forgotten may have installed this group.
                witnesses.stream()
                        .filter(witness -> !answers.containsKey(witness))
                        .forEach(witness -> defects.put(witness, Defect.SILENT));
            }
        }
        selection
                .listOmittedWitnesses()
                .forEach(witness -> defects.merge(
                        witness,
                        Defect.RECORDS_NOT_COPIED,
                        (earlier, omitted) -> earlier == Defect.VERIFIED ? omitted : earlier));
    }

    /** Returns the group of the last epoch that this node has applied. */
    private static String getAppliedGroup(ShardContext context) {
        LedgerTable ledgers = context.getState().getLedgers();
        Ledger forced = ledgers.find(ledgers.getForcedEpoch());
        return context.resolveWitnessGroup(
                forced == null ? "" : forced.getStart().getWitnessGroup());
    }

    private static Defect findDefect(@Nullable WitnessStatus status, MemberStatuses members) {
        if (status == null) {
            return Defect.SILENT;
        }
        return members.hasRegisteredStore(status) ? status.getStoreDefect() : Defect.OTHER_STORE;
    }

    List<RecoverySource> toList() {
        return defects.entrySet().stream()
                .map(entry -> RecoverySource.newBuilder()
                        .setName(entry.getKey())
                        .setDefect(entry.getValue())
                        .build())
                .toList();
    }

    /** Returns the witnesses that need a waiver. */
    List<String> listUnverified() {
        return List.copyOf(
                Maps.filterValues(defects, defect -> defect != Defect.VERIFIED).keySet());
    }

    /** Returns an explanation for the operator, unless {@code lostWitnesses} has every unverified witness. */
    Optional<String> describeMissingWaivers(List<String> lostWitnesses) {
        List<String> unverified = listUnverified();
        if (lostWitnesses.containsAll(unverified)) {
            return Optional.empty();
        }
        return Optional.of(
                ("Acknowledged payouts may be only on witnesses that are not verified: %s. Start each that has a disk, with its volume"
                                + " mounted, and the shard's other nodes, and force the failover to the node that is furthest ahead."
                                + " To go on without their records, name them (lost_witnesses in the API): %s")
                        .formatted(
                                unverified.stream()
                                        .filter(witness -> !lostWitnesses.contains(witness))
                                        .map(witness -> witness + " "
                                                + RecoverySources.describeDefect(requireNonNull(defects.get(witness))))
                                        .collect(Collectors.joining("; ")),
                                unverified.stream()
                                        .map(witness -> "--lost-witness " + witness)
                                        .collect(Collectors.joining(" "))));
    }
}
