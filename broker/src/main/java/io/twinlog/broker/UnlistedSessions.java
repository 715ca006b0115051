package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Follows which brokers may have stored sessions that {@link Sessions} does not list. They count as holders of every client ID, so
 * that a clean start leaves them a mark.
 */
final class UnlistedSessions {
    /** The key of the row that names those brokers. No client has this ID. */
    static final String ANY_CLIENT = "";

    private final String table;
    private final AtomicLong reads = new AtomicLong();
    private long newestRead;
    private volatile Holders brokers = Holders.NONE;

    UnlistedSessions(String tables) {
        this.table = Sessions.definition(tables).name();
    }

    /**
     * Leaves the admitting broker out, which so lists a session that it begins. Call it before the ID's row is read, since a broker
     * leaves this set after it has listed its sessions.
     */
    Holders holdersBesides(String admittingBroker) {
        Holders known = brokers;
        return known.current().isEmpty() ? known : known.without(admittingBroker);
    }

    TableWatch watch(Twinlog db) {
        Runnable readAgain = () -> Rows.readUntilDone(db, () -> read(db), 0);
        return new TableWatch(db, table, List.of(Value.of(ANY_CLIENT)), change -> readAgain.run(), readAgain);
    }

    CompletableFuture<?> read(Twinlog db) {
        long number = reads.incrementAndGet();
        return db.reads()
                .getAsync(table, with("client", ANY_CLIENT))
                .thenAccept(row -> note(
                        number,
                        row.map(found -> Sessions.holdersIn(found, db.clusterId()))
                                .orElse(Holders.NONE)));
    }

    private synchronized void note(long read, Holders found) {
        if (read > newestRead) {
            newestRead = read;
            brokers = found;
        }
    }
}
