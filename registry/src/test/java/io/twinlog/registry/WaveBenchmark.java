package io.twinlog.registry;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The wave's mix of admissions, releases and subscriptions, flat out, by hand-written programs and through the registry in turn.
 * Takes a cluster's addresses, the seconds of a run, the devices, and the process IDs of the nodes.
 */
final class WaveBenchmark {
    private static final int BROKERS = 9;
    private static final int LANES = 8192;
    private static final int USERS = 10_000;
    private static final Duration TTL = Duration.ofSeconds(10);
    /** A cold cluster would have some calls shed under the default, and the hand-written broker repeats none. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final byte[] FILLER = new byte[100];

    private enum Way {
        /** No broker hears of a takeover. */
        BY_HAND,
        /** Each takeover also writes a notice, which its loser's broker watches and counts. No registry can do less. */
        BY_HAND_WITH_NOTICES,
        REGISTRY
    }

    /** What a device can do once it is in. Each call ends by telling its lane. */
    private interface Connection {
        String id();

        void release(Lane lane);

        void subscribe(String topic, Lane lane);
    }

    private interface Broker {
        void admit(String clientId, String user, Lane lane);

        void close();
    }

    private final LongAdder done = new LongAdder();
    private final LongAdder takeovers = new LongAdder();
    private final LongAdder told = new LongAdder();
    private final List<Broker> brokers = new ArrayList<>();
    private volatile boolean stopped;

    public static void main(String[] arguments) throws InterruptedException {
        List<Twinlog> clients = IntStream.range(0, BROKERS)
                .mapToObj(
                        number -> Twinlog.options(arguments[0]).timeout(TIMEOUT).connect())
                .toList();
        List<ProcessHandle> processes = new ArrayList<>(List.of(ProcessHandle.current()));
        for (int i = 3; i < arguments.length; i++) {
            processes.add(ProcessHandle.of(Long.parseLong(arguments[i])).orElseThrow());
        }
        addUsers(clients.get(0));
        for (int round = 0; round <= 3; round++) {
            for (Way way : Way.values()) {
                String figures = new WaveBenchmark()
                        .run(clients, way, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), processes);
                System.out.printf("%s%s: %s%n", round == 0 ? "warm-up " : "", way, figures);
            }
        }
    }

    private static void addUsers(Twinlog db) {
        db.tables().create(diskTable("r_users").key("name", STRING).column("enabled", BOOL));
        db.tables().create(diskTable("r_permissions").key("name", STRING));
        for (int first = 0; first < USERS; first += 250) {
            Steps steps = new Steps();
            for (int user = first; user < first + 250; user++) {
                steps.put("r_users", with("name", "user-" + user).and("enabled", true));
                steps.put("r_permissions", with("name", "user-" + user));
            }
            db.run(steps);
        }
    }

    private String run(List<Twinlog> clients, Way way, int seconds, int devices, List<ProcessHandle> processes)
            throws InterruptedException {
        Twinlog db = clients.get(0);
        db.tables()
                .create(memoryTable("r_connections")
                        .key("id", STRING)
                        .column("client", STRING)
                        .column("user", STRING)
                        .column("filler", BYTES)
                        .unordered());
        db.tables()
                .create(memoryTable("r_subscriptions")
                        .key("connection", STRING)
                        .key("topic", STRING)
                        .unordered());
        for (Twinlog client : clients) {
            String name = "broker-" + brokers.size();
            brokers.add(
                    way == Way.REGISTRY
                            ? new WithRegistry(client, name)
                            : new HandWritten(client, name, way == Way.BY_HAND_WITH_NOTICES));
        }
        List<Lane> lanes = IntStream.range(0, LANES)
                .mapToObj(number -> new Lane(number, devices / LANES))
                .toList();
        lanes.forEach(Lane::next);
        Thread.sleep(1000L * seconds / 2);
        long[] nanosBefore = cpuNanos(processes);
        long before = done.sum();
        Thread.sleep(1000L * seconds);
        long count = done.sum() - before;
        long[] nanos = cpuNanos(processes);
        stopped = true;

        long live = lanes.stream().mapToLong(lane -> lane.liveAtEnd.join()).sum();
        for (String table : List.of("r_clients", "r_connections")) {
            require(db.reads().list(Scan.of(table).limit(10_000)).count() == live, table + " has the wrong rows");
        }
        require(way == Way.BY_HAND || told.sum() == takeovers.sum(), "a loser was not told");
        db.tables().drop("r_connections");
        db.tables().drop("r_subscriptions");
        brokers.forEach(Broker::close);
        db.tables().drop("r_clients");
        return count / seconds + " tx/s; us of CPU in the brokers and each node: "
                + IntStream.range(0, nanos.length)
                        .mapToObj(i -> String.format("%.2f", (nanos[i] - nanosBefore[i]) / 1e3 / count))
                        .toList();
    }

    private static long[] cpuNanos(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .toArray();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }

    /** Some devices, of which one at a time has a call in flight. */
    private final class Lane {
        final CompletableFuture<Long> liveAtEnd = new CompletableFuture<>();
        private final SplittableRandom random = new SplittableRandom();
        private final int number;
        private final Connection[] live;
        private int device;

        Lane(int number, int devices) {
            this.number = number;
            this.live = new Connection[devices];
        }

        void next() {
            if (stopped) {
                liveAtEnd.complete(IntStream.range(0, live.length)
                        .filter(each -> live[each] != null)
                        .count());
                return;
            }
            device = random.nextInt(live.length);
            Connection connection = live[device];
            // Seven devices in ten are live, which gives 55% admissions, 30% releases and 15% subscriptions.
            int draw = random.nextInt(70);
            if (connection == null || draw < 25) {
                brokers.get(random.nextInt(BROKERS))
                        .admit("device-" + number + "-" + device, "user-" + random.nextInt(USERS), this);
            } else if (draw < 55) {
                live[device] = null;
                connection.release(this);
            } else {
                connection.subscribe("topic/" + random.nextInt(4), this);
            }
        }

        void onAdmitted(Connection connection, Optional<String> displaced) {
            if (!displaced.equals(Optional.ofNullable(live[device]).map(Connection::id))) {
                onDone(new IllegalStateException("an admission named the wrong owner"));
                return;
            }
            takeovers.add(displaced.isPresent() ? 1 : 0);
            live[device] = connection;
            onDone(null);
        }

        void onDone(Throwable error) {
            if (error != null) {
                liveAtEnd.completeExceptionally(error);
            } else {
                done.increment();
                next();
            }
        }
    }

    private static void check(Steps steps, Expression user) {
        steps.get("r_users", with("name", user)).expect(with("enabled", true)).quiet();
        steps.get("r_permissions", with("name", user)).expect(Columns.NONE).quiet();
    }

    private static void record(
            Steps steps,
            Expression client,
            Expression connection,
            Expression lease,
            Expression user,
            Expression filler) {
        steps.put(
                        "r_connections",
                        with("id", connection)
                                .and("client", client)
                                .and("user", user)
                                .and("filler", filler))
                .lease(lease)
                .quiet();
    }

    private static void addSubscription(Steps steps, Expression connection, Expression lease, Expression topic) {
        steps.put("r_subscriptions", with("connection", connection).and("topic", topic))
                .lease(lease)
                .quiet();
    }

    private static void cleanUp(Steps steps, Expression connection) {
        steps.delete("r_connections", with("id", connection)).quiet();
        steps.deletePrefix("r_subscriptions", with("connection", connection)).quiet();
    }

    private final class WithRegistry implements Broker {
        private final Registry registry;
        private final Operation subscribe;
        private final Listener listener = why -> told.increment();

        WithRegistry(Twinlog db, String name) {
            registry = Registry.of(db, name)
                    .name("r")
                    .ttl(TTL)
                    .check((steps, claim) -> check(steps, claim.arg(0)))
                    .rows((steps, claim) -> record(
                            steps, claim.clientId(), claim.connection(), claim.lease(), claim.arg(0), claim.arg(1)))
                    .cleanUp(WaveBenchmark::cleanUp)
                    .open();
            subscribe = registry.prepare(
                    (steps, claim) -> addSubscription(steps, claim.connection(), claim.lease(), claim.arg(0)));
        }

        @Override
        public void admit(String clientId, String user, Lane lane) {
            var unused = registry.admitAsync(clientId, Arguments.of(user).add(FILLER), listener)
                    .whenComplete((admission, error) -> {
                        if (error instanceof TwinlogException.Refused && !stopped) {
                            // A cold process can delay a takeover for so long that its device must try again.
                            admit(clientId, user, lane);
                        } else if (error instanceof TwinlogException.Refused) {
                            lane.next();
                        } else if (error != null) {
                            lane.onDone(error);
                        } else {
                            lane.onAdmitted(
                                    new Registered(admission.registration(), subscribe),
                                    admission.displaced().map(Owner::connection));
                        }
                    });
        }

        @Override
        public void close() {
            registry.close();
        }
    }

    private record Registered(Registration registration, Operation subscribe) implements Connection {
        @Override
        public String id() {
            return registration.connection();
        }

        @Override
        public void release(Lane lane) {
            var unused = registration.gone().whenComplete((result, error) -> lane.onDone(error));
            registration.release();
        }

        @Override
        public void subscribe(String topic, Lane lane) {
            var unused = registration
                    .runAsync(subscribe, Arguments.of(topic))
                    .whenComplete((result, error) -> lane.onDone(error));
        }
    }

    private final class HandWritten implements Broker {
        private final Twinlog db;
        private final Lease lease;
        private final String prefix;
        private final AtomicLong connections = new AtomicLong();
        private final RowStep claim;
        private final Prepared admit;
        private final Optional<Watch> notices;
        private final Prepared release = ifOwner(steps -> {
            steps.delete("r_clients", with("id", arg(0))).quiet();
            cleanUp(steps, arg(1));
        });
        private final Prepared subscribe = ifOwner(steps -> addSubscription(steps, arg(1), arg(2), arg(3)));

        HandWritten(Twinlog db, String name, boolean tellsLosers) {
            this.db = db;
            db.tables()
                    .create(memoryTable("r_clients")
                            .key("id", STRING)
                            .column("broker", STRING)
                            .column("connection", STRING)
                            .unordered());
            lease = db.leases().hold(TTL, state -> {});
            prefix = lease.id() + ":";
            Steps steps = new Steps();
            check(steps, arg(3));
            claim = steps.put(
                            "r_clients", with("id", arg(0)).and("broker", name).and("connection", arg(1)))
                    .lease(arg(2));
            steps.when(claim.found(), () -> {
                if (tellsLosers) {
                    Columns notice = with("broker", claim.column("broker"))
                            .and("slot", arg(5))
                            .and("connection", claim.column("connection"));
                    steps.put("r_notices", notice).lease(arg(2)).quiet();
                }
                cleanUp(steps, claim.column("connection"));
            });
            record(steps, arg(0), arg(1), arg(2), arg(3), arg(4));
            admit = steps.prepare();
            notices = tellsLosers ? Optional.of(watchNotices(name)) : Optional.empty();
        }

        private Watch watchNotices(String name) {
            db.tables()
                    .create(memoryTable("r_notices")
                            .key("broker", STRING)
                            .key("slot", INT64)
                            .column("connection", STRING));
            return db.watchAsync("r_notices", List.of(Value.of(name)), null, event -> {
                        if (event instanceof WatchEvent.Changes batch) {
                            told.add(batch.changes().stream()
                                    .filter(change -> change.newRow() != null)
                                    .count());
                        }
                    })
                    .join();
        }

        private static Prepared ifOwner(Consumer<Steps> then) {
            Steps steps = new Steps();
            RowStep client = steps.get("r_clients", with("id", arg(0))).quiet();
            steps.when(equal(client.column("connection"), arg(1)), () -> then.accept(steps));
            return steps.prepare();
        }

        @Override
        public void admit(String clientId, String user, Lane lane) {
            long number = connections.incrementAndGet();
            String id = prefix + Long.toString(number, Character.MAX_RADIX);
            Arguments arguments =
                    Arguments.of(clientId, id).add(lease).add(user).add(FILLER);
            db.run(admit, notices.isPresent() ? arguments.add(number % Programs.SLOTS) : arguments, (result, error) -> {
                if (error != null) {
                    lane.onDone(error);
                } else {
                    lane.onAdmitted(
                            new Plain(this, clientId, id), result.row(claim).map(row -> row.getString("connection")));
                }
            });
        }

        @Override
        public void close() {
            notices.ifPresent(Watch::close);
            lease.close();
        }
    }

    private record Plain(HandWritten broker, String clientId, String id) implements Connection {
        @Override
        public void release(Lane lane) {
            broker.db.run(broker.release, Arguments.of(clientId, id), (result, error) -> lane.onDone(error));
        }

        @Override
        public void subscribe(String topic, Lane lane) {
            Arguments arguments = Arguments.of(clientId, id).add(broker.lease).add(topic);
            broker.db.run(broker.subscribe, arguments, (result, error) -> lane.onDone(error));
        }
    }
}
