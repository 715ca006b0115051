package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Lease;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of docs/clients.md on a real node. {@link ManualTest} checks that they are what the page prints. */
class ClientSnippetsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static LocalCluster cluster;
    private static Twinlog db;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        db.tables().create(diskTable("users").key("name", STRING).column("enabled", BOOL));
        db.tables().create(memoryTable("clients").key("id", STRING).column("owner", STRING));
        db.tables().create(memoryTable("subscriptions").key("owner", STRING).key("topic", STRING));
        db.put("users", with("name", "ada").and("enabled", true));
        db.put("users", with("name", "meter-1").and("enabled", true));
        db.put("users", with("name", "meter-2").and("enabled", false));
        db.put("users", with("name", "valve-1").and("enabled", false));
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @Test
    void anAdmissionChecksTheUserAndCleansUpAfterTheLoser() {
        db.put("clients", with("id", "dev-1").and("owner", "conn-8"));
        db.put("subscriptions", with("owner", "conn-8").and("topic", "alarms"));

        Steps steps = new Steps();
        steps.get("users", with("name", arg(0))).expect(with("enabled", true)).quiet();
        RowStep previous = steps.put("clients", with("id", arg(1)).and("owner", arg(2)));
        steps.when(previous.found(), () -> {
            steps.deletePrefix("subscriptions", with("owner", previous.column("owner")));
        });
        Prepared admit = steps.prepare();

        Arguments device = Arguments.of("ada", "dev-1", "conn-9");
        Optional<Row> displaced = db.run(admit, device).row(previous);

        assertThat(displaced.orElseThrow().getString("owner")).isEqualTo("conn-8");
        assertThat(db.reads().count(Scan.of("subscriptions"))).isZero();
        assertThatThrownBy(() -> db.run(admit, Arguments.of("meter-2", "dev-1", "conn-10")))
                .isInstanceOf(TwinlogException.ConditionFailed.class);
    }

    @Test
    void aListingSelectsByPrefixAndColumn() {
        Scan disabled = Scan.of("users").startsWith(with("name", "meter-")).where(with("enabled", false));
        List<Row> meters = db.reads().list(disabled).toList();

        assertThat(meters).map(row -> row.getString("name")).containsExactly("meter-2");
    }

    @Test
    void aLeaseTakesItsRowWithIt() {
        Lease lease = db.leases().hold(Duration.ofSeconds(30), state -> System.out.println(state));
        Steps steps = new Steps();
        steps.put("clients", with("id", "dev-2").and("owner", "conn-3")).lease(lease);
        db.run(steps);

        assertThat(db.get("clients", with("id", "dev-2"))).isPresent();
        lease.close();
        Waiting.until(() -> db.get("clients", with("id", "dev-2")).isEmpty(), PATIENCE);
        assertThat(db.get("clients", with("id", "dev-2"))).isEmpty();
    }

    @Test
    void aWatchHearsOfAChange() {
        List<String> changed = new CopyOnWriteArrayList<>();

        Watch watch = db.watch("users", event -> {
            if (event instanceof WatchEvent.Changes batch) {
                for (WatchEvent.Change change : batch.changes()) {
                    changed.add(change.row().getString("name"));
                }
            }
        });

        db.put("users", with("name", "pump-1").and("enabled", true));
        Waiting.until(() -> !changed.isEmpty(), PATIENCE);
        watch.close();
        assertThat(changed).containsExactly("pump-1");
    }

    @Test
    void aMirrorAnswersLocally() {
        Mirror users = db.mirror("users");
        Optional<Row> ada = users.get("ada"); // No round trip

        users.close();
        assertThat(ada.orElseThrow().getString("name")).isEqualTo("ada");
    }
}
