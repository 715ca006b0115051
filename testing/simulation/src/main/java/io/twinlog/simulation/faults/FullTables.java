package io.twinlog.simulation.faults;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.SeedCoverage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fills the memory tables with ever smaller rows until none fits, keeps them full for a while, and drops those rows. */
public final class FullTables {
    /** The limit of the memory tables in a run that has this fault. */
    public static final long TABLE_BYTES = 256 << 10;

    private static final String TABLE = "ballast";
    private static final int LARGEST_ROW_BYTES = 32 << 10;

    private final SimulatedCluster cluster;
    private final Episodes episodes;
    private @Nullable Twinlog client;
    private boolean inUse;
    private boolean filling;
    private long rows;

    FullTables(SimulatedCluster cluster, Episodes episodes) {
        this.cluster = cluster;
        this.episodes = episodes;
    }

    boolean inUse() {
        return inUse;
    }

    void fill() {
        if (inUse) {
            return;
        }
        Twinlog db = client == null ? cluster.connect(options -> options.retryRefusals(false)) : client;
        client = db;
        inUse = true;
        filling = true;
        episodes.endAfter(episodes.anyDuration() + episodes.anyDuration(), () -> filling = false);
        TableBuilder table = TableBuilder.memoryTable(TABLE).key("key", INT64).column("data", BYTES);
        then(db.tables().createAsync(table.build()), _ -> put(db, LARGEST_ROW_BYTES));
    }

    private void put(Twinlog db, int bytes) {
        if (!filling) {
            drop(db);
            return;
        }
        Steps steps = new Steps();
        steps.put(TABLE, with("key", rows++).and("data", new byte[bytes]));
        then(db.runAsync(steps), error -> {
            if (error == null || (error == ErrorCode.MEMORY_FULL && bytes > 0)) {
                put(db, error == null ? bytes : bytes / 4);
                return;
            }
            if (error == ErrorCode.MEMORY_FULL) {
                cluster.world().trace().mark(SeedCoverage.MEMORY_TABLES_FULL);
                cluster.world().trace().note("* the memory tables are full");
            }
            cluster.world().after(100 * MILLISECOND, () -> put(db, LARGEST_ROW_BYTES));
        });
    }

    private void drop(Twinlog db) {
        then(db.tables().dropAsync(TABLE), error -> {
            inUse = error != null && error != ErrorCode.NO_SUCH_TABLE;
            if (inUse) {
                cluster.world().after(100 * MILLISECOND, () -> drop(db));
            }
        });
    }

    private void then(CompletableFuture<?> call, Consumer<@Nullable ErrorCode> next) {
        var _ = call.whenComplete((_, error) -> cluster.world()
                .after(
                        0,
                        () -> next.accept(
                                error == null ? null : ((TwinlogException) TwinlogException.unwrap(error)).code())));
    }
}
