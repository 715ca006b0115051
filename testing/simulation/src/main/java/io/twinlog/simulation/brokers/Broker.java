package io.twinlog.simulation.brokers;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Arguments;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Outcome;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registry;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.Task;
import io.twinlog.simulation.world.World;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One life of a broker's process. It does no more than a registry's user must. */
final class Broker {
    static final String CLIENTS = "b_clients";
    /** Its own row for each connection. */
    static final String CONNECTIONS = "b_connections";

    final String name;
    final Twinlog db;
    final Task task;
    long diedAt = Long.MAX_VALUE;

    private final World world;
    private final Duration ttl;
    private final List<String> problems;
    private @Nullable Registry registry;
    private boolean closed;

    Broker(SimulatedCluster cluster, String name, Duration ttl, Duration timeout, List<String> problems) {
        this.name = name;
        this.ttl = ttl;
        this.problems = problems;
        world = cluster.world();
        db = cluster.connect(options -> options.timeout(timeout));
        task = cluster.clients().getLast().task();
        task.deliver(this::open);
    }

    private void open() {
        Registry.Builder builder = Registry.of(db, name)
                .name("b")
                .ttl(ttl)
                .check((steps, claim) ->
                        steps.when(not(Terms.equal(claim.arg(0), value(true))), () -> steps.abort("denied")))
                .rows((steps, claim) -> steps.put(
                                CONNECTIONS, with("id", claim.connection()).and("client", claim.arg(1)))
                        .lease(claim.lease()))
                .cleanUp((steps, connection) -> steps.delete(CONNECTIONS, with("id", connection)));
        var _ = db.tables()
                .createAsync(memoryTable(CONNECTIONS)
                        .key("id", STRING)
                        .column("client", STRING)
                        .build())
                .thenCompose(_ -> builder.openAsync())
                .whenComplete((opened, error) -> {
                    registry = opened;
                    if (error != null) {
                        world.after(100 * MILLISECOND, () -> task.deliver(this::open));
                    }
                });
    }

    boolean isOpen() {
        return registry != null && !closed && task.alive();
    }

    /** The process goes on, with whatever sockets it is not told to close. */
    void close(boolean wholeClient) {
        closed = true;
        task.deliver(() -> {
            if (wholeClient) {
                db.close();
            } else if (registry != null) {
                var _ = registry.closeAsync();
            }
        });
    }

    void admit(Device device) {
        task.deliver(() -> {
            if (registry != null) {
                device.askedAt = world.now();
                Arguments arguments = new Arguments().add(device.allowed).add(device.clientId);
                var _ = registry.admitAsync(device.clientId, arguments, new Socket(device))
                        .whenComplete((admission, error) -> onAnswer(device, admission, error));
            }
        });
    }

    private void onAnswer(Device device, Admission admission, @Nullable Throwable error) {
        device.answeredAt = world.now();
        if (error == null) {
            device.admittedAt = admission.version();
            device.registration = admission.registration();
            device.displaced = admission.displaced().map(Owner::connection).orElse(null);
            expect(device.allowed, "it was admitted against its check", device);
        } else if (error instanceof TwinlogException failure) {
            device.mayHaveDisplaced &= failure.outcome() != Outcome.NOT_APPLIED || closed;
            boolean fair = failure.retryable()
                    || failure instanceof TwinlogException.UnknownOutcome
                    || (failure instanceof TwinlogException.Closed && closed)
                    || (failure instanceof TwinlogException.ConditionFailed && !device.allowed);
            expect(fair, "its admission failed with " + failure, device);
        } else {
            expect(false, "its admission threw " + error, device);
        }
    }

    void release(Device device) {
        task.deliver(() -> {
            if (device.registration != null) {
                device.released = true;
                device.registration.release();
            }
        });
    }

    private void expect(boolean holds, String otherwise, Device device) {
        if (!holds) {
            problems.add(device + ": " + otherwise);
        }
    }

    private final class Socket implements Listener {
        private final Device device;

        Socket(Device device) {
            this.device = device;
        }

        @Override
        public void onLost(Loss why) {
            expect(device.registration != null && device.loss == null, "it was told of a loss out of turn", device);
            expect(why == Loss.DISPLACED || (why == Loss.CLOSED && closed), "it was dropped as " + why, device);
            device.loss = why;
            device.lostAt = world.now();
            world.trace().mark(why);
            world.trace().note("* a device is dropped as " + why);
        }

        @Override
        public void onRestored() {
            world.trace().mark(SeedCoverage.DEVICE_RESTORED);
            world.trace().note("* a device's rows are put back");
        }
    }

    @Override
    public String toString() {
        return name + "@" + task.host();
    }
}
