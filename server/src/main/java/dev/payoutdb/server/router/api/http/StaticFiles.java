package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The OpenAPI file and the console's assets. They hold no data, so they need no credential. Thread-safe. */
public final class StaticFiles {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "json", "application/json",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");
    private static final List<String> CONSOLE_FILES = List.of(
            "action-page.js",
            "api.js",
            "base.css",
            "chart.js",
            "charts.css",
            "cluster-actions.js",
            "cluster-page.js",
            "components.css",
            "components.js",
            "dialog.js",
            "dom.js",
            "export.js",
            "filter-form.js",
            "format.js",
            "health-notices.js",
            "icon.svg",
            "incident-model.js",
            "incident-page.js",
            "incident-steps.js",
            "list-pages.js",
            "location.js",
            "main.js",
            "overview-page.js",
            "paged-table.js",
            "pay-run-cancellation.js",
            "pay-run-list.js",
            "pay-run-page.js",
            "payday-page.js",
            "payday-progress.js",
            "review-dialog.js",
            "payout-actions.js",
            "payout-dialogs.js",
            "payout-table.js",
            "phone.css",
            "receipt-page.js",
            "salvage-dialog.js",
            "settlement-dialog.js",
            "store.js");

    private final Map<String, StaticFile> filesByPath = new HashMap<>();

    private record StaticFile(String contentType, Buffer content) {}

    public StaticFiles() throws IOException {
        filesByPath.put("/openapi.yaml", loadResource("openapi.yaml"));
        filesByPath.put("/console", loadResource("console/index.html"));
        filesByPath.put("/console/", loadResource("console/index.html"));
        for (String name : CONSOLE_FILES) {
            filesByPath.put("/console/" + name, loadResource("console/" + name));
        }
        filesByPath.put("/console/currencies.json", createCurrencyFile());
    }

    public Set<String> getPaths() {
        return filesByPath.keySet();
    }

    public void serve(Exchange exchange) {
        StaticFile file = requireNonNull(filesByPath.get(exchange.getRequest().path()));
        exchange.getRequest()
                .response()
                .putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .putHeader("X-Content-Type-Options", "nosniff")
                .putHeader("Referrer-Policy", "no-referrer")
                .putHeader("Cache-Control", "no-cache");
        exchange.send(200, file.contentType(), file.content());
    }

    public void redirectToConsole(Exchange exchange) {
        exchange.getRequest().response().putHeader("Location", "/console");
        exchange.send(302, "text/plain; charset=utf-8", Buffer.buffer("The console is at /console.\n"));
    }

    private static StaticFile loadResource(String name) throws IOException {
        return new StaticFile(
                requireNonNull(CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1))),
                Buffer.buffer(Resources.toByteArray(Resources.getResource(StaticFiles.class, "/" + name))));
    }

    /** Lists each currency's ISO 4217 minor unit. A browser's own table differs for several, such as IQD. */
    private static StaticFile createCurrencyFile() {
        JsonObject fractionDigits = new JsonObject();
        for (Currency currency : Currency.getAvailableCurrencies()) {
            fractionDigits.put(currency.getCurrencyCode(), currency.getDefaultFractionDigits());
        }
        return new StaticFile("application/json", fractionDigits.toBuffer());
    }
}
