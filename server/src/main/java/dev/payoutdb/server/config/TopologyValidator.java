package dev.payoutdb.server.config;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.core.topology.Topology;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a {@link TopologyFile}, whose fields may be null because JSON omitted them. Reports the first error. */
final class TopologyValidator {
    /** Names appear in file names, certificates and the connection preamble. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    static final Pattern SERIAL_NUMBER = Pattern.compile("[0-9A-Fa-f]{1,40}");
    private static final int QUORUM_MEMBER_COUNT = 3;
    private static final int MAX_API_LOOP_COUNT = 64;

    private final TopologyFile file;
    private final Map<Address, String> fieldsByBoundAddress = new HashMap<>();

    private TopologyValidator(TopologyFile file) {
        this.file = file;
    }

    static void validate(TopologyFile file) {
        TopologyValidator validator = new TopologyValidator(file);
        checkName("cluster_id", file.clusterId());
        validator.checkSettings();
        validator.checkProvider();
        validator.checkRevokedCertificates();
        int shardCount =
                requireField("shard_witness_groups", file.shardWitnessGroups()).size();
        checkRange("the length of shard_witness_groups", shardCount, 1, ShardMap.BUCKET_COUNT);
        validator.checkProcesses();
        validator.checkShards();
        validator.checkWitnessGroups();
        validator.checkCoordinators();
        checkField(!file.getProcesses(ProcessKind.GATEWAY).isEmpty(), "processes", "must include a gateway");
        checkField(!file.getProcesses(ProcessKind.ROUTER).isEmpty(), "processes", "must include a router");
        validator.checkRelatedSettings();
    }

    private void checkRevokedCertificates() {
        for (String serialNumber : file.revokedCertificates()) {
            checkField(
                    serialNumber != null && SERIAL_NUMBER.matcher(serialNumber).matches(),
                    "revoked_certificates",
                    "expected serial numbers of 1 to 40 hexadecimal digits, was " + serialNumber);
        }
        file.certificateGenerations()
                .forEach((name, generation) -> checkField(
                        generation != null && generation >= 0,
                        "certificate_generations." + name,
                        "expected an integer of at least 0, was " + generation));
    }

    private void checkSettings() {
        List<String> knownNames = Arrays.stream(Setting.values())
                .map(TopologyValidator::formatName)
                .toList();
        file.settings().forEach((name, value) -> {
            String field = "settings." + name;
            checkField(knownNames.contains(name), field, "unknown setting; the settings are " + knownNames);
            Setting setting = Setting.valueOf(name.toUpperCase(Locale.ROOT));
            checkRange(field, requireField(field, value), setting.getMinimum(), setting.getMaximum());
        });
    }

    private void checkRelatedSettings() {
        Topology topology = file.toTopology();
        checkOrder(topology, Setting.HEARTBEAT_INTERVAL_MS, Setting.FAILURE_TIMEOUT_MS);
        checkOrder(topology, Setting.PULL_HOLD_MS, Setting.SEND_DEADLINE_MS);
        if (topology.getSetting(Setting.PROVIDER_REQUEST_BOUND_MS) != 0) {
            // A bound that was meant in seconds would send payouts again that are still on their way to the bank.
            checkOrder(topology, Setting.SEND_DEADLINE_MS, Setting.PROVIDER_REQUEST_BOUND_MS);
        }
    }

    private static void checkOrder(Topology topology, Setting smaller, Setting greater) {
        checkField(
                topology.getSetting(smaller) < topology.getSetting(greater),
                "settings." + formatName(greater),
                "must exceed %s=%d, was %d"
                        .formatted(formatName(smaller), topology.getSetting(smaller), topology.getSetting(greater)));
    }

    private void checkProvider() {
        List<ProviderConfig> providers =
                requireField("provider", file.provider()).listWithRetired();
        Set<String> ids = new HashSet<>();
        for (int index = 0; index < providers.size(); index++) {
            String field = index == 0 ? "provider" : "provider.retired[" + (index - 1) + "]";
            ProviderConfig provider = requireField(field, providers.get(index));
            checkProvider(field + ".", provider);
            checkField(
                    index == 0 || provider.retired() == null, field + ".retired", "is allowed only in provider itself");
            checkProviderConnection(field + ".", provider);
            checkNotProcessedStatuses(field + ".not_processed_statuses", provider);
            checkKeyPrefixes(field + ".other_system_key_prefixes", provider);
            for (String url : Objects.requireNonNullElse(provider.sameBankUrls(), List.<String>of())) {
                checkField(
                        hasHost(url), field + ".same_bank_urls", "expected URLs with a scheme and a host, was " + url);
            }
            provider.listSameBankIds()
                    .forEach(id -> checkField(ids.add(id), field, id + " is also a URL of an earlier provider"));
        }
    }

    private static void checkProviderConnection(String prefix, ProviderConfig provider) {
        checkFileName(prefix + "token_file", provider.tokenFile());
        checkFileName(prefix + "client_certificate_file", provider.clientCertificateFile());
        checkFileName(prefix + "client_key_file", provider.clientKeyFile());
        checkFileName(prefix + "ca_file", provider.caFile());
        Objects.requireNonNullElse(provider.options(), Map.<String, String>of()).forEach((name, value) -> {
            String field = prefix + "options." + name;
            checkField(
                    provider.adapter() != null && !provider.adapter().equals("http"),
                    field,
                    "is not an option of the adapter http");
            String text = requireField(field, value);
            checkFileName(field, name.endsWith(ProviderConfig.FILE_OPTION_SUFFIX) ? text : null);
        });
        checkFileName(prefix + "proxy_credential_file", provider.proxyCredentialFile());
        checkField(
                (provider.clientCertificateFile() == null) == (provider.clientKeyFile() == null),
                prefix + "client_key_file",
                "must be set together with " + prefix + "client_certificate_file");
        checkField(
                provider.url().startsWith("https:")
                        || (provider.clientCertificateFile() == null && provider.caFile() == null),
                prefix + "url",
                "must use https with %1$sclient_certificate_file or %1$sca_file".formatted(prefix));
        String proxyUrl = provider.proxyUrl();
        checkField(
                proxyUrl == null
                        ? provider.proxyCredentialFile() == null
                        : hasHost(proxyUrl) && proxyUrl.matches("http://[^/@]+:[0-9]{1,5}/?"),
                prefix + "proxy_url",
                "must be http://HOST:PORT. A credential belongs in " + prefix + "proxy_credential_file");
    }

    private static void checkFileName(String field, @Nullable String fileName) {
        if (fileName != null) {
            checkName(field, fileName);
        }
    }

    /** An empty prefix would also cover every key of this cluster. */
    private static void checkKeyPrefixes(String field, ProviderConfig provider) {
        for (String prefix : Objects.requireNonNullElse(provider.otherSystemKeyPrefixes(), List.<String>of())) {
            checkField(!requireField(field, prefix).isEmpty(), field, "must have no empty prefix");
        }
    }

    /** A timeout, a conflict or a server error can follow the processing of a request, also if a proxy reports it. */
    private static void checkNotProcessedStatuses(String field, ProviderConfig provider) {
        for (Integer entry : Objects.requireNonNullElse(provider.notProcessedStatuses(), List.<Integer>of())) {
            int status = requireField(field, entry);
            checkField(
                    status == 503 || (status >= 400 && status < 499 && status != 408 && status != 409),
                    field,
                    "expected 503, or 400 to 498 except 408 and 409, was %d, which may follow a processed request"
                            .formatted(status));
        }
    }

    private static boolean hasHost(@Nullable String url) {
        try {
            return url != null && new URI(url).getHost() != null && new URI(url).isAbsolute();
        } catch (URISyntaxException _) {
            return false;
        }
    }

    private static void checkProvider(String prefix, ProviderConfig provider) {
        URI url;
        try {
            url = new URI(requireField(prefix + "url", provider.url()));
        } catch (URISyntaxException e) {
            throw new ConfigurationException(prefix + "url: " + e.getReason(), e);
        }
        boolean isHttp = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
        boolean isSftp = "sftp".equals(url.getScheme());
        if (NachaLimits.ADAPTER_NAME.equals(provider.adapter())) {
            checkField(isSftp && url.getHost() != null, prefix + "url", "must be an sftp URL with a host");
        } else {
            checkField(isHttp && url.getHost() != null, prefix + "url", "must be an http or https URL with a host");
        }
        checkField(url.getUserInfo() == null, prefix + "url", "must not contain a credential");
        boolean isProtected = isSftp
                || url.getScheme().equals("https")
                || new Address(url.getHost().replaceAll("[\\[\\]]", ""), 1).isLoopback();
        checkField(
                isProtected || Objects.equals(provider.allowPlainHttp(), true),
                prefix + "url",
                "must use https unless its host is loopback. For the simulated provider, set allow_plain_http");
        checkRange(prefix + "max_payouts_per_request", provider.maxPayoutsPerRequest(), 1, 100_000);
        checkRange(prefix + "max_requests_per_second", provider.maxRequestsPerSecond(), 0, 1_000_000);
    }

    private void checkProcesses() {
        Set<String> names = new HashSet<>();
        List<ProcessConfig> processes = requireField("processes", file.processes());
        for (int index = 0; index < processes.size(); index++) {
            String field = "processes[" + index + "]";
            ProcessConfig process = requireField(field, processes.get(index));
            checkName(field + ".name", process.name());
            checkField(names.add(process.name()), field + ".name", "duplicate name " + process.name());
            checkProcess("processes[" + process.name() + "].", process);
        }
    }

    private void checkProcess(String prefix, ProcessConfig process) {
        ProcessKind kind = requireField(prefix + "kind", process.kind());
        checkName(prefix + "site", process.site());
        checkPresence(prefix + "shard", process.shard(), kind, kind == ProcessKind.NODE);
        checkPresence(prefix + "witness_group", process.witnessGroup(), kind, kind == ProcessKind.WITNESS);
        checkPresence(prefix + "listen_address", process.listenAddress(), kind, kind != ProcessKind.ROUTER);
        checkPresence(prefix + "api_address", process.apiAddress(), kind, kind == ProcessKind.ROUTER);
        checkPresence(prefix + "zookeeper", process.zookeeper(), kind, kind == ProcessKind.COORDINATOR);
        if (kind == ProcessKind.ROUTER) {
            checkPresence(prefix + "advertised_address", process.advertisedAddress(), kind, false);
        } else {
            checkPresence(prefix + "api_loop_count", process.apiLoopCount(), kind, false);
        }
        if (process.shard() != null) {
            checkRange(
                    prefix + "shard",
                    process.shard(),
                    0,
                    file.shardWitnessGroups().size() - 1);
        }
        if (process.witnessGroup() != null) {
            checkName(prefix + "witness_group", process.witnessGroup());
        }
        if (process.apiLoopCount() != null) {
            checkRange(prefix + "api_loop_count", process.apiLoopCount(), 1, MAX_API_LOOP_COUNT);
        }
        if (process.certificateHosts() != null) {
            process.certificateHosts().forEach(host -> requireField(prefix + "certificate_hosts[]", host));
        }
        checkField(
                process.findDialAddress().filter(Address::isWildcard).isEmpty(),
                prefix + "advertised_address",
                "must name a host that peers can dial, because a wildcard address does not");
        checkUnique(prefix + "listen_address", process.listenAddress());
        checkUnique(prefix + "api_address", process.apiAddress());
        checkUnique(prefix + "monitoring_address", process.monitoringAddress());
    }

    private void checkShards() {
        int[] nodeCounts = new int[file.shardWitnessGroups().size()];
        file.getProcesses(ProcessKind.NODE).forEach(node -> nodeCounts[requireNonNull(node.shard())]++);
        for (int shard = 0; shard < nodeCounts.length; shard++) {
            checkField(
                    nodeCounts[shard] >= 2,
                    "processes",
                    "shard %d needs at least 2 nodes, has %d".formatted(shard, nodeCounts[shard]));
        }
    }

    private void checkWitnessGroups() {
        Map<String, List<String>> sitesByGroup = new TreeMap<>();
        for (ProcessConfig witness : file.getProcesses(ProcessKind.WITNESS)) {
            sitesByGroup
                    .computeIfAbsent(requireNonNull(witness.witnessGroup()), _ -> new ArrayList<>())
                    .add(witness.site());
        }
        sitesByGroup.forEach((group, sites) -> {
            checkField(
                    sites.size() == QUORUM_MEMBER_COUNT,
                    "processes",
                    "witness_group %s needs exactly 3 witnesses, has %d".formatted(group, sites.size()));
            checkField(
                    new HashSet<>(sites).size() != 2,
                    "processes",
                    "witness_group %s must span 3 sites or lie in 1, but its sites are %s".formatted(group, sites));
        });
        for (int shard = 0; shard < file.shardWitnessGroups().size(); shard++) {
            String field = "shard_witness_groups[" + shard + "]";
            String group = requireField(field, file.shardWitnessGroups().get(shard));
            checkField(sitesByGroup.containsKey(group), field, "no witness has witness_group=" + group);
        }
    }

    private void checkCoordinators() {
        List<ProcessConfig> coordinators = file.getProcesses(ProcessKind.COORDINATOR);
        checkField(
                coordinators.size() == QUORUM_MEMBER_COUNT,
                "processes",
                "must include exactly 3 coordinators, has " + coordinators.size());
        Set<Integer> ids = new HashSet<>();
        for (ProcessConfig coordinator : coordinators) {
            String prefix = "processes[" + coordinator.name() + "].zookeeper.";
            ZooKeeperConfig member = requireNonNull(coordinator.zookeeper());
            checkRange(prefix + "id", member.id(), 1, 255);
            checkField(ids.add(member.id()), prefix + "id", "duplicate ID " + member.id());
            checkUnique(prefix + "quorum_address", requireField(prefix + "quorum_address", member.quorumAddress()));
            checkUnique(
                    prefix + "election_address", requireField(prefix + "election_address", member.electionAddress()));
            checkField(
                    member.electionAddress()
                            .host()
                            .equals(member.quorumAddress().host()),
                    prefix + "election_address",
                    "must have the host of quorum_address=" + member.quorumAddress());
            checkField(
                    requireField(prefix + "client_address", member.clientAddress())
                            .isLoopback(),
                    prefix + "client_address",
                    "must be a loopback address, because only this coordinator connects to it");
        }
    }

    /** Processes on different machines can share a loopback or wildcard address, so those are exempt. */
    private void checkUnique(String field, @Nullable Address address) {
        if (address != null && !address.isWildcard() && !address.isLoopback()) {
            String otherField = fieldsByBoundAddress.putIfAbsent(address, field);
            checkField(otherField == null, field, address + " is also " + otherField);
        }
    }

    private static void checkPresence(String field, @Nullable Object value, ProcessKind kind, boolean required) {
        checkField(
                (value != null) == required,
                field,
                (required ? "is required for kind=" : "is not allowed for kind=") + formatName(kind));
    }

    private static void checkName(String field, @Nullable String name) {
        checkField(
                NAME.matcher(requireField(field, name)).matches(),
                field,
                "must match " + NAME.pattern() + ", was \"" + name + "\"");
    }

    private static void checkRange(String field, long value, long minimum, long maximum) {
        checkField(
                value >= minimum && value <= maximum,
                field,
                "must be " + minimum + " to " + maximum + ", was " + value);
    }

    private static <T> T requireField(String field, @Nullable T value) {
        if (value == null) {
            throw new ConfigurationException(field + ": is required");
        }
        return value;
    }

    private static void checkField(boolean condition, String field, String problem) {
        if (!condition) {
            throw new ConfigurationException(field + ": " + problem);
        }
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
