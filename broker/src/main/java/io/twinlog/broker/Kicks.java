package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.protocol.program.Condition.Relation.LE;

import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Closes a broker's connections that were kicked or {@linkplain Bans banned}. Safe on any thread.
 *
 * <p>A kick is a disk row with a client ID and a version, and ends the connections that were admitted with that ID by then. That
 * stays true for ever, so it does not matter how often or in what order a broker hears of it.
 */
final class Kicks {
    /** No broker may remove one sooner: another that is away may still have an older connection with the ID. */
    private static final Duration KEPT = Duration.ofDays(30);

    final Bans bans;

    private final Twinlog db;
    private final String table;
    private final Map<String, Version> kicked = new ConcurrentHashMap<>();
    private final HashedSlots<Connection> connections = new HashedSlots<>();
    /** The client IDs of the kicks that await a search. One search serves all that have gathered. */
    private final Queue<String> unsought = new ConcurrentLinkedQueue<>();

    private final Executor searches;

    Kicks(Twinlog db, String tables) {
        this.db = db;
        this.bans = new Bans(db, tables, this::seek);
        this.searches = db.threads().newListenerQueue();
        this.table = definition(tables).name();
    }

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_kicks")
                .key("client", STRING)
                .column("admittedBy", BYTES)
                .build();
    }

    static Steps recording(String tables, String clientId, Version admittedBy) {
        String table = definition(tables).name();
        Value version = Value.of(admittedBy.toBytes());
        Steps steps = new Steps();
        RowStep earlier = steps.get(table, with("client", clientId)).quiet();
        steps.when(
                compare(earlier.column("admittedBy"), LE, value(version)),
                () -> steps.put(table, with("client", clientId).and("admittedBy", version))
                        .ttl(KEPT)
                        .quiet());
        return steps;
    }

    TableWatch watch() {
        return new TableWatch(db, table, List.of(), this::onChange, () -> Rows.readUntilDone(db, this::list, 0));
    }

    private void onChange(WatchEvent.Change change) {
        if (change.newRow() != null) {
            note(change.row());
        } else {
            kicked.remove(change.row().getString("client"), versionIn(change.row()));
        }
    }

    /** Acts on every kick that is recorded. */
    CompletableFuture<?> list() {
        return Rows.list(db, Scan.of(table), this::note);
    }

    private void note(Row kick) {
        String clientId = kick.getString("client");
        kicked.merge(clientId, versionIn(kick), BinaryOperator.maxBy(Version::compareTo));
        seek(clientId);
    }

    private void seek(String clientId) {
        unsought.add(clientId);
        searches.execute(this::search);
    }

    private void search() {
        int[] hashes = Stream.generate(unsought::poll)
                .takeWhile(Objects::nonNull)
                .mapToInt(String::hashCode)
                .sorted()
                .toArray();
        if (hashes.length > 0) {
            connections.withAnyOf(hashes).forEach(this::check);
        }
    }

    /** A row that somebody else has written may have none. */
    private static Version versionIn(Row kick) {
        boolean isWhole = !kick.isNull("admittedBy") && kick.getBytes("admittedBy").length == Version.BYTES;
        return isWhole ? Version.fromBytes(kick.getBytes("admittedBy")) : Version.ZERO;
    }

    /** {@link #check} it next, since its kick may have come first. */
    void follow(Connection admitted) {
        admitted.slotAmongKickable =
                connections.add(admitted, admitted.clientId().hashCode());
    }

    void check(Connection admitted) {
        Version admittedBy = kicked.get(admitted.clientId());
        if (bans.cover(admitted.clientId(), admitted.login())) {
            admitted.noteEnd(Cause.BANNED);
            admitted.close(ConnectionListener.Why.KICKED);
        } else if (admittedBy != null && admitted.admittedAt().compareTo(admittedBy) <= 0) {
            admitted.close(ConnectionListener.Why.KICKED);
        }
    }

    void forget(Connection released) {
        connections.remove(released.slotAmongKickable);
    }
}
