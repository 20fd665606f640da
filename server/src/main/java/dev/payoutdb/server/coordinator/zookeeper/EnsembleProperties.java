package dev.payoutdb.server.coordinator.zookeeper;

import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** ZooKeeper's configuration. journal/coordinator.md has the measurements behind the timeouts. */
final class EnsembleProperties {
    static final int SESSION_TIMEOUT_MS = 10_000;
    static final int ELECTION_SOCKET_TIMEOUT_MS = 2_000;

    /** The leader pings twice in a tick, which is most of an idle member's work. */
    private static final int TICK_MS = 240;
    /** The silence after which a follower abandons its leader. The election and the sync take about as long again. */
    private static final int SYNC_LIMIT_TICKS = 3;

    private static final int INIT_LIMIT_TICKS = 13;

    private EnsembleProperties() {}

    static long toServerId(int memberIndex) {
        return memberIndex + 1L;
    }

    /** ZooKeeper turns each key that it does not know into a system property with the prefix {@code zookeeper.}. */
    static Properties createServerProperties(EnsembleConfig config) {
        Map<String, Object> values = new TreeMap<>(createTlsProperties(config, "ssl."));
        values.putAll(createTlsProperties(config, "ssl.quorum."));
        values.put("sslQuorum", true);
        values.put("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
        values.put("secureClientPort", config.clientPort());
        values.put("secureClientPortAddress", "127.0.0.1");
        values.put("admin.enableServer", false);
        values.put("jmx.log4j.disable", true);

        values.put("dataDir", config.dataDirectory().toAbsolutePath());
        // An empty member takes no part in elections until it has synced, unless it was formatted.
        values.put("db.autocreate", false);
        values.put("preAllocSize", 1024);
        values.put("standaloneEnabled", false);
        values.put("reconfigEnabled", false);

        values.put("tickTime", TICK_MS);
        values.put("syncLimit", SYNC_LIMIT_TICKS);
        values.put("initLimit", INIT_LIMIT_TICKS);
        values.put("cnxTimeout", ELECTION_SOCKET_TIMEOUT_MS);
        // The default backs off to 60 s, which would delay the end of a long partition by as much.
        values.put("fastleader.maxNotificationInterval", 800);
        values.put("leaderConnectDelayDuringRetryMs", 50);
        values.put("tcpKeepAlive", true);
        // Closing a TLS socket to a silent peer blocks.
        values.put("learner.closeSocketAsync", true);
        values.put("leader.closeSocketAsync", true);
        // A local session starts without a quorum write.
        values.put("localSessionsEnabled", true);
        values.put("maxSessionTimeout", SESSION_TIMEOUT_MS);
        values.put("commitProcessor.numWorkerThreads", 2);

        for (int i = 0; i < config.members().size(); i++) {
            EnsembleConfig.Member member = config.members().get(i);
            String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
            values.put("server." + toServerId(i), host + ":" + member.quorumPort() + ":" + member.electionPort());
        }
        Properties properties = new Properties();
        values.forEach((key, value) -> properties.setProperty(key, value.toString()));
        return properties;
    }

    /** The authority signs only coordinators, so a valid certificate is the authorization and host names add nothing. */
    static Map<String, String> createTlsProperties(EnsembleConfig config, String prefix) {
        return Map.of(
                prefix + "keyStore.location",
                        config.keyStoreFile().toAbsolutePath().toString(),
                prefix + "keyStore.type", "PEM",
                prefix + "trustStore.location",
                        config.trustStoreFile().toAbsolutePath().toString(),
                prefix + "trustStore.type", "PEM",
                prefix + "protocol", "TLSv1.3",
                prefix + "enabledProtocols", "TLSv1.3",
                prefix + "clientAuth", "need",
                prefix + "hostnameVerification", "false");
    }
}
