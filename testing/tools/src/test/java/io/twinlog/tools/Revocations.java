package io.twinlog.tools;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.RangeStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.protocol.Version;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import io.twinlog.transactions.execute.CredentialHolders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adds and revokes credentials all through a seed, and checks which nodes go on taking their tokens. */
final class Revocations implements SimulatedNode.Observer {
    private static final int CREDENTIALS = 24;
    private static final int CHECKED = 4;

    /** A seat that keeps up may go on for its grace, and notices the start and the end of that at a refresh. */
    private static final int REFRESHES_OF_GRACE = CredentialReader.GRACE_MILLIS / CredentialReader.REFRESH_MILLIS + 2;

    private record Revocation(String token, Version version, List<Seat> holders) {}

    private static final class NodeProcess {
        final SimulatedCredentials credentials;
        final Seat self;
        final Set<String> confirmed = new HashSet<>();
        final Map<String, Integer> appliedAtRefresh = new HashMap<>();
        List<Object> lastChecked = List.of();

        NodeProcess(World world, Life life) {
            credentials = new SimulatedCredentials(world, life);
            self = life.machine().seat();
        }
    }

    private final World world;
    private final Dice dice;
    private final Twinlog db;
    private final Runnable onTakenWhileBehind;
    private final Map<Life, NodeProcess> processes = new LinkedHashMap<>();
    private final List<Revocation> revocations = new ArrayList<>();

    private Revocations(SimulatedCluster cluster, Runnable onTakenWhileBehind) {
        this.onTakenWhileBehind = onTakenWhileBehind;
        world = cluster.world();
        dice = world.dice().fork();
        db = cluster.connect();
    }

    static void addTo(SimulatedCluster cluster, Runnable onTakenWhileBehind) {
        Revocations load = new Revocations(cluster, onTakenWhileBehind);
        cluster.observe(load);
        load.retry(
                () -> load.db
                        .tables()
                        .createAsync(Credential.TABLE)
                        .thenCompose(_ -> load.db.tables().createAsync(CredentialHolders.TABLE)),
                _ -> load.add(0));
    }

    private <T> void retry(Supplier<CompletableFuture<T>> call, Consumer<T> then) {
        var _ = call.get()
                .whenComplete((result, error) -> world.after(
                        error == null ? 0 : 100 * MILLISECOND,
                        error == null ? () -> then.accept(result) : () -> retry(call, then)));
    }

    private void add(int number) {
        String token = "token" + number;
        Steps steps = new Steps();
        steps.put(Credential.TABLE.name(), SimulatedCredentials.row(token, token));
        retry(
                () -> db.runAsync(steps),
                _ -> world.after(dice.between(MILLISECOND, 1000 * MILLISECOND), () -> revoke(token, number)));
    }

    /** As the command does, but it reaches only some of the nodes. */
    private void revoke(String token, int number) {
        Steps steps = new Steps();
        steps.delete(Credential.TABLE.name(), with("name", token));
        RangeStep scan = steps.scan(Scan.of(CredentialHolders.TABLE.name()));
        retry(() -> db.runAsync(steps), result -> {
            List<Seat> holders = result.page(scan).rows().stream()
                    .map(row -> new Seat(row.getString("name"), row.getString("address")))
                    .toList();
            revocations.add(new Revocation(token, result.version(), holders));
            processes.forEach((life, process) -> {
                if (holders.contains(process.self) && dice.chance(0.3)) {
                    life.task().deliver(() -> {
                        if (process.credentials.reader.obey(token, result.version())) {
                            process.confirmed.add(token);
                        }
                    });
                }
            });
            if (number + 1 < CREDENTIALS) {
                add(number + 1);
            }
        });
    }

    @Override
    public void started(Life life) {
        processes.put(life, new NodeProcess(world, life));
    }

    @Override
    public void died(Life life) {
        processes.remove(life);
    }

    @Override
    public void passEnded(Life life) {
        NodeProcess process = processes.get(life);
        if (process == null) {
            return;
        }
        var engine = life.node().engine();
        Version applied =
                new Version(engine.epoch(), engine.memory().committed().position());
        List<Object> state = List.of(applied, process.credentials.refreshes(), revocations.size());
        if (engine.isWhole() && !state.equals(process.lastChecked)) {
            process.lastChecked = state;
            revocations.reversed().stream()
                    .limit(CHECKED)
                    .filter(revoked -> process.credentials.takes(revoked.token))
                    .forEach(revoked -> judge(life, process, revoked, applied));
        }
    }

    /** The node takes a revoked token. */
    private void judge(Life life, NodeProcess process, Revocation revoked, Version applied) {
        String fault = "";
        if (process.confirmed.contains(revoked.token)) {
            fault = "after confirming its end";
        } else if (!revoked.holders.contains(process.self)) {
            fault = "and was not recorded";
        } else if (applied.compareTo(revoked.version) < 0) {
            onTakenWhileBehind.run();
        } else if (life.machine().isReplica()) {
            fault = "and has newer rows";
        } else {
            int now = process.credentials.refreshes();
            int since = process.appliedAtRefresh.computeIfAbsent(revoked.token, _ -> now);
            fault = now - since > REFRESHES_OF_GRACE ? "and has had newer rows for longer than its grace" : "";
        }
        if (!fault.isEmpty()) {
            throw new AssertionError("credentials: a node takes a revoked token " + fault + "\n" + process.self + " at "
                    + applied + ", " + revoked);
        }
    }
}
