package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Row;
import io.twinlog.protocol.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One reading of every table, while no call is open, against what the answers imply. */
final class Audit {
    /** A row that the answers do not imply. */
    private static final int WRONG = -1;

    /** A row about which they say nothing. */
    private static final int UNKNOWN = -2;

    private static final int BATCH_ROWS = 2048;
    private static final int MOST_BATCHES = 16;

    final Findings wrong = new Findings();

    /** Rows of leases that have ended. They may stay a while, but not for ever. */
    final AtomicLong lingering = new AtomicLong();

    private final WaveOptions options;
    private final Names names;
    private final int clientIds;
    private final List<DeviceTraffic> lanes;
    private final DiskTraffic disk;
    private final Tenancies tenancies;
    private final long epoch;
    private final Set<Long> endedLeases;
    private final BiConsumer<String, Consumer<Row>> reader;

    /** @param reader gives every row of the named table */
    Audit(
            WaveOptions options,
            List<DeviceTraffic> lanes,
            DiskTraffic disk,
            Tenancies tenancies,
            long epoch,
            BiConsumer<String, Consumer<Row>> reader) {
        this.options = options;
        this.lanes = lanes;
        this.disk = disk;
        this.tenancies = tenancies;
        this.epoch = epoch;
        this.reader = reader;
        names = options.names();
        clientIds = options.clientIds();
        endedLeases = tenancies.inEpoch(epoch).stream()
                .filter(tenancy -> tenancy.ended && tenancy.lease != null)
                .map(Tenancy::leaseNumber)
                .collect(Collectors.toSet());
    }

    void run(WaveTables tables) {
        UserChanges changes = disk.changes();
        QueueDeclarations queues = disk.queues();
        int users = options.userCount();
        Stream<Runnable> parts = Stream.of(
                () -> compare(tables.clients, clientIds, this::isLive, this::client),
                () -> compare(tables.connections, clientIds, this::isLive, this::connection),
                () -> compare(
                        tables.subscriptions, clientIds * Devices.MOST_TOPICS, this::isSubscribed, this::subscription),
                () -> compare(tables.users, users, _ -> true, this::user),
                () -> compare(tables.permissions, users, _ -> true, row -> revised(row, changes.permissions)),
                () -> compare(
                        tables.queues,
                        options.queues,
                        queue -> queues.declaration(queue) != QueueDeclarations.NEVER && !queues.isDoubtful(queue),
                        this::queue),
                () -> compare(
                        tables.queueOwners,
                        options.queues,
                        queue -> isCurrent(queues.tenancy(queue)) && !queues.isDoubtful(queue),
                        this::queueOwner));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            parts.map(part -> CompletableFuture.runAsync(part, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /**
     * The rows that a table may hold are numbered below {@code count}. Each expected one must come exactly once.
     *
     * @param identify the number of a row that is exactly as expected
     */
    private void compare(TableDefinition table, int count, IntPredicate expected, ToIntFunction<Row> identify) {
        AtomicIntegerArray seen = new AtomicIntegerArray(count / Integer.SIZE + 1);
        checkInBatches(table, row -> {
            if (endedLeases.contains(row.stored().leaseNumber())) {
                lingering.incrementAndGet();
                return;
            }
            int number = identify.applyAsInt(row);
            if (number != UNKNOWN && (number == WRONG || !expected.test(number) || !isFirstSight(seen, number))) {
                wrong.add("the answers do not imply the row " + row);
            }
        });
        IntStream.range(0, count)
                .parallel()
                .filter(number -> (seen.get(number / Integer.SIZE) & (1 << number)) == 0 && expected.test(number))
                .forEach(number -> wrong.add(table.name() + " lacks row " + number + " as the answers imply it"));
    }

    private static boolean isFirstSight(AtomicIntegerArray seen, int number) {
        int bit = 1 << number;
        return (seen.getAndAccumulate(number / Integer.SIZE, bit, (bits, added) -> bits | added) & bit) == 0;
    }

    /** Checking a row takes several times as long as reading it, so other threads do that while the next are read. */
    private void checkInBatches(TableDefinition table, Consumer<Row> check) {
        Deque<CompletableFuture<Void>> checking = new ArrayDeque<>();
        List<Row> rows = new ArrayList<>();
        reader.accept(table.name(), row -> {
            rows.add(row);
            if (rows.size() == BATCH_ROWS) {
                List<Row> batch = List.copyOf(rows);
                rows.clear();
                checking.add(CompletableFuture.runAsync(() -> batch.forEach(check)));
                if (checking.size() > MOST_BATCHES) {
                    checking.removeFirst().join();
                }
            }
        });
        rows.forEach(check);
        checking.forEach(CompletableFuture::join);
    }

    private Devices devices(int device) {
        return lanes.get(device % lanes.size()).devices;
    }

    private Tenancy holder(int device) {
        return tenancies.get(devices(device).tenancy(device));
    }

    /** Without leases, the rows of a dead broker stay. */
    private boolean isCurrent(Tenancy tenancy) {
        return tenancy.epoch == epoch && (!tenancy.ended || tenancy.lease == null);
    }

    private boolean isDoubtful(int device) {
        return lanes.get(device % lanes.size()).ledger.isDoubtful(device, epoch);
    }

    private boolean isLive(int device) {
        return devices(device).owner(device) != Devices.NOBODY && isCurrent(holder(device)) && !isDoubtful(device);
    }

    private boolean isSubscribed(int number) {
        int device = number / Devices.MOST_TOPICS;
        return (devices(device).topics(device) >> (number % Devices.MOST_TOPICS) & 1) == 1 && isLive(device);
    }

    /** The device of a row that names its owner's connection, is under its lease and passes the test. */
    private int owned(Row row, String connectionColumn, IntPredicate test) {
        byte[] connection = row.getBytes(connectionColumn);
        long found = names.deviceIn(connection);
        if (found < 0 || found >= clientIds) {
            return WRONG;
        }
        int device = (int) found;
        if (isDoubtful(device)) {
            return UNKNOWN;
        }
        boolean right = Arrays.equals(
                        connection, names.connectionId(device, devices(device).owner(device)))
                && row.stored().leaseNumber() == holder(device).leaseNumber()
                && test.test(device);
        return right ? device : WRONG;
    }

    private String clientId(int device) {
        return names.clientId(device, devices(device).generation(device));
    }

    private int client(Row row) {
        return owned(
                row,
                "connection",
                device ->
                        row.getString("id").equals(clientId(device)) && row.getLong("broker") == holder(device).broker);
    }

    private int connection(Row row) {
        return owned(row, "id", device -> {
            Devices devices = devices(device);
            return row.getString("client").equals(clientId(device))
                    && row.getString("user").equals(Names.name(devices.user(device)))
                    && Arrays.equals(
                            row.getBytes("filler"), names.filler(devices.owner(device), devices.fillerBytes(device)));
        });
    }

    private int subscription(Row row) {
        int topic = WaveTables.topicNumber(row.getString("topic"));
        int device = owned(row, "connection", _ -> topic >= 0 && row.getBoolean("granted"));
        return device < 0 ? device : device * Devices.MOST_TOPICS + topic;
    }

    private static int named(Row row, int count) {
        long number = Names.numberOf(row.getString("name"));
        return number >= 0 && number < count && row.getString("name").equals(Names.name((int) number))
                ? (int) number
                : WRONG;
    }

    private int revised(Row row, Revisions revisions) {
        int user = named(row, options.userCount());
        return user != WRONG && revisions.fitsFinal(user, row.getLong("revision")) ? user : WRONG;
    }

    private int user(Row row) {
        Revisions revisions = disk.changes().users;
        int user = revised(row, revisions);
        return user != WRONG && (row.getBoolean("enabled") || revisions.isDoubtful(user)) ? user : WRONG;
    }

    private int declared(Row row, IntPredicate test) {
        int queue = named(row, options.queues);
        if (queue != WRONG && disk.queues().isDoubtful(queue)) {
            return UNKNOWN;
        }
        return queue != WRONG && test.test(queue) ? queue : WRONG;
    }

    private int queue(Row row) {
        return declared(row, queue -> {
            long number = disk.queues().declaration(queue);
            return row.getLong("declaration") == number
                    && Arrays.equals(row.getBytes("filler"), names.filler(number, options.queueBytes));
        });
    }

    private int queueOwner(Row row) {
        return declared(
                row,
                queue -> Arrays.equals(
                                row.getBytes("connection"),
                                names.connectionId(queue, disk.queues().declaration(queue)))
                        && row.stored().leaseNumber()
                                == disk.queues().tenancy(queue).leaseNumber());
    }
}
