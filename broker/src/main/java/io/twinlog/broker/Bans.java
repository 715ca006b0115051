package io.twinlog.broker;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copy of the client IDs that are banned, so that an admission reads nothing more. Safe on any thread.
 *
 * <p>A ban is a disk row, and lasts until that expires or is deleted. So no broker's clock matters.
 */
public final class Bans {
    /** In place of a tenant, for a ban that holds whatever the user. */
    public static final String EVERYBODY = "";

    private record Ban(String tenant, String clientId) {
        static Ban of(Row row) {
            return new Ban(row.getString("tenant"), row.getString("client"));
        }
    }

    /** The watch is at least as new as a listing for each ban that it tells of meanwhile. */
    private record Listing(Set<Ban> found, Set<Ban> heardOf, CompletableFuture<Boolean> done) {}

    private final Twinlog db;
    private final String table;
    private final Consumer<String> onBanned;
    private final Set<Ban> banned = ConcurrentHashMap.newKeySet();

    /** How many of those have each client ID. */
    private final Map<String, Integer> mentioned = new ConcurrentHashMap<>();

    private long additions;

    /** The latest, while it is under way. It is guarded by this object. */
    private @Nullable Listing listing;

    Bans(Twinlog db, String tables, Consumer<String> onBanned) {
        this.db = db;
        this.table = definition(tables).name();
        this.onBanned = onBanned;
    }

    /** The columns are only for operators to read. */
    public static TableDefinition definition(String tables) {
        return diskTable(tables + "_bans")
                .key("tenant", STRING)
                .key("client", STRING)
                .column("untilMs", INT64)
                .column("reason", STRING)
                .build();
    }

    /** It rises with each new ban. */
    public synchronized long additions() {
        return additions;
    }

    /** Whether the ID may be banned for some tenant. */
    public boolean mention(String clientId) {
        return mentioned.containsKey(clientId);
    }

    /** Those for which {@link #mention} is true. */
    public Set<String> clientIds() {
        return Set.copyOf(mentioned.keySet());
    }

    public boolean cover(String clientId, Login login) {
        if (banned.isEmpty()) {
            return false;
        }
        String tenant = login.tenant();
        return banned.contains(new Ban(EVERYBODY, clientId))
                || (tenant != null && banned.contains(new Ban(tenant, clientId)));
    }

    TableWatch watch() {
        return new TableWatch(db, table, List.of(), this::onChange, () -> Rows.readUntilDone(db, this::list, 0));
    }

    private synchronized void onChange(WatchEvent.Change change) {
        Ban ban = Ban.of(change.row());
        if (listing != null) {
            listing.heardOf.add(ban);
        }
        if (change.newRow() == null) {
            remove(ban);
        } else {
            add(ban);
        }
    }

    private void add(Ban ban) {
        if (banned.add(ban)) {
            mentioned.merge(ban.clientId, 1, Integer::sum);
            additions++;
            onBanned.accept(ban.clientId);
        }
    }

    private void remove(Ban ban) {
        if (banned.remove(ban)) {
            mentioned.computeIfPresent(ban.clientId, (same, count) -> count == 1 ? null : count - 1);
        }
    }

    /** Completes once the copy is at least as new as this call. */
    synchronized CompletableFuture<?> list() {
        Listing own = new Listing(
                ConcurrentHashMap.newKeySet(),
                new HashSet<>(),
                listing == null ? new CompletableFuture<>() : listing.done);
        listing = own;
        var unused = Rows.list(db, Scan.of(table), row -> own.found.add(Ban.of(row)))
                .whenComplete((listed, error) -> {
                    if (!end(own, error == null)) {
                        return;
                    } else if (error == null) {
                        own.done.complete(true);
                    } else {
                        own.done.completeExceptionally(error);
                    }
                });
        return own.done;
    }

    /** False if a later listing has taken its place. */
    @SuppressWarnings("ReferenceEquality") // Two listings may have found the same.
    private synchronized boolean end(Listing own, boolean isWhole) {
        if (listing != own) {
            return false;
        }
        listing = null;
        if (isWhole) {
            banned.stream()
                    .filter(ban -> !own.found.contains(ban) && !own.heardOf.contains(ban))
                    .forEach(this::remove);
            own.found.stream().filter(ban -> !own.heardOf.contains(ban)).forEach(this::add);
        }
        return true;
    }
}
