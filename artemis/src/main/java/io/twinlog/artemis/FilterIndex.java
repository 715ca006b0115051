package io.twinlog.artemis;

import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.jspecify.annotations.Nullable;

/**
 * Finds a session's filters by the name of their queue, from which they cannot be worked out. In a session with many, it stands in for
 * Artemis's own map of them, and so sees each change.
 */
final class FilterIndex extends AbstractMap<String, SubscriptionItem>
        implements ConcurrentMap<String, SubscriptionItem> {
    /** Up to this many are searched one by one. */
    private static final int FEW = 16;

    private static final Field ITEMS = PrivateFields.toReplace(MQTTSessionState.class, "subscriptionItems");

    private final Map<String, SubscriptionItem> items;
    private final Function<String, SimpleString> queueOf;

    // Guarded by this object.
    private final Map<SimpleString, List<String>> byQueue = new HashMap<>();
    private int indexed;

    private FilterIndex(Map<String, SubscriptionItem> items, Function<String, SimpleString> queueOf) {
        this.items = items;
        this.queueOf = queueOf;
    }

    /** It takes no lock of the session's. */
    static List<String> filtersOn(
            SimpleString queue, MQTTSessionState session, Function<String, SimpleString> queueOf) {
        Map<String, SubscriptionItem> items = itemsOf(session);
        if (!(items instanceof FilterIndex) && items.size() > FEW) {
            synchronized (ITEMS) {
                if (!(itemsOf(session) instanceof FilterIndex)) {
                    PrivateFields.replace(ITEMS, session, new FilterIndex(items, queueOf));
                }
                items = itemsOf(session);
            }
        }
        return items instanceof FilterIndex index
                ? index.filtersOn(queue)
                : items.keySet().stream()
                        .filter(filter -> queueOf.apply(filter).equals(queue))
                        .toList();
    }

    @SuppressWarnings("unchecked") // It is the field's type.
    private static Map<String, SubscriptionItem> itemsOf(MQTTSessionState session) {
        try {
            return (Map<String, SubscriptionItem>) ITEMS.get(session);
        } catch (IllegalAccessException e) {
            throw PrivateFields.unfit(e);
        }
    }

    /** The sizes differ at first, and after a change by a thread that had yet to see this in the map's place. */
    private synchronized List<String> filtersOn(SimpleString queue) {
        if (indexed != items.size()) {
            byQueue.clear();
            indexed = 0;
            items.keySet().forEach(this::index);
        }
        return List.copyOf(byQueue.getOrDefault(queue, List.of()));
    }

    private void index(String filter) {
        byQueue.computeIfAbsent(queueOf.apply(filter), first -> new ArrayList<>(1))
                .add(filter);
        indexed++;
    }

    @Override
    public synchronized @Nullable SubscriptionItem put(String filter, SubscriptionItem item) {
        SubscriptionItem old = items.put(filter, item);
        if (old == null) {
            index(filter);
        }
        return old;
    }

    @Override
    public synchronized @Nullable SubscriptionItem remove(Object filter) {
        SubscriptionItem old = items.remove(filter);
        if (old != null) {
            byQueue.computeIfPresent(queueOf.apply((String) filter), (same, filters) -> {
                indexed -= filters.remove(filter) ? 1 : 0;
                return filters.isEmpty() ? null : filters;
            });
        }
        return old;
    }

    @Override
    public synchronized void clear() {
        items.clear();
        byQueue.clear();
        indexed = 0;
    }

    @Override
    public synchronized @Nullable SubscriptionItem putIfAbsent(String filter, SubscriptionItem item) {
        return items.containsKey(filter) ? items.get(filter) : put(filter, item);
    }

    @Override
    public synchronized boolean remove(Object filter, Object item) {
        return item.equals(items.get(filter)) && remove(filter) != null;
    }

    @Override
    public boolean replace(String filter, SubscriptionItem old, SubscriptionItem item) {
        return items.replace(filter, old, item);
    }

    @Override
    public @Nullable SubscriptionItem replace(String filter, SubscriptionItem item) {
        return items.replace(filter, item);
    }

    @Override
    public @Nullable SubscriptionItem get(Object filter) {
        return items.get(filter);
    }

    @Override
    public boolean containsKey(Object filter) {
        return items.containsKey(filter);
    }

    @Override
    public Collection<SubscriptionItem> values() {
        return Collections.unmodifiableCollection(items.values());
    }

    @Override
    public Set<Entry<String, SubscriptionItem>> entrySet() {
        return Collections.unmodifiableSet(items.entrySet());
    }
}
