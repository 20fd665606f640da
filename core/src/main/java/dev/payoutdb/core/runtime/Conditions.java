package dev.payoutdb.core.runtime;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What one process has to tell an operator. Routers collect it every 2 s and on request, and it reaches {@code status}, the
 * console and the alerts. A condition is identified by its code and its subject. See {@code health.proto}.
 */
public final class Conditions {
    /** Further subjects of one code are dropped. A count in one message serves better than a condition for each key. */
    private static final int MAX_SUBJECTS_PER_CODE = 100;

    private static final int MAX_TEXT_LENGTH = 1_000;

    /** Receives the conditions that hold now. */
    @FunctionalInterface
    public interface Sink {
        void add(String code, Severity severity, String subject, String message, String remedy);
    }

    /** Derives conditions from present state, on the event loop. It must be cheap, and must change nothing. */
    @FunctionalInterface
    public interface Source {
        void reportConditions(Sink sink);
    }

    /** Properties are large and nearly always equal, so processes exchange their hash instead. */
    public record HashedProperties(Map<String, String> values, long hash) {
        public static HashedProperties create(Map<String, String> values) {
            Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
            new TreeMap<>(values).forEach((name, value) -> hasher.putUnencodedChars(name + '\0' + value + '\0'));
            return new HashedProperties(Map.copyOf(values), hasher.hash().asLong());
        }
    }

    private final ConditionTable raised;
    private final List<Source> sources = new CopyOnWriteArrayList<>();
    private volatile HashedProperties properties = HashedProperties.create(Map.of());

    public Conditions() {
        this(new ConditionTable());
    }

    private Conditions(ConditionTable raised) {
        this.raised = raised;
    }

    /** Returns the instance for a router's further event loop. It shares what is raised, and its sources are unused. */
    public Conditions createForOtherLoop() {
        return new Conditions(raised);
    }

    /** Adds {@code source} until the result is cancelled. Any thread may do either. */
    @CanIgnoreReturnValue
    public Cancellable addSource(Source source) {
        sources.add(source);
        return () -> sources.remove(source);
    }

    /** Sets a condition that holds until {@link #clear} or the end of the process. Any thread may call it. */
    public void raise(String code, Severity severity, String subject, String message, String remedy) {
        raised.add(code, severity, subject, message, remedy);
    }

    /** Removes a raised condition, if there is one. Any thread may call it. */
    public void clear(String code, String subject) {
        raised.remove(code, subject);
    }

    /** Sets the values that must be equal in all processes. Routers name each process that differs from most others. */
    public void setProperties(Map<String, String> properties) {
        this.properties = HashedProperties.create(properties);
    }

    public Map<String, String> getProperties() {
        return properties.values();
    }

    public HashedProperties getHashedProperties() {
        return properties;
    }

    /** Returns the conditions that hold now, ordered by code and subject. It is called on the event loop. */
    public List<Condition> collect() {
        ConditionTable table = new ConditionTable();
        raised.toList().forEach(table::put);
        sources.forEach(source -> source.reportConditions(table));
        return table.toList();
    }

    private static final class ConditionTable implements Sink {
        private final Map<String, Map<String, Condition>> conditionsByCode = new TreeMap<>();

        @Override
        public void add(String code, Severity severity, String subject, String message, String remedy) {
            put(Condition.newBuilder()
                    .setCode(code)
                    .setSeverity(severity)
                    .setSubject(truncateText(subject))
                    .setMessage(truncateText(message))
                    .setRemedy(truncateText(remedy))
                    .build());
        }

        synchronized void put(Condition condition) {
            Map<String, Condition> bySubject =
                    conditionsByCode.computeIfAbsent(condition.getCode(), _ -> new TreeMap<>());
            if (bySubject.size() < MAX_SUBJECTS_PER_CODE || bySubject.containsKey(condition.getSubject())) {
                bySubject.put(condition.getSubject(), condition);
            }
        }

        synchronized void remove(String code, String subject) {
            Map<String, Condition> bySubject = conditionsByCode.get(code);
            if (bySubject != null) {
                bySubject.remove(truncateText(subject));
            }
        }

        synchronized List<Condition> toList() {
            return conditionsByCode.values().stream()
                    .flatMap(bySubject -> bySubject.values().stream())
                    .toList();
        }

        private static String truncateText(String text) {
            return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
        }
    }
}
