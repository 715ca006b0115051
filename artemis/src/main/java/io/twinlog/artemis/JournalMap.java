package io.twinlog.artemis;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.activemq.artemis.core.persistence.config.PersistedKeyValuePair;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/** Texts in the journal that has the broker's queues, so that they last as long as those, and reach its backup. */
final class JournalMap {
    private final ActiveMQServer server;
    private final String name;
    private final Map<String, String> values = new ConcurrentHashMap<>();

    JournalMap(ActiveMQServer server, String name) {
        this.server = server;
        this.name = name;
    }

    /** The broker must have read its journal. */
    void load() {
        // A broker without persistence gives null.
        Objects.requireNonNullElse(
                        server.getStorageManager().getPersistedKeyValuePairs(name),
                        Map.<String, PersistedKeyValuePair>of())
                .forEach((key, pair) -> values.put(key, pair.getValue()));
    }

    @Nullable
    String get(String key) {
        return values.get(key);
    }

    Set<String> keys() {
        return Set.copyOf(values.keySet());
    }

    synchronized void put(String key, String value) {
        if (!value.equals(values.get(key))) {
            write(() -> server.getStorageManager().storeKeyValuePair(new PersistedKeyValuePair(name, key, value)));
            values.put(key, value);
        }
    }

    synchronized void remove(String key) {
        if (values.containsKey(key)) {
            write(() -> server.getStorageManager().deleteKeyValuePair(name, key));
            values.remove(key);
        }
    }

    synchronized void putIfAbsent(String key, String value) {
        if (!values.containsKey(key)) {
            put(key, value);
        }
    }

    synchronized void putIf(String key, String value, BooleanSupplier isDue) {
        if (isDue.getAsBoolean()) {
            put(key, value);
        }
    }

    synchronized void removeIf(String key, Predicate<String> isDue) {
        if (isDue.test(key)) {
            remove(key);
        }
    }

    private static void write(BrokerTask change) {
        try {
            change.run();
        } catch (Exception failure) {
            throw new IllegalStateException("the broker's journal cannot be written: " + failure, failure);
        }
    }
}
