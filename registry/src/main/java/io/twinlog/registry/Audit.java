package io.twinlog.registry;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Reads the rows of a broker's connections in endless rounds, a thousand a second. Only so does it learn of a row that somebody
 * other than a registry has changed, since that leaves no notice, or of a loss while it cannot write. Deleted rows come out of turn.
 */
final class Audit {
    private static final int BATCH = 250;
    private static final long BATCH_PAUSE_NANOS = Duration.ofMillis(250).toNanos();
    private static final long ROUND_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

    private final Registry registry;
    private final Runnable beforeRound;

    /** The connections whose rows were deleted. Guarded by this object. */
    private Set<Registration> deleted = new LinkedHashSet<>();

    Audit(Registry registry, Runnable beforeRound) {
        this.beforeRound = beforeRound;
        this.registry = registry;
    }

    void start() {
        registry.threads.after(ROUND_PAUSE_NANOS, () -> {
            beforeRound.run();
            readFrom(0);
        });
    }

    /** It waits a little, and again for as long as the connection has a call in flight. */
    synchronized void onDeleted(Registration owner) {
        if (deleted.isEmpty()) {
            registry.threads.after(BATCH_PAUSE_NANOS, this::putDeletedBack);
        }
        deleted.add(owner);
    }

    private void putDeletedBack() {
        takeDeleted().forEach(owner -> {
            if (owner.wantsItsRow() && !owner.recheck()) {
                onDeleted(owner);
            }
        });
    }

    private synchronized Set<Registration> takeDeleted() {
        Set<Registration> taken = deleted;
        deleted = new LinkedHashSet<>();
        return taken;
    }

    private void readFrom(int place) {
        if (registry.isClosed() || registry.db.isClosed()) {
            return;
        }
        Steps steps = new Steps();
        Map<Registration, RowStep> rows = new LinkedHashMap<>();
        registry.connections.between(place, place + BATCH).stream()
                .filter(Registration::isLive)
                .forEach(live -> rows.put(live, steps.get(registry.programs.clients, with("id", live.clientId()))));
        if (rows.isEmpty()) {
            goOn(place + BATCH);
            return;
        }
        registry.db.reads().run(Prepared.once(steps.toProgram()), Arguments.none(), (result, error) -> {
            goOn(place + BATCH);
            if (result != null) {
                rows.forEach((live, row) ->
                        live.onAudit(result.row(row).map(Audit::connection).orElse(null)));
            }
        });
    }

    private static String connection(Row client) {
        return client.isNull("connection") ? "" : client.getString("connection");
    }

    private void goOn(int place) {
        if (place < registry.connections.places()) {
            registry.threads.after(BATCH_PAUSE_NANOS, () -> readFrom(place));
        } else {
            start();
        }
    }
}
