package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.testbed.history.ApiModel.Account;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.ProviderMasking;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import dev.payoutdb.testbed.history.ApiModel.Result;
import dev.payoutdb.testbed.history.ApiModel.Results;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A blocking client of the public API and of the provider. It retries refusals until a timeout. */
public final class ApiClient implements ClusterView {
    private static final int PAGE_SIZE = 5000;
    private static final int MAX_LOOKUP_ROUNDS = 100;

    private final RetryingHttpClient api;
    private final RetryingHttpClient provider;

    private record Page<T>(List<T> data, @Nullable String nextCursor) {}

    private record Receipts(List<Receipt> receipts) {}

    private record ReceiptFinding(String kind, @Nullable String idempotencyKey) {}

    public ApiClient(ClusterEndpoints endpoints) {
        this(endpoints, Duration.ofSeconds(60));
    }

    /** A call throws {@link UncheckedIOException} if it has no answer within {@code timeout}. */
    public ApiClient(ClusterEndpoints endpoints, Duration timeout) {
        api = new RetryingHttpClient(endpoints.apiUrls(), endpoints.operatorToken(), endpoints.caFile(), timeout);
        provider = new RetryingHttpClient(
                List.of(endpoints.providerUrl()), endpoints.providerToken(), endpoints.caFile(), timeout);
    }

    @Override
    public List<Shard> listShards() {
        return streamList(api, "/v1/shards?", Shard.class).toList();
    }

    @Override
    public List<Ledger> listLedgers() {
        return streamList(api, "/v1/gap-ledgers?", Ledger.class).toList();
    }

    /** Lists the ledgers of one shard, which works while other shards are unavailable. */
    public List<Ledger> listLedgers(int shard) {
        return streamList(api, "/v1/gap-ledgers?shard=" + shard + "&", Ledger.class)
                .filter(ledger -> ledger.shard() == shard)
                .toList();
    }

    @Override
    public void forEachLedgerEntry(String ledgerId, Consumer<Payout> consumer) {
        streamList(api, "/v1/gap-ledgers/" + ledgerId + "/entries?", Payout.class)
                .forEach(consumer);
    }

    @Override
    public Stream<Payout> streamPayouts(String state) {
        return streamList(api, "/v1/payouts?state=" + state + "&", Payout.class);
    }

    @Override
    public List<Optional<Payout>> lookUpPayouts(List<String> keys) {
        Map<String, Optional<Payout>> answers = HashMap.newHashMap(keys.size());
        List<String> remainingKeys = keys;
        for (int round = 0; !remainingKeys.isEmpty(); round++) {
            List<Result> results = api.<Results>send(
                            "/v1/payout-lookups?max_staleness_ms=0",
                            Map.of("idempotency_keys", remainingKeys),
                            ApiModel.JSON.constructType(Results.class))
                    .orElseThrow()
                    .results();
            checkState(
                    results.size() == remainingKeys.size(),
                    "a lookup of %s keys has %s results",
                    remainingKeys.size(),
                    results.size());
            List<String> refusedKeys = new ArrayList<>();
            for (int index = 0; index < results.size(); index++) {
                Result result = results.get(index);
                if (result.error() == null || result.error().isNotFound()) {
                    answers.put(remainingKeys.get(index), Optional.ofNullable(result.payout()));
                } else {
                    checkState(
                            round < MAX_LOOKUP_ROUNDS,
                            "the lookup of key=%s still fails: %s",
                            remainingKeys.get(index),
                            result.error());
                    refusedKeys.add(remainingKeys.get(index));
                }
            }
            remainingKeys = refusedKeys;
            if (!refusedKeys.isEmpty()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            }
        }
        return keys.stream().map(answers::get).toList();
    }

    @Override
    public Optional<Account> getAccount(String accountId) {
        return api.<Account>send(
                "/v1/accounts/" + accountId + "?max_staleness_ms=0", null, ApiModel.JSON.constructType(Account.class));
    }

    @Override
    public List<Payout> listAccountPayouts(String accountId) {
        return streamList(api, "/v1/accounts/" + accountId + "/payouts?max_staleness_ms=0&", Payout.class)
                .toList();
    }

    @Override
    public List<String> listMissingReceiptKeys() {
        return streamList(api, "/v1/unexplained-receipts?include_accepted=true&", ReceiptFinding.class)
                .filter(finding -> finding.kind().equals("missing"))
                .map(finding -> Objects.requireNonNull(finding.idempotencyKey()))
                .toList();
    }

    @Override
    public void forEachReceipt(Consumer<Receipt> consumer) {
        streamList(provider, "/v1/receipts?", Receipt.class).forEach(consumer);
    }

    @Override
    public List<Receipt> lookUpReceipts(List<String> keys) {
        return provider.<Receipts>send(
                        "/v1/receipts/lookup",
                        Map.of("idempotency_keys", keys),
                        ApiModel.JSON.constructType(Receipts.class))
                .orElseThrow()
                .receipts();
    }

    @Override
    public boolean masksAccountNumbers() {
        return provider.<ProviderMasking>send("/v1/settings", null, ApiModel.JSON.constructType(ProviderMasking.class))
                .map(ProviderMasking::masksAccountNumbers)
                .orElse(false);
    }

    /** Sends an operator action, and returns false if its precondition does not hold. */
    public boolean postAction(String path, Map<String, Object> body) {
        return api.send(path, body, ApiModel.JSON.constructType(Object.class)).isPresent();
    }

    /** Changes the given settings of the simulated provider. */
    public void updateProviderSettings(Map<String, Number> settings) {
        checkState(
                provider.send("PUT", "/v1/settings", settings, ApiModel.JSON.constructType(Object.class))
                        .isPresent(),
                "the provider has no settings API");
    }

    /** Fetches each page when the stream reaches it. A 404 is an empty list. */
    private static <T> Stream<T> streamList(RetryingHttpClient client, String pathAndQuery, Class<T> type) {
        return Stream.iterate(
                        fetchPage(client, pathAndQuery, null, type),
                        Objects::nonNull,
                        page -> page.nextCursor() == null
                                ? null
                                : fetchPage(client, pathAndQuery, page.nextCursor(), type))
                .flatMap(page -> page.data().stream());
    }

    private static <T> Page<T> fetchPage(
            RetryingHttpClient client, String pathAndQuery, @Nullable String cursor, Class<T> type) {
        String query = "limit=" + PAGE_SIZE
                + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return client.<Page<T>>send(
                        pathAndQuery + query,
                        null,
                        ApiModel.JSON.getTypeFactory().constructParametricType(Page.class, type))
                .orElse(new Page<>(List.of(), null));
    }
}
