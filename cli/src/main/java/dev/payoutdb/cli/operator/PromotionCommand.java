package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Promotion;
import dev.payoutdb.client.model.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of {@code failover} and {@code switchover}. Each acts on the epoch that it showed, so a change meanwhile fails it. */
public abstract class PromotionCommand extends OperatorCommand {
    @ArgGroup(multiplicity = "1")
    ShardSelection selection;

    @Mixin
    ReasonOption reason;

    @Option(
            names = "--target",
            paramLabel = "NODE",
            description =
                    "The node to promote. Default: the standby if its lag is known, or else the follower that is furthest ahead.")
    @Nullable
    String targetName;

    @Option(
            names = "--to-site",
            paramLabel = "SITE",
            description = "Promote a follower in this site, and skip the shards whose primary is there.")
    @Nullable
    String targetSite;

    record Plan(Shard shard, Shard.Node target) {}

    /** Throws unless the operator accepts {@code plans}. */
    abstract void confirmPlans(List<Plan> plans, Terminal terminal) throws IOException;

    abstract Promotion promote(OperatorClient operator, Plan plan);

    @Override
    protected final int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        checkUsage(targetName == null || targetSite == null, "--target and --to-site exclude each other");
        List<Plan> plans = new ArrayList<>();
        for (Shard shard : selection.selectShards(operator)) {
            if (shard.findNode(shard.primary()).filter(this::isRequested).isPresent()
                    && (targetName != null || targetSite != null)) {
                terminal.printNote("shard %d: the primary is %s already"
                        .formatted(shard.shard(), StatusCommand.describeNode(shard, shard.primary())));
            } else {
                plans.add(new Plan(shard, selectTarget(shard)));
            }
        }
        if (!plans.isEmpty()) {
            confirmPlans(plans, terminal);
        }
        return BulkAction.run(
                terminal,
                json,
                plans,
                plan -> "shard " + plan.shard().shard(),
                plan -> promote(operator, plan),
                promotion -> "%s is the primary of epoch %d. Next: payoutdb ledger show %s"
                        .formatted(promotion.primary(), promotion.epoch(), promotion.ledgerId()));
    }

    private boolean isRequested(Shard.Node node) {
        return (targetName == null || node.name().equals(targetName))
                && (targetSite == null || node.site().equals(targetSite));
    }

    private Shard.Node selectTarget(Shard shard) {
        return shard.nodes().stream()
                .filter(node -> isRequested(node)
                        && !node.name().equals(shard.primary())
                        && !node.role().equals("unreachable"))
                .max(Comparator.comparing((Shard.Node node) -> shard.primary() != null
                                && node.name().equals(shard.standby())
                                && node.stalenessMs() != null)
                        .thenComparingLong(node -> requireNonNullElse(node.appliedEpoch(), 0L))
                        .thenComparingLong(node -> requireNonNullElse(node.appliedPosition(), 0L)))
                .orElseThrow(() -> new CommandException(
                        ExitCodes.REFUSED,
                        "Shard %d has no reachable follower that matches the options. See payoutdb status --nodes."
                                .formatted(shard.shard())));
    }

    /** Moves the primary role without a gap. */
    @Command(name = "switchover", description = "Move the primary role to a follower, without a gap.")
    public static final class SwitchoverCommand extends PromotionCommand {
        private static final Duration RETURN_DURATION = Duration.ofSeconds(1);

        @Override
        void confirmPlans(List<Plan> plans, Terminal terminal) {
            plans.forEach(plan -> terminal.printNote("shard %d: switching over to %s"
                    .formatted(plan.shard().shard(), plan.target().name())));
        }

        @Override
        Promotion promote(OperatorClient operator, Plan plan) {
            try {
                return operator.switchOver(
                        plan.shard().shard(),
                        plan.shard().epoch(),
                        plan.target().name(),
                        reason.text);
            } catch (PayoutdbException.PreconditionException refusal) {
                return findConcurrentReturn(operator, plan.shard()).orElseThrow(() -> refusal);
            }
        }

        /** A shard's own return can overtake a failback, which has then achieved its purpose. */
        private Optional<Promotion> findConcurrentReturn(OperatorClient operator, Shard before) {
            Shard.Placement placement = before.placement();
            if (placement == null || !placement.preferredSite().equals(targetSite)) {
                return Optional.empty();
            }
            Uninterruptibles.sleepUninterruptibly(RETURN_DURATION);
            Shard after = operator.listShards().get(before.shard());
            return after.findNode(after.primary())
                    .filter(primary -> primary.site().equals(targetSite))
                    .map(primary -> new Promotion(
                            after.shard(),
                            before.epoch(),
                            after.epoch(),
                            primary.name(),
                            "s%d-e%d".formatted(after.shard(), after.epoch())));
        }
    }

    /** Promotes a follower without the primary. */
    @Command(
            name = "failover",
            description = "Promote a follower without the primary. Shows the expected gap, and asks first.")
    public static final class FailoverCommand extends PromotionCommand {
        @Mixin
        ConfirmationOption confirmation;

        @ArgGroup(exclusive = false)
        @Nullable
        ForceOptions forceOptions;

        static final class ForceOptions {
            @Option(
                    names = "--force",
                    required = true,
                    description = "Fail over without a witness quorum. Acknowledged payouts may be lost.")
            boolean force;

            @Option(
                    names = "--statement",
                    required = true,
                    paramLabel = "TEXT",
                    description = "Your statement that the missing sites are dead. It is recorded.")
            String statement;

            @Option(names = "--witness-group", paramLabel = "G", description = "The witness group to install.")
            @Nullable
            String witnessGroup;

            @Option(
                    names = "--lost-witness",
                    paramLabel = "NAME",
                    description =
                            "Go on without this witness's records, if it cannot be verified. Repeatable. A refusal prints the names.")
            List<String> lostWitnesses = new ArrayList<>();
        }

        @Override
        void confirmPlans(List<Plan> plans, Terminal terminal) throws IOException {
            for (Plan plan : plans) {
                Long primaryCount = plan.shard().payoutCount();
                Long targetCount = plan.target().payoutCount();
                String gap = primaryCount == null || targetCount == null
                        ? "unknown, because the primary does not answer"
                        : Text.formatCount(Math.max(0, primaryCount - targetCount)) + " payouts";
                terminal.printNote("shard %d, epoch %d: %s replaces %s. Expected gap: %s."
                        .formatted(
                                plan.shard().shard(),
                                plan.shard().epoch(),
                                StatusCommand.describeNode(
                                        plan.shard(), plan.target().name()),
                                requireNonNullElse(plan.shard().primary(), "the lost primary"),
                                gap));
            }
            if (forceOptions == null) {
                terminal.confirm(confirmation.isConfirmed, "Payments stop until the gap ledger is signed off.", "yes");
            } else {
                terminal.printNote(
                        "A forced failover's ledger is incomplete: acknowledged payouts that never reached the bank are missing until a lost witness or node returns.");
                terminal.confirm(
                        confirmation.isConfirmed, "The missing sites must be dead, and not only unreachable.", "force");
            }
        }

        @Override
        Promotion promote(OperatorClient operator, Plan plan) {
            Shard shard = plan.shard();
            return forceOptions == null
                    ? operator.failOver(
                            shard.shard(), shard.epoch(), plan.target().name(), reason.text)
                    : operator.forceFailover(
                            shard.shard(),
                            shard.epoch(),
                            plan.target().name(),
                            reason.text,
                            forceOptions.statement,
                            forceOptions.witnessGroup,
                            forceOptions.lostWitnesses);
        }
    }
}
