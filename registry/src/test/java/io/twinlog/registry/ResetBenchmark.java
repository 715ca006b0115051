package io.twinlog.registry;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Admits connections through nine registries, has the cluster reset, and times their return from the first news of the new epoch.
 * Takes the cluster's addresses, the connections, "rows" if each is to have a row of 150 bytes too, and a command that causes a reset.
 */
final class ResetBenchmark {
    private static final int BROKERS = 9;
    private static final int IN_FLIGHT = 8192;
    private static final byte[] FILLER = new byte[100];

    private final LongAdder lost = new LongAdder();
    private final CountDownLatch restored;
    private final Registration[] connections;
    private final List<Registry> registries = new ArrayList<>();
    private final AtomicLong newEpochAt = new AtomicLong();

    private final Listener listener = new Listener() {
        @Override
        public void onLost(Loss why) {
            lost.increment();
            restored.countDown();
        }

        @Override
        public void onRestored() {
            restored.countDown();
        }
    };

    private ResetBenchmark(int count) {
        restored = new CountDownLatch(count);
        connections = new Registration[count];
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ResetBenchmark run = new ResetBenchmark(Integer.parseInt(arguments[1]));
        Twinlog db = Twinlog.connect(arguments[0]).withTimeout(Duration.ofMinutes(1));
        db.tables()
                .create(memoryTable("reset_connections")
                        .key("id", STRING)
                        .column("client", STRING)
                        .column("filler", BYTES)
                        .unordered());
        for (int broker = 0; broker < BROKERS; broker++) {
            run.open(Twinlog.connect(arguments[0]), "broker-" + broker, arguments[2].equals("rows"));
        }
        long start = System.nanoTime();
        run.admitAll();
        double admitted = (System.nanoTime() - start) / 1e9;
        Process reset = new ProcessBuilder("sh", "-c", arguments[3]).inheritIO().start();
        run.restored.await();
        double back = (System.nanoTime() - run.newEpochAt.get()) / 1e9;
        reset.waitFor();
        run.check(db);
        System.out.printf("admitted in %.2f s, and back in %.2f s%n", admitted, back);
    }

    private void open(Twinlog db, String broker, boolean hasRows) {
        Registry.Builder builder = Registry.of(db, broker)
                .name("reset")
                .ttl(Duration.ofSeconds(10))
                .column("connectedAt", INT64, claim -> claim.arg(0));
        if (hasRows) {
            builder.rows((steps, claim) -> steps.put(
                            "reset_connections",
                            with("id", claim.connection())
                                    .and("client", claim.clientId())
                                    .and("filler", claim.arg(1)))
                    .lease(claim.lease())
                    .quiet());
        }
        registries.add(builder.open());
        db.onNewEpoch(epoch -> newEpochAt.compareAndSet(0, System.nanoTime()));
    }

    private void admitAll() throws InterruptedException {
        Semaphore room = new Semaphore(IN_FLIGHT);
        for (int device = 0; device < connections.length; device++) {
            room.acquire();
            admit(device, room);
        }
        room.acquire(IN_FLIGHT);
    }

    private void admit(int device, Semaphore room) {
        var unused = registries
                .get(device / 64 % BROKERS)
                .admitAsync("device-" + device, new Arguments().add(device).add(FILLER), listener)
                .whenComplete((admission, error) -> {
                    if (error instanceof TwinlogException.Refused) {
                        admit(device, room);
                    } else {
                        connections[device] = error == null ? admission.registration() : null;
                        room.release();
                    }
                });
    }

    private void check(Twinlog db) {
        long right = db.reads()
                .list(Scan.of("reset_clients").limit(10_000))
                .filter(this::isRight)
                .count();
        if (lost.sum() > 0 || right != connections.length) {
            throw new IllegalStateException(lost + " were lost, and " + right + " have the right row");
        }
    }

    private boolean isRight(Row client) {
        Registration owner = connections[(int) client.getLong("connectedAt")];
        return owner.clientId().equals(client.getString("id"))
                && owner.connection().equals(client.getString("connection"));
    }
}
