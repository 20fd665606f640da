package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.http.Route.Access.CLIENT_READ;
import static dev.payoutdb.server.router.api.http.Route.Access.CLIENT_WRITE;
import static dev.payoutdb.server.router.api.http.Route.Access.OPERATOR_READ;
import static dev.payoutdb.server.router.api.http.Route.Access.OPERATOR_WRITE;
import static dev.payoutdb.server.router.api.http.Route.Access.PUBLIC;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.health.HealthEndpoint;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.router.api.health.UpgradeEndpoints;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Route;
import dev.payoutdb.server.router.api.http.Route.Access;
import dev.payoutdb.server.router.api.http.StaticFiles;
import dev.payoutdb.server.router.api.operator.AdminClient;
import dev.payoutdb.server.router.api.operator.BackupEndpoint;
import dev.payoutdb.server.router.api.operator.CancellationEndpoints;
import dev.payoutdb.server.router.api.operator.ChangeFeedEndpoint;
import dev.payoutdb.server.router.api.operator.ClusterEndpoints;
import dev.payoutdb.server.router.api.operator.EmployerEndpoints;
import dev.payoutdb.server.router.api.operator.ExportEndpoints;
import dev.payoutdb.server.router.api.operator.HoldEndpoints;
import dev.payoutdb.server.router.api.operator.IncidentIndex;
import dev.payoutdb.server.router.api.operator.IncidentPayRunEndpoint;
import dev.payoutdb.server.router.api.operator.LedgerEndpoints;
import dev.payoutdb.server.router.api.operator.ListEndpoints;
import dev.payoutdb.server.router.api.operator.ManifestEndpoints;
import dev.payoutdb.server.router.api.operator.PayFileEndpoints;
import dev.payoutdb.server.router.api.operator.PayRunEndpoints;
import dev.payoutdb.server.router.api.operator.PayRunListEndpoint;
import dev.payoutdb.server.router.api.operator.PayoutHistoryEndpoint;
import dev.payoutdb.server.router.api.operator.ProgressEndpoint;
import dev.payoutdb.server.router.api.operator.ReceiptEndpoints;
import dev.payoutdb.server.router.api.operator.ReissueEndpoints;
import dev.payoutdb.server.router.api.operator.ResolutionEndpoints;
import dev.payoutdb.server.router.api.operator.SalvageEndpoints;
import dev.payoutdb.server.router.api.operator.ShardEndpoints;
import dev.payoutdb.server.router.api.payouts.ClientEndpoints;
import dev.payoutdb.server.security.Authenticator;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;

/** Every operation of the API, with who may call it and its query parameters. The busiest come first. */
final class Routes {
    private static final String STALENESS = "max_staleness_ms";
    private static final String CURSOR = "cursor";
    private static final String LIMIT = "limit";
    private static final String SHARD = "shard";
    private static final String FORMAT = "format";
    private static final String PARTIAL = "allow_partial";
    private static final String SINCE = "created_since";
    private static final String BEFORE = "created_before";

    private final List<Route> routes = new ArrayList<>();

    private Routes() {}

    static List<Route> create(
            Environment environment,
            Router router,
            HealthMonitor health,
            IncidentIndex incidents,
            StaticFiles files,
            Authenticator authenticator) {
        AdminClient client = new AdminClient(environment, router);
        Routes table = new Routes();
        table.addClientRoutes(new ClientEndpoints(environment, router));
        table.addShardRoutes(new ShardEndpoints(client, router));
        table.addLedgerRoutes(new LedgerEndpoints(client, incidents));
        table.addSalvageRoutes(new SalvageEndpoints(client, incidents));
        table.addListRoutes(new ListEndpoints(client));
        table.addExportRoutes(new ExportEndpoints(client, incidents));
        table.addResolutionRoutes(new ResolutionEndpoints(client, router));
        table.addCancellationRoutes(new CancellationEndpoints(client, router));
        table.addReissueRoutes(new ReissueEndpoints(client, router));
        table.addPayRunRoutes(new PayRunEndpoints(client));
        table.addHoldRoutes(new HoldEndpoints(client));
        table.addGet(
                "/v1/payouts/{idempotency_key}/history",
                CLIENT_READ,
                new PayoutHistoryEndpoint(client, router)::getHistory);
        table.addGet(
                "/v1/payout-progress", OPERATOR_READ, new ProgressEndpoint(environment, client)::getProgress, "since");
        table.addPayFileRoutes(new PayFileEndpoints(client));
        table.addEmployerRoutes(new EmployerEndpoints(client));
        table.addManifestRoutes(new ManifestEndpoints(client));
        table.addGet(
                "/v1/payout-changes",
                CLIENT_READ,
                new ChangeFeedEndpoint(client)::listChanges,
                "start",
                SHARD,
                CURSOR,
                LIMIT);
        table.addGet(
                "/v1/pay-runs",
                CLIENT_READ,
                new PayRunListEndpoint(client)::listPayRuns,
                "search",
                "pay_time_since",
                "pay_time_before",
                PARTIAL,
                CURSOR,
                LIMIT);
        table.addGet(
                "/v1/incidents/{id}/pay-runs",
                OPERATOR_READ,
                new IncidentPayRunEndpoint(client, incidents)::listPayRuns,
                CURSOR,
                LIMIT);
        table.addClusterRoutes(new ClusterEndpoints(environment, client));
        table.addGet("/v1/health", OPERATOR_READ, new HealthEndpoint(environment, health)::getHealth);
        table.addUpgradeRoutes(new UpgradeEndpoints(environment, health));
        table.addGet("/", PUBLIC, files::redirectToConsole);
        table.addReceiptRoutes(new ReceiptEndpoints(client));
        table.addGet(
                "/v1/shards/{shard}/backup",
                Access.BACKUP,
                new BackupEndpoint(environment, client, router)::streamBackup,
                STALENESS);
        table.addGet(
                "/v1/revoked-tokens",
                Access.BACKUP,
                exchange -> exchange.replyObject(
                        json -> JsonValues.writeStrings(json, "token_sha256", authenticator.listRevocations())));
        files.getPaths().forEach(path -> table.addGet(path, PUBLIC, files::serve));
        return List.copyOf(table.routes);
    }

    private void addClientRoutes(ClientEndpoints endpoints) {
        addGet("/v1/payouts/{idempotency_key}", CLIENT_READ, endpoints::getPayout, STALENESS, "account_id");
        addGet("/v1/accounts/{account_id}", CLIENT_READ, endpoints::getAccount, STALENESS);
        addPost("/v1/payouts", CLIENT_WRITE, endpoints::createPayout, "allow_repeated_wages");
        addPost("/v1/payout-batches", CLIENT_WRITE, endpoints::createPayoutBatch);
        addPost("/v1/payout-lookups", CLIENT_READ, endpoints::lookUpPayouts, STALENESS);
        addPost("/v1/account-key-lookups", CLIENT_READ, endpoints::lookUpAccountKeys, STALENESS, LIMIT);
        addGet(
                "/v1/accounts/{account_id}/payouts",
                CLIENT_READ,
                endpoints::listAccountPayouts,
                STALENESS,
                CURSOR,
                LIMIT);
    }

    private void addShardRoutes(ShardEndpoints endpoints) {
        addGet("/v1/shards", OPERATOR_READ, endpoints::listShards, CURSOR, LIMIT);
        addGet("/v1/shards/{shard}", OPERATOR_READ, endpoints::getShard);
        addPost("/v1/shards/{shard}/failover", OPERATOR_WRITE, endpoints::failOver);
        addPost("/v1/shards/{shard}/pin", OPERATOR_WRITE, exchange -> endpoints.setPrimaryPinned(exchange, true));
        addPost("/v1/shards/{shard}/unpin", OPERATOR_WRITE, exchange -> endpoints.setPrimaryPinned(exchange, false));
        addPost("/v1/shards/{shard}/switchover", OPERATOR_WRITE, endpoints::switchOver);
        addPost("/v1/shards/{shard}/configuration/confirm", OPERATOR_WRITE, endpoints::confirmConfiguration);
        addPost(
                "/v1/shards/{shard}/outbox/pause",
                OPERATOR_WRITE,
                exchange -> endpoints.setOutboxPaused(exchange, true));
        addPost(
                "/v1/shards/{shard}/outbox/resume",
                OPERATOR_WRITE,
                exchange -> endpoints.setOutboxPaused(exchange, false));
    }

    private void addLedgerRoutes(LedgerEndpoints endpoints) {
        addGet("/v1/gap-ledgers", OPERATOR_READ, endpoints::listLedgers, SHARD, PARTIAL, STALENESS, CURSOR, LIMIT);
        addGet("/v1/gap-ledgers/{id}", OPERATOR_READ, endpoints::getLedger, STALENESS);
        addPost("/v1/gap-ledgers/{id}/sign-off", OPERATOR_WRITE, endpoints::signOff);
        addPost("/v1/gap-ledgers/{id}/settle-contradictions", OPERATOR_WRITE, endpoints::settleContradictions);
        addPost("/v1/gap-ledgers/{id}/confirm-fence", OPERATOR_WRITE, endpoints::confirmFence);
        addPost("/v1/gap-ledgers/{id}/waive-bank", OPERATOR_WRITE, endpoints::waiveBank);
        addPost("/v1/gap-ledgers/{id}/dismiss-salvage", OPERATOR_WRITE, endpoints::dismissSalvage);
    }

    private void addSalvageRoutes(SalvageEndpoints endpoints) {
        addGet("/v1/gap-ledgers/{id}/salvaged-payouts", OPERATOR_READ, endpoints::listPayouts, CURSOR, LIMIT);
        addGet("/v1/gap-ledgers/{id}/salvage-export", Access.OPERATOR_EXPORT, endpoints::exportLedger, FORMAT);
        addGet("/v1/incidents/{id}/salvage-export", Access.OPERATOR_EXPORT, endpoints::exportIncident, FORMAT);
    }

    private void addListRoutes(ListEndpoints endpoints) {
        addGet(
                "/v1/pay-runs/{pay_run_id}/payouts",
                CLIENT_READ,
                endpoints::listPayRunPayouts,
                "state",
                "owed",
                "conflict",
                PARTIAL,
                CURSOR,
                LIMIT);
        addGet(
                "/v1/payouts",
                Access.SCOPED_OPERATOR_READ,
                endpoints::listPayouts,
                "rejected",
                "overdue",
                "pay_run_id",
                "owed",
                "conflict",
                "state",
                SHARD,
                "after_position",
                "through_position",
                SINCE,
                BEFORE,
                PARTIAL,
                STALENESS,
                CURSOR,
                LIMIT);
        addGet(
                "/v1/gap-ledgers/{id}/entries",
                OPERATOR_READ,
                endpoints::listLedgerEntries,
                "owed",
                "conflict",
                "status",
                "state",
                STALENESS,
                CURSOR,
                LIMIT);
        addGet(
                "/v1/operator-actions",
                OPERATOR_READ,
                endpoints::listOperatorActions,
                SHARD,
                "newest_per_shard",
                PARTIAL,
                STALENESS,
                CURSOR,
                LIMIT);
    }

    private void addExportRoutes(ExportEndpoints endpoints) {
        addGet(
                "/v1/payout-export",
                Access.SCOPED_OPERATOR_READ,
                endpoints::exportPayouts,
                "overdue",
                "pay_run_id",
                "owed",
                "conflict",
                "state",
                SHARD,
                SINCE,
                BEFORE,
                FORMAT);
        addGet(
                "/v1/gap-ledgers/{id}/export",
                OPERATOR_READ,
                endpoints::exportLedger,
                "status",
                "state",
                SINCE,
                BEFORE,
                FORMAT);
        addGet(
                "/v1/incidents/{id}/export",
                OPERATOR_READ,
                endpoints::exportIncident,
                "status",
                "state",
                "key_or_account",
                SINCE,
                BEFORE,
                FORMAT);
    }

    private void addResolutionRoutes(ResolutionEndpoints endpoints) {
        addPost("/v1/payouts/{idempotency_key}/resolve", Access.SCOPED_OPERATOR_WRITE, endpoints::resolvePayout);
        addPost("/v1/payout-resolutions", Access.SCOPED_OPERATOR_WRITE, endpoints::resolvePayouts);
        addPost(
                "/v1/payouts/{idempotency_key}/settle-conflict",
                Access.SCOPED_OPERATOR_WRITE,
                endpoints::settleConflict);
    }

    private void addCancellationRoutes(CancellationEndpoints endpoints) {
        addPost("/v1/payouts/{idempotency_key}/cancel", CLIENT_WRITE, endpoints::cancelPayout);
        addPost("/v1/payout-cancellations", CLIENT_WRITE, endpoints::cancelPayouts);
        addPost("/v1/payout-write-offs", Access.SCOPED_OPERATOR_WRITE, endpoints::writeOffPayouts);
    }

    private void addReissueRoutes(ReissueEndpoints endpoints) {
        addPost("/v1/payouts/{idempotency_key}/reissue", CLIENT_WRITE, endpoints::reissuePayout);
        addPost("/v1/payout-reissues", CLIENT_WRITE, endpoints::reissuePayouts);
    }

    private void addPayRunRoutes(PayRunEndpoints endpoints) {
        addGet("/v1/pay-runs/{pay_run_id}", CLIENT_READ, endpoints::getPayRun, PARTIAL);
        addPost("/v1/pay-runs/{pay_run_id}/cancel", CLIENT_WRITE, endpoints::cancelPayRun, "allow_unknown");
        addPost("/v1/pay-runs/{pay_run_id}/close", CLIENT_WRITE, endpoints::closePayRun);
    }

    private void addHoldRoutes(HoldEndpoints endpoints) {
        addGet("/v1/held-pay-runs", CLIENT_READ, endpoints::listRuns, "awaiting_approval", PARTIAL, CURSOR, LIMIT);
        addGet("/v1/pay-runs/{pay_run_id}/held-rows", CLIENT_READ, endpoints::listRows, CURSOR, LIMIT);
        addPost("/v1/pay-runs/{pay_run_id}/approve", Access.APPROVE, endpoints::approveRun);
    }

    private void addPayFileRoutes(PayFileEndpoints endpoints) {
        addPost("/v1/pay-files", CLIENT_WRITE, endpoints::createFile);
        addPost("/v1/pay-files/{pay_file_id}/rows", CLIENT_WRITE, endpoints::addRows);
        addPost("/v1/pay-files/{pay_file_id}/seal", CLIENT_WRITE, endpoints::sealFile);
        addGet("/v1/pay-files/{pay_file_id}/findings", CLIENT_READ, endpoints::listFindings, CURSOR, LIMIT);
    }

    private void addEmployerRoutes(EmployerEndpoints endpoints) {
        addGet("/v1/employers", OPERATOR_READ, endpoints::listEmployers, PARTIAL, CURSOR, LIMIT);
        addGet("/v1/employers/{employer}", Access.AUTHENTICATED, endpoints::getEmployer);
        addPost("/v1/employers/{employer}", OPERATOR_WRITE, endpoints::putEmployer);
    }

    private void addManifestRoutes(ManifestEndpoints endpoints) {
        addGet("/v1/pay-runs/{pay_run_id}/manifest", CLIENT_READ, endpoints::getManifest);
        addGet("/v1/pay-runs/{pay_run_id}/derived-key-count", CLIENT_READ, endpoints::countDerivedKeys);
        addPost("/v1/pay-runs/{pay_run_id}/manifest/key-lookups", CLIENT_READ, endpoints::lookUpKeys);
        addPost("/v1/pay-runs/{pay_run_id}/manifest/key-sets", CLIENT_WRITE, endpoints::addKeySet);
        addPost("/v1/pay-runs/{pay_run_id}/manifest/keys", CLIENT_WRITE, endpoints::addKeys);
    }

    private void addReceiptRoutes(ReceiptEndpoints endpoints) {
        addGet(
                "/v1/unexplained-receipts",
                OPERATOR_READ,
                endpoints::listReceipts,
                SHARD,
                "include_accepted",
                PARTIAL,
                CURSOR,
                LIMIT);
        addGet("/v1/shards/{shard}/receipts", OPERATOR_READ, endpoints::getStatus);
        addPost("/v1/shards/{shard}/receipts/accept", OPERATOR_WRITE, endpoints::acceptReceipts);
        addPost("/v1/shards/{shard}/receipts/declare-other-systems", OPERATOR_WRITE, endpoints::declareOtherSystems);
    }

    private void addClusterRoutes(ClusterEndpoints endpoints) {
        addGet("/v1/sites", OPERATOR_READ, endpoints::listSites);
        addPost("/v1/sites/{site}/declare-lost", OPERATOR_WRITE, exchange -> endpoints.declareSite(exchange, true));
        addPost(
                "/v1/sites/{site}/declare-restored",
                OPERATOR_WRITE,
                exchange -> endpoints.declareSite(exchange, false));
        addGet("/v1/router-statistics", OPERATOR_READ, endpoints::getRouterStatistics);
        addGet("/v1/credential", Access.AUTHENTICATED, endpoints::getCredential);
    }

    private void addUpgradeRoutes(UpgradeEndpoints endpoints) {
        addGet("/v1/upgrade", OPERATOR_READ, endpoints::getStatus);
        addPost("/v1/upgrade/finalize", OPERATOR_WRITE, endpoints::finalizeUpgrade);
    }

    private void addGet(String path, Access access, Continuation<Exchange> handler, String... queryParameters) {
        routes.add(new Route(HttpMethod.GET, path, access, handler, queryParameters));
    }

    private void addPost(String path, Access access, Continuation<Exchange> handler, String... queryParameters) {
        routes.add(new Route(HttpMethod.POST, path, access, handler, queryParameters));
    }
}
