package io.twinlog.client;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** The fixture of the tests that script a cluster's answers. */
abstract class ScriptedTest {
    static final Table MEMORY = table(8, TableBuilder.memoryTable("memory"));
    static final Table DISK = table(9, TableBuilder.diskTable("disk"));
    static final Columns KEY = with("id", "k");
    static final Prepared WRITE = prepare(steps -> steps.put("memory", KEY));
    static final Prepared READ = prepare(steps -> steps.get("memory", KEY));

    final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void defineTables() {
        cluster.schema = new Schema(1, 10, List.of(MEMORY, DISK));
    }

    private static Table table(int id, TableBuilder table) {
        return new Table(
                id,
                table.key("id", ColumnType.STRING).column("n", ColumnType.INT64).build(),
                List.of());
    }

    private static Prepared prepare(Consumer<Steps> writer) {
        Steps steps = new Steps();
        writer.accept(steps);
        return steps.prepare();
    }

    static CompletableFuture<Result> write(Twinlog db) {
        return db.runAsync(WRITE, Arguments.none());
    }

    TwinlogException failure(CompletableFuture<?> future) {
        return catchThrowableOfType(TwinlogException.class, () -> cluster.outcome(future));
    }
}
