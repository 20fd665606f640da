package dev.payoutdb.core.topology;

/** The numeric settings, as (default, minimum, maximum). The topology file overrides one by its name in lower case. */
public enum Setting {
    /** How long two witnesses must hear nothing from the primary before a candidacy. See journal/failure-timeout.md. */
    FAILURE_TIMEOUT_MS(1_150, 1, 3_600_000),
    /** The time between a primary's heartbeats. Followers begin to query the witnesses when one is 350 ms late. */
    HEARTBEAT_INTERVAL_MS(100, 1, 500),
    /** The extra silence that each further rank of follower waits for. */
    CANDIDATE_BACKOFF_MS(1_000, 0, 3_600_000),
    /** The rate by which a follower estimates how long its gap would take to recover. See journal/repeated-failovers.md. */
    RECOVERY_POSITIONS_PER_SECOND(200_000, 1, 100_000_000),
    /** A commit that takes longer is slow at any site. It must exceed each region's round trip to its second-nearest witness. */
    SLOW_COMMIT_MS(200, 1, 3_600_000),
    /** How long a primary must be slow before a follower takes its role. A failure timeout above its default multiplies it. */
    SLOW_PRIMARY_TIMEOUT_MS(4_200, 1, Integer.MAX_VALUE),
    /** How long a primary stays outside its shard's preferred site before it switches over. It doubles with each failed return. */
    RETURN_DELAY_MS(15_000, 0, 365L * 86_400_000),
    /** The time between two group commits of a busy primary. See journal/commit-rate.md. */
    GROUP_COMMIT_INTERVAL_MS(8, 0, 100),
    /**
     * 1 commits whole records at two witnesses, so that a site's loss leaves nothing unresolved. With 0, witnesses outside
     * the primary's site get only the evidence, which saves their disk and bandwidth. See journal/witness-contents.md.
     */
    REMOTE_BODIES_ENABLED(1, 0, 1),
    /** Without remote bodies, how long a primary waits for the witness in its site before it sends bodies to all three. */
    BODY_TIMEOUT_MS(30, 1, 60_000),
    /** The least time between two sends of a busy router loop's reads, or of its writes to one shard. */
    ROUTER_BATCH_INTERVAL_MS(1, 0, 100),
    /** The least time between two fetches of a follower that has caught up. */
    FETCH_INTERVAL_MS(25, 0, 1_000),
    /** The least that a lagging follower gets beyond twice the log's growth while payouts arrive. 0 removes the limit. */
    CATCH_UP_RECORDS_PER_SECOND(3_000, 0, 100_000_000),
    /** How long a follower that is far behind waits after the primary role has moved into its site. */
    CATCH_UP_DELAY_MS(10_000, 0, 3_600_000),
    /** The size at which a message of log chunks, snapshot rows or receipts is closed. A reply has several. */
    PAGE_BYTES(1 << 20, 1, 2 << 20),
    /** Uncommitted records at which a primary refuses writes. */
    MAX_UNCOMMITTED_RECORDS(50_000, 1, Integer.MAX_VALUE),
    /** Positions that witnesses keep below the position that each region has fsynced, unless they are full. */
    WITNESS_RETENTION_POSITIONS(10_000, 0, Integer.MAX_VALUE),
    /** Positions that nodes keep below the witnesses' trim position, for followers that lag. */
    NODE_RETENTION_POSITIONS(500_000, 0, Integer.MAX_VALUE),
    /** Positions that nodes keep in addition while a region lags. A follower that is further behind loads a snapshot. */
    NODE_MAX_LAG_POSITIONS(1_500_000, 0, Integer.MAX_VALUE),
    /** The log position from which a snapshot is copied as files. A smaller state is sent as the rows that differ. */
    FILE_COPY_MIN_POSITIONS(1_000_000, 0, 1L << 60),
    /** The log position from which a node prefetches the uncached rows of a read on another thread. */
    PREFETCH_MIN_POSITIONS(10_000_000, 0, 1L << 60),
    /** The number of index entries at which a witness refuses appends. Many small chunks share one. */
    WITNESS_CAPACITY_CHUNKS(12 << 20, 1, Integer.MAX_VALUE),
    /** The journal size at which a witness refuses appends, unless its disk is nearly full earlier. */
    WITNESS_CAPACITY_BYTES(256L << 30, 1, 1L << 50),
    /** The size at which a journal begins its next file. */
    LOG_SEGMENT_BYTES(32 << 20, 1, Integer.MAX_VALUE),
    /** How long changed rows stay in memory before they are written to the key-value store. */
    STATE_WRITE_INTERVAL_MS(2_000, 0, 3_600_000),
    /** The estimated heap at which changed rows are written early. A gap may take five times as much. */
    STATE_GENERATION_BYTES(48 << 20, 1, Integer.MAX_VALUE),
    /** Applied positions between two flushes of the key-value store. It bounds the log replay at a restart. */
    STATE_FLUSH_POSITIONS(200_000, 1, Integer.MAX_VALUE),
    /** 1 keeps a node's accounts, claims and payouts in row files. With 0, a state without them uses only RocksDB. See journal/row-files.md. */
    ROW_FILES_ENABLED(1, 0, 1),
    /** The size at which a node's newest claims and payouts are sorted, compressed and indexed. */
    ROW_TAIL_BYTES(32 << 20, 1 << 10, 1 << 30),
    /** The rate at which a process reads its own files to verify their checksums. */
    VERIFICATION_BYTES_PER_SECOND(4 << 20, 1 << 10, 1L << 40),
    /** The longest time between the starts of two verification passes. A small store is verified more often. */
    VERIFICATION_INTERVAL_MS(86_400_000, 100, 30L * 86_400_000),
    /** A gateway abandons a pull that it has not begun to write this long after it sent it. Each batch records it. */
    SEND_DEADLINE_MS(1_000, 1, 3_600_000),
    /** How long a primary holds a pull for which it has no payouts. */
    PULL_HOLD_MS(400, 0, 3_600_000),
    /** How long a router holds and resends a write before it gives up. The maximum is below the API's idle timeout. */
    WRITE_TIMEOUT_MS(10_000, 1, 50_000),
    /** Whether a primary in another site than the router claims the keys of its payouts. See journal/write-relays.md. */
    DELEGATED_CLAIMS_ENABLED(1, 0, 1),
    /** The imaginary payouts with which a standby gets its code compiled. 0 saves that CPU time. See journal/apply-warm-up.md. */
    STANDBY_WARM_UP_PAYOUTS(64_000, 0, 10_000_000),
    /** The requests with which a starting router gets its code compiled. 0 saves that CPU time. See journal/warm-up.md. */
    ROUTER_WARM_UP_REQUESTS(50_000, 0, 1_000_000),
    /** How long a starting router waits for its warm-up before it listens. */
    ROUTER_WARM_UP_WAIT_MS(4_000, 0, 60_000),
    /** The largest new payout in US dollars. Another currency's limit is this times its exchange rate's power of ten. */
    MAX_AMOUNT_USD(100_000_000, 1, 1L << 53),
    /** Equal wages to one destination collide within this time, unless both runs state their period. See journal/pay-files.md. */
    DUPLICATE_WINDOW_MS(96 * 3_600_000L, 0, 35 * 86_400_000L),
    /**
     * 1 refuses a declared file without a control total, which is the only evidence of a file that is cut between two rows. It is off
     * because not every payroll system reports one. Turn it on if yours does. See journal/pay-files.md.
     */
    REQUIRE_CONTROL_TOTAL(0, 0, 1),
    /** The banking days by which the release of a run precedes its pay_date. 0 is for a bank that pays at once. With the adapter nacha, the default is 1. */
    BANK_LEAD_DAYS(0, 0, 10),
    /** How long a router tries to answer a read before it refuses. */
    READ_TIMEOUT_MS(2_000, 1, 50_000),
    /** The share of its loop's time that a primary gives to reads. 0 removes the limit and all load shedding. */
    PRIMARY_READ_SHARE_PERCENT(50, 0, 100),
    /** 1 lets a lagging follower answer for rows that have not changed since its position. 0 is for measurement. */
    CHANGE_STREAM_ENABLED(1, 0, 1),
    /** 1 lets a router reuse an answer for later reads that the same proof satisfies. 0 is for measurement. */
    READ_CACHE_ENABLED(1, 0, 1),
    /** A follower reads the rows of a message with at least this many queries on other threads. 0 turns that off. */
    READ_AHEAD_MIN_QUERIES(32, 0, Integer.MAX_VALUE),
    /** A gateway keeps the receipts of the batches within this many log positions of a shard's newest batch. */
    RECEIPT_RETENTION_POSITIONS(5_000_000, 0, Integer.MAX_VALUE),
    /** The most payouts that one gateway has at the provider without an answer. A provider's failure can leave them uncertain. */
    MAX_IN_FLIGHT_PAYOUTS(48_000, 1, 1_000_000),
    /** How long after a refusal of a written request its keys are first looked up. A resend also waits for the lag bound. */
    REFUSAL_LOOKUP_DELAY_MS(1_000, 0, 3_600_000),
    /**
     * The provider's contractual bound on the delay of a refused request's receipts, or 0 for the lag bound. It lets throttled
     * payouts be sent again sooner. It is off because a provider that breaks it is paid twice, so set it only from a contract.
     * See journal/refused-requests.md.
     */
    REFUSAL_LAG_BOUND_MS(0, 0, 7L * 86_400_000),
    /** After the provider has processed a refused request, no refused payout is sent again until this is raised. */
    REFUSAL_TRUST_VERSION(1, 1, Integer.MAX_VALUE),
    /** The longest time until a provider that states no bound shows a request's receipts. See journal/receipt-lag.md. */
    RECEIPT_LAG_BOUND_MS(300_000, 0, 7L * 86_400_000),
    /**
     * 1 lets the first read of a bank's log count without the lag bound, unless it shows another system. That saves the wait in
     * trials, and is off because it can repeat a hidden payment. See journal/bugs/first-read-misses-earlier-system.md.
     */
    ASSUME_UNUSED_BANK(0, 0, 1),
    /** After an outage of the bank that lasts this long, sending waits for the whole lag bound. See journal/bank-outages.md. */
    MIN_BANK_OUTAGE_MS(5_000, 1_000, 3_600_000),
    /** How often the new part of the provider's receipt log is read. */
    RECEIPT_LOG_INTERVAL_MS(10_000, 100, 3_600_000),
    /** A submitted payout without a result after this time is overdue. The default covers two banking days and a long weekend. */
    SETTLEMENT_TIMEOUT_MS(6L * 86_400_000, 1_000, 366L * 86_400_000),
    /** How long each receipt is looked up again, to find one that the provider has changed or deleted. 0 turns that off. */
    RETURN_PERIOD_MS(14L * 86_400_000, 0, 366L * 86_400_000),
    /**
     * The provider's contractual bound on a request's lifetime plus its receipt's delay, or 0 for none. With a bound,
     * an empty lookup after it returns an uncertain payout to the outbox without an operator. It is off because a
     * provider that breaks the bound is paid twice. Set it only from a contract. See journal/uncertain-payouts.md.
     */
    PROVIDER_REQUEST_BOUND_MS(0, 0, Integer.MAX_VALUE);

    private final long defaultValue;
    private final long minimum;
    private final long maximum;

    Setting(long defaultValue, long minimum, long maximum) {
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    /** Returns whether the setting is on or off, so that true and false may stand for 1 and 0. */
    public boolean isSwitch() {
        return minimum == 0 && maximum == 1;
    }

    public long getDefaultValue() {
        return defaultValue;
    }

    public long getMinimum() {
        return minimum;
    }

    public long getMaximum() {
        return maximum;
    }
}
