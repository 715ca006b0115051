package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Secrets;
import io.twinlog.client.Twinlog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches the key of the tickets from the cluster, and again after a failure or a restore. For one thread. */
final class TicketKey {
    private final Broker broker;
    private final String tables;
    private @Nullable Twinlog source;
    private CompletableFuture<Tickets> tickets = new CompletableFuture<>();

    TicketKey(Broker broker, String tables) {
        this.broker = broker;
        this.tables = tables;
    }

    /** Names the tables that the key came from. A restore or a forced switch of sites gives another name. */
    CompletableFuture<String> origin() {
        Twinlog db = broker.db();
        return tickets()
                .thenApply(_ -> Long.toHexString(db.clusterId()) + (db.forcedEpoch() == 0 ? "" : "@" + db.forcedEpoch())
                        + ":" + tables);
    }

    CompletableFuture<Tickets> tickets() {
        Twinlog db = broker.db();
        if (!db.equals(source) || tickets.isCompletedExceptionally()) {
            source = db;
            tickets = broker.readyToResume()
                    .thenCompose(_ -> Secrets.of(db, tables, broker.name()))
                    .thenApply(key -> new Tickets(key, db.clusterId(), broker.name()));
        }
        return tickets;
    }
}
