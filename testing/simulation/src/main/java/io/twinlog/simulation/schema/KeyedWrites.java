package io.twinlog.simulation.schema;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends each of a few keyed requests many times, through several clients, some of which give up early or close. A request adds one to its
 * own counter and one to a shared one, so any second run shows. All of its answers must be the same.
 */
public final class KeyedWrites {
    private static final String TABLE = "keyed";
    private static final int MOST_SENDS = 60;
    private static final long SHARED = -1;

    private record Answer(Version version, long sharedBefore) {}

    private final SimulatedCluster cluster;
    private final World world;
    private final Scheduler scheduler;
    private final Dice dice;
    private final boolean onDisk;
    private final List<Twinlog> clients = new ArrayList<>();
    private final Map<Integer, Answer> answers = new HashMap<>();
    private int sends;
    private int inFlight;
    private boolean stopping;

    public KeyedWrites(SimulatedCluster cluster, Scheduler scheduler, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.scheduler = scheduler;
        this.dice = dice;
        this.onDisk = dice.nextBoolean();
        clients.add(cluster.connect());
        clients.add(cluster.connect(options -> options.timeout(Duration.ofMillis(100))));
        create();
    }

    private void create() {
        TableBuilder table = onDisk ? TableBuilder.diskTable(TABLE) : TableBuilder.memoryTable(TABLE);
        var _ = clients.getFirst()
                .tables()
                .createAsync(table.key("key", INT64).column("runs", INT64).build())
                .whenComplete((_, error) -> world.after(MILLISECOND, error == null ? this::next : this::create));
    }

    private void next() {
        if (!stopping && sends < MOST_SENDS && world.now() < Limits.REQUEST_KEY_TTL_MS / 2 * MILLISECOND) {
            send(dice.nextInt(1 + sends++ / 3), dice.nextInt(clients.size()));
            scheduler.schedule(dice.spread(1000, 20 * MILLISECOND), this::next);
        }
    }

    private void send(int request, int client) {
        Steps steps = new Steps();
        RowStep own = steps.add(TABLE, with("key", request), "runs", Terms.value(1));
        RowStep shared = steps.add(TABLE, with("key", SHARED), "runs", Terms.value(1));
        Twinlog db = clients.get(client);
        inFlight++;
        var _ = db.keyed("request-" + request, new byte[0])
                .runAsync(steps.prepare(), Arguments.none())
                .whenComplete((result, error) -> world.after(0, () -> {
                    inFlight--;
                    judge(request, result, own, shared, error);
                }));
        if (client > 0 && dice.chance(0.1)) {
            // The client goes about when its transaction commits, and before it can note the version.
            clients.set(client, cluster.connect());
            world.after(dice.spread(1000, 10 * MILLISECOND), db::close);
        }
    }

    private void judge(int request, Result result, RowStep own, RowStep shared, Throwable error) {
        if (error != null) {
            if (!Model.mayComeFromFaults(TwinlogException.unwrap(error))) {
                throw new AssertionError("keys: a request failed for good", error);
            }
            return;
        }
        Model.expect(result.row(own).isPresent(), false, "whether a keyed request had run before");
        Answer answer = new Answer(
                result.version(),
                result.row(shared).map(row -> row.getLong("runs")).orElse(0L));
        Answer first = answers.put(request, answer);
        if (first == null
                || (!onDisk && first.version().epoch() != answer.version().epoch())) {
            return;
        }
        world.trace().mark(SeedCoverage.KEYED_ANSWER_REPEATED);
        world.trace().note("* a keyed request gets its first answer again");
        Model.expect(answer.sharedBefore(), first.sharedBefore(), "the results of a keyed request");
        Model.expect(answer.version(), first.version(), "the version of a keyed request");
    }

    public void finish() {
        stopping = true;
        cluster.await("every keyed request is answered", () -> inFlight == 0);
    }
}
