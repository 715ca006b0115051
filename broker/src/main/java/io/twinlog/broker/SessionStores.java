package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.any;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The brokers that store sessions, each with the cluster in which it last listed them all. A restore makes another cluster, so it is
 * known at once which brokers may have sessions that the backup lacks, even if they are down.
 *
 * @param tables what the tables' names start with
 */
public record SessionStores(Twinlog db, String tables) {
    private static final long NO_CLUSTER = 0;
    /** The key of the row of sessions that names the last forced switch which this table knows of. MQTT allows no such client ID. */
    private static final String LAST_SWITCH = "\0";

    /**
     * @param isListed for each broker, whether this history has had a whole list of its sessions
     * @param behind those that have sent one only before it
     */
    record Listing(History history, SortedMap<String, Boolean> isListed, List<String> behind) {}

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_stores")
                .key("broker", STRING)
                .column("listedIn", INT64)
                // Whether it has sent no list, and so has only the sessions that it admitted.
                .column("assumed", BOOL)
                .build();
    }

    private String table() {
        return definition(tables).name();
    }

    /** For each broker, whether this cluster has had a whole list of its sessions. */
    public CompletableFuture<SortedMap<String, Boolean>> listAsync() {
        return read().thenApply(Listing::isListed);
    }

    CompletableFuture<Listing> read() {
        return rows().thenCompose(rows -> {
            History present = History.of(db);
            return (present.forcedEpoch() == 0
                            ? CompletableFuture.completedFuture(rows)
                            : noteSwitch(present, rows).thenCompose(noted -> rows()))
                    .thenApply(current -> listingOf(present, current));
        });
    }

    private CompletableFuture<List<Row>> rows() {
        List<Row> all = new ArrayList<>();
        return Rows.list(db, Scan.of(table()), all::add).thenApply(listed -> all);
    }

    private static Listing listingOf(History present, List<Row> rows) {
        Listing listing = new Listing(present, new TreeMap<>(), new ArrayList<>());
        for (Row row : rows) {
            long listedIn = Rows.has(row, "listedIn") ? row.getLong("listedIn") : NO_CLUSTER;
            listing.isListed.put(row.getString("broker"), listedIn == present.cluster());
            if (listedIn != present.cluster()
                    && listedIn != NO_CLUSTER
                    && !(Rows.has(row, "assumed") && row.getBoolean("assumed"))) {
                listing.behind.add(row.getString("broker"));
            }
        }
        return listing;
    }

    /** A switch keeps the cluster's ID. So the first to know of a forced one makes every list look like one from another cluster. */
    private CompletableFuture<?> noteSwitch(History present, List<Row> brokers) {
        String sessions = Sessions.tableOf(tables);
        String began = new Moment(present.cluster(), new Version(present.forcedEpoch(), 0)).toString();
        Steps steps = new Steps();
        RowStep known = steps.get(sessions, with("client", LAST_SWITCH));
        steps.when(not(equal(known.column("begunAt"), value(began))), () -> {
            steps.put(sessions, with("client", LAST_SWITCH).and("begunAt", began));
            for (Row broker : brokers) {
                steps.when(
                        equal(steps.get(table(), broker.key()).column("listedIn"), value(present.cluster())),
                        () -> steps.update(table(), broker.key().and("listedIn", ~present.cluster())));
            }
        });
        return db.runAsync(steps);
    }

    /** For a broker that keeps a session, and may never list any. */
    CompletableFuture<?> noteKeeping(String broker) {
        return putIf(RowStep::missing, broker, db.clusterId(), true);
    }

    /** A broker that has listed its sessions in this cluster before stays listed, so that a restart holds nobody up. */
    CompletableFuture<?> noteUnlisted(String broker) {
        return putIf(row -> any(row.missing(), equal(row.column("assumed"), value(true))), broker, NO_CLUSTER, false);
    }

    /** Every audit ends with this, and every broker reads the table after a change. */
    CompletableFuture<?> noteListed(String broker) {
        return putIf(
                row -> not(all(
                        equal(row.column("listedIn"), value(db.clusterId())),
                        equal(row.column("assumed"), value(false)))),
                broker,
                db.clusterId(),
                false);
    }

    private CompletableFuture<?> putIf(
            Function<RowStep, Condition> isDue, String broker, long listedIn, boolean isAssumed) {
        Steps steps = new Steps();
        steps.when(
                isDue.apply(steps.get(table(), with("broker", broker))),
                () -> steps.put(
                        table(),
                        with("broker", broker).and("listedIn", listedIn).and("assumed", isAssumed)));
        // The switch must not undo this.
        return db.forcedEpoch() == 0 ? db.runAsync(steps) : read().thenCompose(noted -> db.runAsync(steps));
    }

    /** One broker's list does for the others that share its store, some of which may be gone. */
    CompletableFuture<?> noteShared(Collection<String> sharing) {
        return noteListedIf(sharing::contains);
    }

    private CompletableFuture<List<String>> noteListedIf(Predicate<String> isChosen) {
        return listAsync().thenCompose(all -> {
            List<String> chosen = unlistedAmong(all).stream().filter(isChosen).toList();
            return SessionRows.inBatches(
                            chosen,
                            batch -> CompletableFuture.allOf(
                                    batch.stream().map(this::noteListed).toArray(CompletableFuture<?>[]::new)))
                    .thenApply(noted -> chosen);
        });
    }

    static List<String> unlistedAmong(SortedMap<String, Boolean> stores) {
        return stores.entrySet().stream()
                .filter(each -> !each.getValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Counts every broker as having listed its sessions. What the records have of them stays. It blocks.
     *
     * @return the brokers that were awaited
     */
    public List<String> stopWaiting() {
        return db.threads().await(() -> noteListedIf(broker -> true));
    }

    /**
     * Takes a broker whose sessions are gone for good out of all records, which frees their client IDs. One that keeps no stamps
     * stays marked, in case it has them after all. It blocks, and reads every row of the table of sessions.
     *
     * @return the number of sessions that it had, or nothing if no record names it
     */
    public OptionalLong forget(String broker) {
        SessionRows rows = new SessionRows(db, tables);
        Map<String, Holders> found = new LinkedHashMap<>();
        db.reads()
                .list(Scan.of(rows.table()))
                .filter(row -> rows.holdersIn(row).has(broker))
                .forEach(row -> found.put(row.getString("client"), rows.holdersIn(row)));
        boolean keepsStamps = found.values().stream().anyMatch(row -> row.isStampedOn(broker));
        Predicate<String> isErased = clientId -> keepsStamps || clientId.equals(UnlistedSessions.ANY_CLIENT);
        found.entrySet()
                .removeIf(
                        each -> !isErased.test(each.getKey()) && each.getValue().isStaleOn(broker));
        List<String> listed = List.copyOf(found.keySet());
        var unused = db.threads()
                .await(() -> rows.change(
                        listed,
                        (clientId, row) -> isErased.test(clientId) ? row.without(broker) : row.afterGivingUpOn(broker),
                        Runnable::run));
        return db.delete(table(), with("broker", broker)).isEmpty() && listed.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(listed.stream()
                        .filter(id -> !id.equals(UnlistedSessions.ANY_CLIENT))
                        .count());
    }
}
