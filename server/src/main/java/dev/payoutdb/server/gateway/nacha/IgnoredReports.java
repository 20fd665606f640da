package dev.payoutdb.server.gateway.nacha;

import java.util.List;
import java.util.Optional;

/** The option {@code ignored_reports}. An item is a file's name, or {@code ID=REASON}, which dismisses one delivery or hold. */
record IgnoredReports(List<String> items) {
    static IgnoredReports parseOptions(RailOptions options) {
        return new IgnoredReports(options.getList(RailOptions.Name.IGNORED_REPORTS));
    }

    boolean hasName(String name) {
        return items.contains(name);
    }

    Optional<String> findDismissalReason(String id) {
        return items.stream()
                .map(item -> item.split("\\s*=\\s*", 2))
                .filter(parts -> parts.length == 2 && parts[0].equals(id) && !parts[1].isEmpty())
                .map(parts -> parts[1])
                .findFirst();
    }
}
