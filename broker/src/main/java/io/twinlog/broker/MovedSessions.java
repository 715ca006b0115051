package io.twinlog.broker;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a broker which of its listed sessions have devices that have gone on to another store. */
final class MovedSessions {
    private record Listener(List<String> store, Consumer<String> onMoved) {}

    private final Broker broker;
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private @Nullable Twinlog watched;

    MovedSessions(Broker broker) {
        this.broker = broker;
    }

    /** Returns what ends the news. */
    Runnable follow(Collection<String> sharing, Consumer<String> onMoved) {
        Listener listener = new Listener(Sessions.storeOf(broker.name(), sharing), onMoved);
        listeners.add(listener);
        watch();
        return () -> listeners.remove(listener);
    }

    /** Again after a restore. */
    synchronized void watch() {
        SessionRows rows = new SessionRows(broker.db(), broker.tables());
        if (!listeners.isEmpty() && !rows.db().equals(watched)) {
            watched = rows.db();
            Consumer<Row> onRow = row -> tellIfMoved(row.getString("client"), rows.holdersIn(row));
            var unused = new TableWatch(
                            rows.db(),
                            rows.table(),
                            List.of(),
                            change -> Optional.ofNullable(change.newRow()).ifPresent(onRow),
                            () -> {})
                    .start();
        }
    }

    void tellIfMoved(String clientId, Holders row) {
        for (Listener listener : listeners) {
            if (row.last() != null && row.has(broker.name()) && !row.isHome(listener.store)) {
                listener.onMoved.accept(clientId);
            }
        }
    }
}
