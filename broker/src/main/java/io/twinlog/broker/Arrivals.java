package io.twinlog.broker;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Tells a broker of each device that connects anywhere, apart from those in a gap of the watch. */
public final class Arrivals {
    private final Broker broker;
    private final BiConsumer<String, String> listener;
    private @Nullable Twinlog watched;
    private CompletableFuture<Boolean> firstTry = new CompletableFuture<>();

    /** @param listener gets the client ID and its broker's name, and must not block */
    public Arrivals(Broker broker, BiConsumer<String, String> listener) {
        this.broker = broker;
        this.listener = listener;
    }

    /** Begins to watch, unless it already watches the present cluster. Completes after the first try. */
    public synchronized CompletableFuture<Boolean> follow() {
        Twinlog db = broker.db();
        if (!db.equals(watched)) {
            firstTry =
                    new TableWatch(db, Devices.tableOf(broker.tables()), List.of(), this::onChange, () -> {}).start();
            watched = db;
        }
        return firstTry;
    }

    private void onChange(WatchEvent.Change change) {
        Row row = change.newRow();
        if (row != null) {
            listener.accept(row.getString("id"), row.getString("broker"));
        }
    }
}
