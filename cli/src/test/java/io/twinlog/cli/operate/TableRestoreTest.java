package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.connect;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cli.RestoreCommand;
import io.twinlog.cli.TableRestore;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.server.storage.RestoredTables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code twinlog restore --table}. */
@Timeout(200)
class TableRestoreTest {
    private static final int ROWS = 50;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Twinlog db;

    @BeforeAll
    static void backUp() {
        cluster = LocalCluster.up(folder.resolve("live"), 1);
        db = connect(cluster);
        createTables(db);
        TableBuilder wide =
                TableBuilder.diskTable("wide").key("k", ColumnType.STRING).column("v", ColumnType.STRING);
        for (int column = 2; column < 256; column++) {
            wide = wide.column("c" + column, ColumnType.INT64);
        }
        db.tables().create(wide);
        Steps steps = new Steps();
        steps.put("wide", row("guest")).ttl(Duration.ofHours(1));
        for (int number = 0; number < ROWS; number++) {
            steps.put("users", row("u" + number));
        }
        db.run(steps);
        db.tables().change("users", TableChange.NONE.add("tier", ColumnType.INT64));
        db.tables().createIndex("users", new IndexDefinition("by_v", List.of("v"), false));
        run(new BackupCommand(), "--to " + folder.resolve("backup") + seat());
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    private static String seat() {
        return " --connect " + cluster.node("n1").seat();
    }

    private static String restore(String arguments) {
        return run(new RestoreCommand(), "--from " + folder.resolve("backup") + " " + arguments);
    }

    @Test
    void aTableGetsItsNameOnlyWhenItIsWhole() {
        CompletableFuture<String> restoring = CompletableFuture.supplyAsync(
                () -> restore("--table users --as again" + seat()), Thread.ofPlatform()::start);
        Optional<Table> seen = Optional.empty();
        for (boolean hadEnded = false; seen.isEmpty() && !hadEnded; ) {
            hadEnded = restoring.isDone();
            seen = db.tables().schema().find("again");
        }
        assertThat(restoring.join()).contains(ROWS + " rows");
        assertThat(seen.flatMap(table -> table.index("by_v")).map(Index::state)).contains(Index.State.READY);
        db.put("again", row("new"));
        assertThat(keys(db, "again")).hasSize(ROWS + 1);
        assertThat(db.tables().schema().tables()).noneMatch(table -> Drafts.isDraft(table.name()));
    }

    @Test
    void theWidestRowKeepsItsTimeToLive() {
        restore("--table wide --as wide_again" + seat());
        assertThat(keys(db, "wide_again")).containsExactly("guest");
        assertThat(db.tables().schema().table("wide_again").expires()).isTrue();
    }

    @Test
    void aRestoreThatWasStoppedMakesNoTable() throws IOException {
        restore("--data " + folder.resolve("data"));
        TableRestore stopped = new TableRestore(db, "late");
        stopped.close();
        try (RestoredTables tables = new RestoredTables(folder.resolve("data"))) {
            assertThatThrownBy(() -> stopped.copy(tables, "users", 0)).hasMessageContaining("was stopped");
        }
    }
}
