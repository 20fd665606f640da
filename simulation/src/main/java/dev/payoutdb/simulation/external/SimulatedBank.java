package dev.payoutdb.simulation.external;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.ChangeNotice;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The provider's receipt log. It knows no epochs and never deduplicates: a second arrival of a key is a violation. */
public final class SimulatedBank {
    private static final String REWRITTEN_NAME_SUFFIX = " (VERIFIED)";

    private static final double DISORDER_PROBABILITY = 0.15;

    private final World world;
    private final BankProvider.Limits limits;
    private final int pageSize;
    private final double declineProbability;
    private String declineCode = "R17";
    private final List<Arrival> arrivals = new ArrayList<>();
    private final Map<String, Arrival> arrivalsByKey = new HashMap<>();
    private final Set<String> foreignKeys = new HashSet<>();
    private final Map<String, Long> hiddenUntilMsByKey = new HashMap<>();
    private final Set<String> keysWithVisibleReturns = new HashSet<>();
    private final Set<String> keysWithDeletedReturns = new HashSet<>();
    private final Set<String> unloggedKeys = new HashSet<>();
    private final Map<String, UnaryOperator<Receipt>> entryChangesByKey = new HashMap<>();
    private final Set<String> lostKeys = new HashSet<>();
    private final Set<String> invalidReceiptKeys = new HashSet<>();
    private final Set<String> unreadableKeys = new HashSet<>();
    private final Set<String> keysWithoutReceiptId = new HashSet<>();
    /** The {@code replaces} of each replacement that a gateway has written, also in a lost request. */
    private final Map<String, String> replacedKeyByKey = new HashMap<>();
    /** The keys that an arrival replaces, directly or through a chain. */
    private final Map<String, String> accountIdByReplacedKey = new HashMap<>();

    private final Set<String> directlyReplacedKeys = new HashSet<>();

    private final Set<String> disconnectedGateways = new HashSet<>();
    private final List<BiConsumer<String, PayoutRequest>> sendObservers = new ArrayList<>();
    private final Set<String> unacceptableKeys = new HashSet<>();
    private final Set<String> malformedKeys = new HashSet<>();

    private final Set<String> refusedKeys = new HashSet<>();
    private final Multiset<String> soleRejections = HashMultiset.create();
    private final Map<String, Arrival> returnsByKey = new HashMap<>();
    private final SimulatedSandbox sandbox = new SimulatedSandbox();
    private BankFaults faults = BankFaults.NONE;
    private Optional<String> accountId = Optional.empty();
    private boolean isRoutedToSandbox;
    private boolean disturbsProbes;
    private boolean isHanging;
    private boolean throttlesSubmissions;
    private long logRetryAfterMs;
    private long readLatencyMs;
    private long nextAnswerDelayMs;
    private long answerDelayMs;
    private boolean holdsAnswers;
    private final List<Runnable> heldAnswers = new ArrayList<>();
    private boolean cutsSubmissions;

    /** Requests a second, or 0 without a quota. */
    private double quota;

    private double quotaPermitCount;
    private long quotaRefilledAtMs;
    /** By default, the {@code receipt_lag_bound_ms} of a simulated cluster. */
    private long lagBoundMs = 1_500;

    private long firstFalseRefusalAtNanos = Long.MAX_VALUE;
    private OptionalLong fundsMinor = OptionalLong.empty();
    private OptionalLong statedLagBoundMs = OptionalLong.empty();
    private boolean rewritesNames;
    private int inFlightRequestCount;
    private int scheduledEventCount;
    private boolean cursorsExpired;
    private boolean listsNewestFirst;
    private boolean usesOffsetCursors;
    private boolean lookupsOmitReturns;
    private boolean statesOriginEcho;
    private boolean dropsOrigins;
    private BankProvider.@Nullable ReadResult lookupOverride;
    private @Nullable HeldRefusal nextHeldRefusal;

    private @Nullable SettlementBehavior settlement;
    private BankCapabilities capabilities = BankCapabilities.FULL;
    private boolean masksAccountNumbers;
    private boolean hidesUnsettledPayouts;
    private boolean confirmsResults = true;

    /** The payouts that have no result yet. */
    private final Set<String> unsettledKeys = new HashSet<>();

    /** The entries after each payout's first one, except its return. */
    private final ListMultimap<String, Arrival> eventsByKey = ArrayListMultimap.create();

    /** What an entry shows of its receipt, which always has the eventual result. */
    private enum Stage {
        RESULT,
        ACCEPTANCE,
        /** The acceptance, and the result once there is one. */
        CURRENT
    }

    /** With {@code isEvent}, the entry is about an earlier arrival. */
    private record Arrival(Receipt receipt, long visibleAtMs, Stage stage, boolean isEvent) {
        Arrival(Receipt receipt, long visibleAtMs) {
            this(receipt, visibleAtMs, Stage.RESULT, false);
        }
    }

    record HeldRefusal(BankProvider.SubmitResult reply, long holdMs) {}

    public SimulatedBank(World world, BankProvider.Limits limits, int pageSize, double declineProbability) {
        this.world = world;
        this.limits = limits;
        this.pageSize = pageSize;
        this.declineProbability = declineProbability;
    }

    /** Returns the adapter for one incarnation of {@code gatewayName}. */
    public BankProvider connect(String gatewayName, SimulatedEventLoop loop) {
        return new BankConnection(world, this, gatewayName, loop);
    }

    /** Makes the bank accept each later payout, and give its result afterward. */
    public void settleLater(SettlementBehavior behavior) {
        settlement = behavior;
        capabilities = new BankCapabilities(behavior.receiptList(), true, capabilities.echoedFields());
    }

    /** Changes what the adapter declares, and nothing that the bank does. */
    public void declareCapabilities(BankCapabilities declared) {
        capabilities = declared;
    }

    BankCapabilities getCapabilities() {
        return capabilities;
    }

    /** Makes every receipt show only the end of its account number. */
    public void maskAccountNumbers() {
        masksAccountNumbers = true;
    }

    /** Makes lookups and the log omit a payout until it has its result. */
    public void hideUnsettledPayouts() {
        hidesUnsettledPayouts = true;
    }

    /** Without confirmations, lookups mark every receipt as unconfirmed, as an adapter does that cannot read the bank's reports. */
    public void setConfirmsResults(boolean confirmsResults) {
        this.confirmsResults = confirmsResults;
    }

    public boolean hasResult(String idempotencyKey) {
        return arrivalsByKey.containsKey(idempotencyKey) && !unsettledKeys.contains(idempotencyKey);
    }

    /** Gives an accepted payout its result. */
    public void settlePayout(String idempotencyKey) {
        Arrival first = requireNonNull(arrivalsByKey.get(idempotencyKey));
        if (unsettledKeys.remove(idempotencyKey) && first.stage() == Stage.ACCEPTANCE) {
            appendEvent(first.receipt(), Stage.RESULT);
        }
    }

    /** Appends {@code entry}, which is no arrival, to the log and to the lookups of its key. */
    public void appendEvent(Receipt entry) {
        appendEvent(entry, Stage.RESULT);
    }

    private void appendEvent(Receipt receipt, Stage stage) {
        arrivals.add(new Arrival(
                receipt,
                Math.max(world.scheduler().getNowMs(), arrivals.getLast().visibleAtMs()),
                stage,
                true));
        eventsByKey.put(receipt.getIdempotencyKey(), arrivals.getLast());
    }

    private Stage selectFirstStage() {
        if (settlement == null) {
            return Stage.RESULT;
        }
        if (settlement.receiptList() == BankCapabilities.ReceiptList.CHANGING) {
            return Stage.CURRENT;
        }
        return settlement.isDisorderly() && world.random().drawChance(DISORDER_PROBABILITY)
                ? Stage.RESULT
                : Stage.ACCEPTANCE;
    }

    private void scheduleEvents(Arrival first, SettlementBehavior behavior) {
        String key = first.receipt().getIdempotencyKey();
        unsettledKeys.add(key);
        if (behavior.maxDelayMs() == 0) {
            return;
        }
        List<Runnable> events = Lists.newArrayList(() -> settlePayout(key));
        if (behavior.isDisorderly() && first.stage() != Stage.CURRENT) {
            if (first.stage() == Stage.RESULT || world.random().drawChance(DISORDER_PROBABILITY)) {
                events.add(() -> appendEvent(first.receipt(), Stage.ACCEPTANCE));
            }
            if (world.random().drawChance(DISORDER_PROBABILITY)) {
                events.add(() -> appendEvent(first.receipt(), Stage.RESULT));
            }
        }
        if (behavior.isDisorderly() && world.random().drawChance(DISORDER_PROBABILITY)) {
            events.add(() ->
                    appendEvent(BankProvider.createChangeNotice(key, "r" + arrivals.size(), "C01", "5550109999")));
        }
        for (Runnable event : events) {
            scheduledEventCount++;
            world.scheduler().schedule(world.random().drawLogUniform(1, behavior.maxDelayMs()), () -> {
                scheduledEventCount--;
                world.trace().countPath("bank.later-event");
                event.run();
            });
        }
    }

    /** Returns whether a result or another event is still to come by itself. */
    public boolean hasScheduledEvents() {
        return scheduledEventCount > 0;
    }

    /** Returns the notifications of change that the bank has logged for {@code idempotencyKey}. */
    public List<ChangeNotice> listChangeNotices(String idempotencyKey) {
        return eventsByKey.get(idempotencyKey).stream()
                .map(Arrival::receipt)
                .filter(Receipt::hasChangeNotice)
                .map(Receipt::getChangeNotice)
                .toList();
    }

    private static Receipt toAcceptance(Receipt receipt) {
        return receipt.toBuilder()
                .clearDeclined()
                .clearCode()
                .setSubmitted(true)
                .setTrace(receipt.getTrace().toBuilder().clearSettlementDate())
                .build();
    }

    /** Returns what the reply to a submission says about {@code receipt}. */
    Receipt createAnswer(Receipt receipt) {
        return createEcho(settlement == null ? receipt : toAcceptance(receipt));
    }

    /** Makes every lookup return {@code result}, or the true receipts again if it is null. */
    public void overrideLookups(BankProvider.@Nullable ReadResult result) {
        lookupOverride = result;
    }

    /** Shows {@code observer} the gateway and each payout of a request, when its first byte is written. */
    public void addSendObserver(BiConsumer<String, PayoutRequest> observer) {
        sendObservers.add(observer);
    }

    /** Logs a payment that another system has sent. */
    public void addForeignReceipt(PayoutRequest payout) {
        world.trace().recordEvent("fault.foreign-receipt", payout.getIdempotencyKey());
        foreignKeys.add(payout.getIdempotencyKey());
        logArrival(payout);
    }

    /** Appends {@code entry} to the log as it is. Lookups omit it, and no rule of the bank applies to it. */
    public void addLogEntry(Receipt entry) {
        arrivals.add(new Arrival(entry, world.scheduler().getNowMs()));
    }

    /** Omits the entries of {@code idempotencyKey} for the next {@code durationMs}, while later entries are visible. */
    public void hideReceipts(String idempotencyKey, long durationMs) {
        hiddenUntilMsByKey.put(idempotencyKey, world.scheduler().getNowMs() + durationMs);
    }

    /** As {@link #hideReceipts}, but the returns of {@code idempotencyKey} stay visible. */
    public void hideReceiptsExceptReturns(String idempotencyKey, long durationMs) {
        hideReceipts(idempotencyKey, durationMs);
        keysWithVisibleReturns.add(idempotencyKey);
    }

    /** Never lists the entries of {@code idempotencyKey} in the log. Replies and lookups have them. */
    public void omitFromLog(String idempotencyKey) {
        world.trace().recordEvent("fault.unlogged-receipt", idempotencyKey);
        unloggedKeys.add(idempotencyKey);
    }

    /** Applies {@code change} to the entries of {@code idempotencyKey} in lookups and in the log, and appends nothing. */
    public void changeEntries(String idempotencyKey, UnaryOperator<Receipt> change) {
        world.trace().recordEvent("fault.changed-entry", idempotencyKey);
        entryChangesByKey.put(idempotencyKey, change);
    }

    /** Removes the return of {@code idempotencyKey} from lookups and from the log. */
    public void deleteReturn(String idempotencyKey) {
        world.trace().recordEvent("fault.deleted-return", idempotencyKey);
        keysWithDeletedReturns.add(idempotencyKey);
    }

    public void setDeclineCode(String code) {
        declineCode = code;
    }

    /** Makes only the log list returns. */
    public void omitReturnsFromLookups() {
        lookupsOmitReturns = true;
    }

    /** Makes the log begin with its newest entry, and each cursor lead to older ones. */
    public void listNewestFirst() {
        listsNewestFirst = true;
    }

    /** As {@link #listNewestFirst}, and a cursor counts the entries before it, so that each new entry shifts it. */
    public void listNewestFirstByOffset() {
        listsNewestFirst = true;
        usesOffsetCursors = true;
    }

    /** Converts an index to its cursor, and back. */
    private int convertCursor(int value) {
        return usesOffsetCursors ? findFirstIndex() - value : value;
    }

    /** Makes the bank state that it echoes origins, and with {@code isTrue} also do so. */
    public void stateOriginEcho(boolean isTrue) {
        statesOriginEcho = true;
        dropsOrigins = !isTrue;
    }

    boolean statesOriginEcho() {
        return statesOriginEcho;
    }

    /** Rejects every cursor until the log is read from its start. */
    public void expireCursors() {
        cursorsExpired = true;
    }

    public Set<String> getForeignKeys() {
        return Set.copyOf(foreignKeys);
    }

    public boolean isForeign(String idempotencyKey) {
        return foreignKeys.contains(idempotencyKey);
    }

    /** Makes the bank reject every request that has {@code idempotencyKey}. */
    public void rejectPayout(String idempotencyKey) {
        unacceptableKeys.add(idempotencyKey);
    }

    /** Makes the bank reject every request whose total exceeds what is left of {@code amountMinor}. */
    public void setFunds(long amountMinor) {
        fundsMinor = OptionalLong.of(amountMinor);
    }

    public void acceptAllPayouts() {
        fundsMinor = OptionalLong.empty();
        unacceptableKeys.clear();
    }

    /** Makes every receipt echo another holder name than the bank received. */
    public void enableNameRewriting() {
        rewritesNames = true;
    }

    /** Returns whether {@code payout} has the body that its client sent, or was reconstructed from the bank's echo of it. */
    public static boolean hasOriginalOrEchoedBody(StoredPayout payout) {
        ByteString body = payout.getBody();
        if (payout.getGapStatus() == GapStatus.RECONSTRUCTED) {
            body = changeName(body, name -> name.replace(REWRITTEN_NAME_SUFFIX, ""))
                    .toByteString();
        }
        return RequestHash.compute(body).equals(payout.getEvidence().getRequestHash());
    }

    public static PayoutRequest maskAccountNumber(PayoutRequest payout) {
        Destination destination = payout.getDestination();
        return MaskedNumbers.replaceNumbers(
                payout,
                destination.getRoutingNumber(),
                PayoutSerializer.maskAccountNumber(destination.getAccountNumber()));
    }

    /** Returns whether {@code payout} has lost its body, and has the bank's masked echo of {@code receipt} instead. */
    public static boolean hasMaskedEcho(StoredPayout payout, Receipt receipt) {
        return payout.getGapStatus() == GapStatus.RECONSTRUCTED
                && payout.getBody()
                        .equals(maskAccountNumber(Protos.parse(PayoutRequest.parser(), receipt.getBody()))
                                .toByteString());
    }

    private static PayoutRequest changeName(ByteString body, UnaryOperator<String> change) {
        PayoutRequest.Builder payout = Protos.parse(PayoutRequest.parser(), body).toBuilder();
        payout.getDestinationBuilder()
                .setHolderName(change.apply(payout.getDestination().getHolderName()));
        return payout.build();
    }

    private Receipt createEcho(Receipt receipt) {
        if ((!rewritesNames && !masksAccountNumbers) || receipt.getBody().isEmpty()) {
            return receipt;
        }
        PayoutRequest echo = changeName(receipt.getBody(), name -> rewritesNames ? name + REWRITTEN_NAME_SUFFIX : name);
        if (masksAccountNumbers) {
            echo = maskAccountNumber(echo);
        }
        return receipt.toBuilder()
                .mergeFrom(BankProvider.createReceipt(echo, receipt.getReceiptId(), receipt.getDeclined()))
                .build();
    }

    /** Logs the return of the payment of {@code idempotencyKey}, if it is paid and has not been returned. */
    public void returnPayout(String idempotencyKey, String code) {
        returnPayout(idempotencyKey, code, request -> request);
    }

    /** As {@link #returnPayout(String, String)}, with the content that {@code change} gives. Another payment counts as no return. */
    public void returnPayout(String idempotencyKey, String code, Function<PayoutRequest, PayoutRequest> change) {
        Receipt paid = findReceipt(idempotencyKey);
        if (paid != null && !paid.getDeclined() && !returnsByKey.containsKey(idempotencyKey)) {
            world.trace().recordEvent("bank.return", idempotencyKey);
            Receipt returned = BankProvider.createReturn(
                    change.apply(Protos.parse(PayoutRequest.parser(), paid.getBody()).toBuilder()
                            .setOrigin(paid.getOrigin())
                            .build()),
                    "r" + arrivals.size(),
                    paid.getReceiptId(),
                    code);
            arrivals.add(new Arrival(
                    returned,
                    Math.max(world.scheduler().getNowMs(), arrivals.getLast().visibleAtMs())));
            if (returned.getPaymentHash().equals(paid.getPaymentHash())) {
                returnsByKey.put(idempotencyKey, arrivals.getLast());
            }
        }
    }

    public boolean isReturned(String idempotencyKey) {
        return returnsByKey.containsKey(idempotencyKey);
    }

    public boolean isUnacceptable(String idempotencyKey) {
        return unacceptableKeys.contains(idempotencyKey);
    }

    /** Returns how many requests the bank has rejected that had only {@code idempotencyKey}. */
    public int countSoleRejections(String idempotencyKey) {
        return soleRejections.count(idempotencyKey);
    }

    /** Returns whether the key's last request was refused, and some refusal had been false by {@code timeNanos}. */
    public boolean isRefusalUntrusted(String idempotencyKey, long timeNanos) {
        return refusedKeys.contains(idempotencyKey) && firstFalseRefusalAtNanos < timeNanos;
    }

    /** Returns the receipt ID of the key's return, which must exist. */
    public String getReturnReceiptId(String idempotencyKey) {
        return requireNonNull(returnsByKey.get(idempotencyKey)).receipt().getReceiptId();
    }

    void refuseRequest(List<PayoutRequest> payouts, boolean isRejection) {
        payouts.forEach(payout -> refusedKeys.add(payout.getIdempotencyKey()));
        if (isRejection && payouts.size() == 1) {
            soleRejections.add(payouts.getFirst().getIdempotencyKey());
        }
    }

    /** Answers the next request with the refusal {@code reply}, and logs it after {@code holdMs}, so later ones overtake it. */
    public void refuseAndHoldNextRequest(BankProvider.SubmitResult reply, long holdMs) {
        nextHeldRefusal = new HeldRefusal(reply, holdMs);
    }

    @Nullable
    HeldRefusal takeHeldRefusal() {
        HeldRefusal refusal = nextHeldRefusal;
        nextHeldRefusal = null;
        return refusal;
    }

    /** Delays the answer to the next accepted request by {@code delayMs}, so that later answers overtake it. */
    public void delayNextAnswer(long delayMs) {
        nextAnswerDelayMs = delayMs;
    }

    /** Delays the answer to every accepted request by {@code delayMs}. */
    public void setAnswerDelayMs(long delayMs) {
        answerDelayMs = delayMs;
    }

    /** Answers no submission until {@link #clearFaults}, and serves reads. */
    public void holdAnswers() {
        holdsAnswers = true;
    }

    void deliverAnswer(Runnable answer) {
        if (holdsAnswers) {
            heldAnswers.add(answer);
        } else {
            answer.run();
        }
    }

    /** Answers the requests of all kinds and gateways beyond {@code requestsPerSecond} with 429, and states no rate. 0 ends that. */
    public void setQuota(double requestsPerSecond) {
        quota = requestsPerSecond;
    }

    boolean takeQuotaPermit() {
        if (quota == 0) {
            return true;
        }
        long nowMs = world.scheduler().getNowMs();
        quotaPermitCount = Math.min(quota, quotaPermitCount + quota * (nowMs - quotaRefilledAtMs) / 1_000);
        quotaRefilledAtMs = nowMs;
        boolean isPermitted = quotaPermitCount >= 1;
        quotaPermitCount -= isPermitted ? 1 : 0;
        world.trace().countPath(isPermitted ? "bank.within-quota" : "bank.beyond-quota");
        return isPermitted;
    }

    /** Cuts the connection of every submission before its first byte, and serves reads. */
    public void cutSubmissions() {
        cutsSubmissions = true;
    }

    boolean cutsSubmissions() {
        return cutsSubmissions;
    }

    long takeAnswerDelayMs() {
        long delayMs = nextAnswerDelayMs + answerDelayMs;
        nextAnswerDelayMs = 0;
        return delayMs;
    }

    void recordFalseRefusal() {
        firstFalseRefusalAtNanos =
                Math.min(firstFalseRefusalAtNanos, world.scheduler().getNowNanos());
    }

    boolean hasUnacceptablePayout(List<PayoutRequest> payouts) {
        return payouts.stream().anyMatch(payout -> unacceptableKeys.contains(payout.getIdempotencyKey()));
    }

    /** Subtracts the total of {@code payouts} from the funds if they cover it, and returns whether they do. */
    boolean debitFunds(List<PayoutRequest> payouts) {
        if (fundsMinor.isEmpty()) {
            return true;
        }
        long remainingMinor = fundsMinor.getAsLong()
                - payouts.stream().mapToLong(PayoutRequest::getAmountMinor).sum();
        if (remainingMinor >= 0) {
            setFunds(remainingMinor);
        }
        return remainingMinor >= 0;
    }

    public void setStatedLagBoundMs(long boundMs) {
        statedLagBoundMs = OptionalLong.of(boundMs);
    }

    OptionalLong findStatedLagBoundMs() {
        return statedLagBoundMs;
    }

    /** The bank refuses a request that it has processed only if it shows the receipts within {@code lagBoundMs}. */
    public void setLagBoundMs(long lagBoundMs) {
        this.lagBoundMs = lagBoundMs;
    }

    boolean showsAllReceiptsWithinLagBound() {
        return arrivals.getLast().visibleAtMs() <= world.scheduler().getNowMs() + lagBoundMs;
    }

    /** Makes the bank name its account in every reply. Its sandbox then names another. */
    public void setAccountId(String id) {
        accountId = Optional.of(id);
    }

    public boolean namesAccount() {
        return accountId.isPresent();
    }

    Optional<String> findAccountId() {
        return accountId.map(id -> isRoutedToSandbox ? id + "-sandbox" : id);
    }

    /** Sets whether the sandbox answers at the bank's URL. */
    public void setRoutedToSandbox(boolean isRouted) {
        world.trace().recordEvent(isRouted ? "fault.sandbox" : "bank.route-repaired");
        isRoutedToSandbox = isRouted;
    }

    public boolean isRoutedToSandbox() {
        return isRoutedToSandbox;
    }

    public SimulatedSandbox getSandbox() {
        return sandbox;
    }

    /** Applies the faults, {@link #hideReceipts} and {@link #overrideLookups} to the gateways' probes too. Otherwise a script can aim them at other requests. */
    public void disturbProbes() {
        disturbsProbes = true;
    }

    /** Makes every probe with {@code idempotencyKey} fail, as for a key of another channel's form. */
    public void rejectProbesOf(String idempotencyKey) {
        malformedKeys.add(idempotencyKey);
    }

    boolean areProbesDisturbed() {
        return disturbsProbes;
    }

    BankProvider.ReadResult answerProbe(List<String> idempotencyKeys) {
        world.trace().countPath("bank.probe");
        if (idempotencyKeys.stream().anyMatch(malformedKeys::contains)) {
            return new BankProvider.ReadResult.Failed("HTTP status 400");
        }
        if (disturbsProbes && lookupOverride != null) {
            return lookupOverride;
        }
        return findReceipts(idempotencyKeys, disturbsProbes);
    }

    public void setFaults(BankFaults faults) {
        this.faults = faults;
    }

    public void setConnected(String gatewayName, boolean connected) {
        if (connected) {
            disconnectedGateways.remove(gatewayName);
        } else {
            disconnectedGateways.add(gatewayName);
        }
    }

    /** Makes the receipt of {@code idempotencyKey} unreadable in lookups and in the log, permanently. */
    public void invalidateReceipt(String idempotencyKey) {
        world.trace().recordEvent("fault.invalid-receipt", idempotencyKey);
        invalidReceiptKeys.add(idempotencyKey);
    }

    /** As {@link #invalidateReceipt}, and the receipt's key is unreadable too. */
    public void invalidateReceiptAndKey(String idempotencyKey) {
        invalidateReceipt(idempotencyKey);
        unreadableKeys.add(idempotencyKey);
    }

    /** As {@link #invalidateReceiptAndKey}, and the receipt has no ID either. */
    public void invalidateReceiptKeyAndId(String idempotencyKey) {
        invalidateReceiptAndKey(idempotencyKey);
        keysWithoutReceiptId.add(idempotencyKey);
    }

    public String getLoggedReceiptId(Receipt receipt) {
        return keysWithoutReceiptId.contains(receipt.getIdempotencyKey()) ? "" : receipt.getReceiptId();
    }

    public boolean isKeyUnreadable(String idempotencyKey) {
        return unreadableKeys.contains(idempotencyKey);
    }

    public boolean isReceiptInvalid(String idempotencyKey) {
        return invalidReceiptKeys.contains(idempotencyKey);
    }

    /** Returns the keys that only an operator's inquiry about the invalid receipts finds. A shard must withhold a readable key itself. */
    public List<String> getKeysMissingFromInvalidReceipts() {
        return getReceipts().stream()
                .map(Receipt::getIdempotencyKey)
                .filter(this::isReceiptInvalid)
                .flatMap(key ->
                        Stream.concat(Stream.of(key).filter(this::isKeyUnreadable), getReplacedChain(key).stream()))
                .toList();
    }

    private List<String> getReplacedChain(String idempotencyKey) {
        return Stream.iterate(replacedKeyByKey.get(idempotencyKey), Objects::nonNull, replacedKeyByKey::get)
                .toList();
    }

    /** Keeps the connections open, and lets every request time out unprocessed. */
    public void hang() {
        world.trace().recordEvent("fault.bank-hang", "");
        isHanging = true;
    }

    boolean isHanging() {
        return isHanging;
    }

    /** Answers every read of the log, and no other request, with 429 and {@code retryAfterMs}. */
    public void throttleLog(long retryAfterMs) {
        logRetryAfterMs = retryAfterMs;
    }

    /** Adds {@code readLatencyMs} to the answer of each read. */
    public void setReadLatencyMs(long readLatencyMs) {
        this.readLatencyMs = readLatencyMs;
    }

    long getReadLatencyMs() {
        return readLatencyMs;
    }

    long getLogRetryAfterMs() {
        return logRetryAfterMs;
    }

    /** Answers every submission, and no other request, with 429. */
    public void throttleSubmissions() {
        throttlesSubmissions = true;
    }

    boolean throttlesSubmissions() {
        return throttlesSubmissions;
    }

    public void clearFaults() {
        cutsSubmissions = false;
        holdsAnswers = false;
        heldAnswers.forEach(Runnable::run);
        heldAnswers.clear();
        throttlesSubmissions = false;
        isHanging = false;
        logRetryAfterMs = 0;
        faults = BankFaults.NONE;
        disconnectedGateways.clear();
        isRoutedToSandbox = false;
    }

    public @Nullable Receipt findReceipt(String idempotencyKey) {
        Arrival arrival = arrivalsByKey.get(idempotencyKey);
        return arrival == null ? null : arrival.receipt();
    }

    public List<Receipt> getReceipts() {
        return arrivals.stream()
                .filter(arrival -> !arrival.isEvent())
                .map(Arrival::receipt)
                .filter(receipt -> receipt.getReturnedReceiptId().isEmpty())
                .toList();
    }

    /** Returns whether a request that held {@code idempotencyKey} was lost on its way. */
    public boolean wasRequestLost(String idempotencyKey) {
        return lostKeys.contains(idempotencyKey);
    }

    /** Returns whether every request written so far is lost or has a visible receipt. */
    public boolean isSettled() {
        return inFlightRequestCount == 0 && (arrivals.isEmpty() || isVisible(arrivals.getLast()));
    }

    BankFaults getFaults() {
        return faults;
    }

    BankProvider.Limits getLimits() {
        return limits;
    }

    boolean isConnected(String gatewayName) {
        return !disconnectedGateways.contains(gatewayName);
    }

    void observeSend(String gatewayName, List<PayoutRequest> payouts) {

        for (PayoutRequest payout : payouts) {
            verify(
                    statesOriginEcho || payout.getOrigin().isEmpty(),
                    "unexpected-origin",
                    "key=%s has a field that the bank does not know",
                    payout.getIdempotencyKey());
            PayoutRequest request = payout.toBuilder().clearOrigin().build();
            sendObservers.forEach(observer -> observer.accept(gatewayName, request));
            refusedKeys.remove(payout.getIdempotencyKey());
            verify(
                    !isReplacedByArrival(payout),
                    "replaced-payout-sent",
                    "%s sends key=%s after the bank has received a replacement of it",
                    gatewayName,
                    payout.getIdempotencyKey());
            if (!payout.getReplaces().isEmpty()) {
                replacedKeyByKey.put(payout.getIdempotencyKey(), payout.getReplaces());
            }
        }
    }

    /** A key that no receipt names can be lost without a trace, and another account may then use it. */
    private boolean isReplacedByArrival(PayoutRequest payout) {
        return directlyReplacedKeys.contains(payout.getIdempotencyKey())
                || payout.getAccountId().equals(accountIdByReplacedKey.get(payout.getIdempotencyKey()));
    }

    void loseRequest(List<PayoutRequest> payouts) {
        payouts.forEach(payout -> lostKeys.add(payout.getIdempotencyKey()));
    }

    /** Logs {@code payouts} after {@code delayMs}, whether or not their sender is still there. */
    void acceptRequest(List<PayoutRequest> payouts, long delayMs, Consumer<List<Receipt>> onLogged) {
        inFlightRequestCount++;
        world.scheduler().schedule(delayMs, () -> {
            inFlightRequestCount--;
            onLogged.accept(payouts.stream().map(this::logArrival).toList());
        });
    }

    BankProvider.ReadResult lookUpReceipts(List<String> idempotencyKeys) {
        return lookupOverride != null ? lookupOverride : findReceipts(idempotencyKeys, true);
    }

    private BankProvider.ReadResult findReceipts(List<String> idempotencyKeys, boolean omitsHidden) {
        if (isRoutedToSandbox) {
            return sandbox.lookUpReceipts(idempotencyKeys);
        }
        List<Receipt> receipts = idempotencyKeys.stream()
                .distinct()
                .flatMap(key -> Streams.concat(
                        Stream.ofNullable(arrivalsByKey.get(key)),
                        eventsByKey.get(key).stream(),
                        Stream.ofNullable(lookupsOmitReturns ? null : returnsByKey.get(key))))
                .filter(arrival -> isVisible(arrival) && !(omitsHidden && isHidden(arrival)))
                .map(this::readReceipt)
                .map(receipt -> confirmsResults ? receipt : BankProvider.markUnconfirmed(receipt))
                .toList();
        return new BankProvider.ReadResult.Page(receipts, "");
    }

    BankProvider.ReadResult readPage(String cursor) {
        world.trace().countPath("bank.log-page");
        if (isRoutedToSandbox) {
            return sandbox.readPage();
        }
        cursorsExpired &= !cursor.isEmpty();
        if (cursorsExpired) {
            world.trace().countPath("bank.cursor-rejected");
            return BankProvider.ReadResult.Failed.CURSOR_REJECTED;
        }
        int index = cursor.isEmpty() ? findFirstIndex() : convertCursor(Integer.parseInt(cursor));
        List<Receipt> receipts = new ArrayList<>();
        while (receipts.size() < pageSize && isVisibleAt(index)) {
            Arrival arrival = arrivals.get(index);
            index += listsNewestFirst ? -1 : 1;
            if (!isHidden(arrival) && !unloggedKeys.contains(arrival.receipt().getIdempotencyKey())) {
                receipts.add(readReceipt(arrival));
            }
        }
        return new BankProvider.ReadResult.Page(
                receipts, isVisibleAt(index) ? Integer.toString(convertCursor(index)) : "");
    }

    BankProvider.ReadResult readPageAfter(String receiptId) {
        world.trace().countPath("bank.log-page-after");
        int index = Iterables.indexOf(
                arrivals, arrival -> arrival.receipt().getReceiptId().equals(receiptId));
        return readPage(index < 0 || listsNewestFirst ? "" : Integer.toString(index + 1));
    }

    private int findFirstIndex() {
        int index = listsNewestFirst ? arrivals.size() - 1 : 0;
        while (index > 0 && !isVisibleAt(index)) {
            index--;
        }
        return index;
    }

    private Receipt readReceipt(Arrival arrival) {
        boolean showsAcceptance = arrival.stage() == Stage.ACCEPTANCE
                || (arrival.stage() == Stage.CURRENT
                        && unsettledKeys.contains(arrival.receipt().getIdempotencyKey()));
        Receipt receipt = entryChangesByKey
                .getOrDefault(arrival.receipt().getIdempotencyKey(), UnaryOperator.identity())
                .apply(arrival.receipt());
        receipt = showsAcceptance ? toAcceptance(receipt) : receipt;
        return isReceiptInvalid(receipt.getIdempotencyKey())
                ? BankProvider.createInvalidReceipt(
                                isKeyUnreadable(receipt.getIdempotencyKey()) ? "" : receipt.getIdempotencyKey(),
                                getLoggedReceiptId(receipt),
                                !getReplacedKey(receipt).isEmpty(),
                                "amount_minor must be positive")
                        .toBuilder()
                        .setMayBeReturn(!receipt.getReturnedReceiptId().isEmpty())
                        .build()
                : createEcho(receipt);
    }

    private static String getReplacedKey(Receipt receipt) {
        return Protos.parse(PayoutRequest.parser(), receipt.getBody()).getReplaces();
    }

    private Receipt logArrival(PayoutRequest payout) {
        String key = payout.getIdempotencyKey();
        verify(!arrivalsByKey.containsKey(key), "second-arrival", "The bank received key=%s twice", key);
        boolean declined = world.random().drawChance(declineProbability);
        // The log only grows at its end, so receipts become visible in order.
        long visibleAtMs = Math.max(
                world.scheduler().getNowMs() + faults.visibilityDelayMs(),
                arrivals.isEmpty() ? 0 : arrivals.getLast().visibleAtMs());
        Receipt receipt = BankProvider.createReceipt(payout, "r" + arrivals.size(), declined).toBuilder()
                .setCode(declined ? declineCode : "")
                .setOrigin(dropsOrigins ? "" : payout.getOrigin())
                .build();
        // Trace numbers recur.
        Arrival arrival = new Arrival(
                settlement == null
                        ? receipt
                        : BankProvider.addTrace(receipt, "t" + arrivals.size() % 7, declined ? "" : "2027-01-15"),
                visibleAtMs,
                selectFirstStage(),
                false);
        arrivals.add(arrival);
        if (settlement != null) {
            scheduleEvents(arrival, settlement);
        }
        verify(
                payout.getReplaces().isEmpty() || directlyReplacedKeys.add(payout.getReplaces()),
                "second-replacement",
                "The bank received two replacements of key=%s",
                payout.getReplaces());
        getReplacedChain(key).forEach(replaced -> accountIdByReplacedKey.put(replaced, payout.getAccountId()));
        arrivalsByKey.put(key, arrival);
        world.trace()
                .write(
                        Trace.Level.MESSAGES,
                        "bank logged",
                        key,
                        arrival.receipt().getReceiptId());
        return arrival.receipt();
    }

    private boolean isHidden(Arrival arrival) {
        String key = arrival.receipt().getIdempotencyKey();
        if (hidesUnsettledPayouts && unsettledKeys.contains(key)) {
            return true;
        }
        if (keysWithDeletedReturns.contains(key)
                && !arrival.receipt().getReturnedReceiptId().isEmpty()) {
            return true;
        }
        return world.scheduler().getNowMs() < hiddenUntilMsByKey.getOrDefault(key, Long.MIN_VALUE)
                && (arrival.receipt().getReturnedReceiptId().isEmpty() || !keysWithVisibleReturns.contains(key));
    }

    private boolean isVisibleAt(int index) {
        return index >= 0 && index < arrivals.size() && isVisible(arrivals.get(index));
    }

    private boolean isVisible(Arrival arrival) {
        return arrival.visibleAtMs() <= world.scheduler().getNowMs();
    }
}
