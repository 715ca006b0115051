import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;

/**
 * Times everyday shapes of blocking transactions, from no contention to much, with either release's client.
 * Each shape moves amounts between rows, so a table's sum must be zero in every committed read of it and at the end.
 *
 * <p>java -cp 'lib/*' Everyday.java HOST:PORT,... [PATTERN]
 */
static final int CLIENTS = 4;

static final Duration FIRST_WARM_UP = Duration.ofSeconds(20);
static final Duration WARM_UP = Duration.ofSeconds(2);
static final Duration TIMED = Duration.ofSeconds(3);
static final int GROUP_ROWS = 10;

record Shape(String name, boolean onDisk, int rows, int threads, BiConsumer<Twinlog, Shape> call) {
    String table() {
        return "everyday_" + name.replace('-', '_');
    }

    long anyRow() {
        return ThreadLocalRandom.current().nextInt(rows);
    }
}

final List<Shape> shapes = List.of(
        new Shape("spread", false, 100_000, 256, this::transfer),
        new Shape("one-caller", false, 100_000, 1, this::transfer),
        new Shape("thousand-rows", false, 1000, 256, this::transfer),
        new Shape("ten-rows", false, 10, 64, this::transfer),
        new Shape("ten-rows-few-callers", false, 10, 4, this::transfer),
        new Shape("disk-one-caller", true, 100_000, 1, this::transfer),
        new Shape("disk-spread", true, 100_000, 256, this::transfer),
        new Shape("disk-hundred-rows", true, 100, 64, this::transfer),
        new Shape("skewed", false, 100_000, 256, this::skewedTransfer),
        new Shape("own-write", false, 100_000, 256, this::readOwnWrite),
        new Shape("scan-and-write", false, 100_000, 256, this::scanAndWrite),
        new Shape("few-ranges", false, 100, 64, this::scanAndWrite),
        new Shape("audited", false, 1000, 64, this::transferOrAudit),
        new Shape("forty-rows", false, 100_000, 64, (db, shape) -> transferMany(db, shape, 20)),
        new Shape("six-hundred-rows", false, 100_000, 4, (db, shape) -> transferMany(db, shape, 300)),
        new Shape("one-row", false, 100_000, 1000, this::rewriteFirstRow),
        new Shape("two-thousand-open", false, 1_000_000, 2000, this::transfer),
        new Shape("forty-thousand-open", false, 1_000_000, 40_000, this::transfer));

void main(String[] words) throws InterruptedException {
    List<Twinlog> clients = Stream.generate(() -> Twinlog.connect(words[0])).limit(CLIENTS).toList();
    Duration warmUp = FIRST_WARM_UP;
    for (Shape shape : shapes) {
        if (words.length < 2 || shape.name.matches(words[1])) {
            load(clients.getFirst(), shape);
            run(clients, shape, warmUp);
            warmUp = WARM_UP;
            System.out.printf("%-22s %s%n", shape.name, run(clients, shape, TIMED));
            audit(clients.getFirst(), shape);
            clients.getFirst().tables().drop(shape.table());
        }
    }
    clients.forEach(Twinlog::close);
}

void load(Twinlog db, Shape shape) {
    db.tables()
            .create((shape.onDisk ? diskTable(shape.table()) : memoryTable(shape.table()))
                    .key("part", INT64)
                    .key("id", INT64)
                    .column("amount", INT64));
    for (int first = 0; first < shape.rows; first += 1000) {
        Steps steps = new Steps();
        for (long id = first; id < Math.min(shape.rows, first + 1000); id++) {
            steps.put(shape.table(), key(id).and("amount", 0));
        }
        db.run(steps);
    }
}

String run(List<Twinlog> clients, Shape shape, Duration time) {
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    LongAdder failed = new LongAdder();
    long start = System.nanoTime();
    List<CompletableFuture<Void>> callers = IntStream.range(0, shape.threads)
            .mapToObj(number -> CompletableFuture.runAsync(
                    () -> {
                        for (long began = start; began - start < time.toNanos(); began = System.nanoTime()) {
                            try {
                                shape.call.accept(clients.get(number % CLIENTS), shape);
                                nanos.add(System.nanoTime() - began);
                            } catch (TwinlogException e) {
                                failed.increment();
                            }
                        }
                    },
                    Thread::startVirtualThread))
            .toList();
    callers.forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - start) / 1e9;
    double[] ms = nanos.stream().mapToDouble(each -> each / 1e6).sorted().toArray();
    return "%,8.0f a second   p50 %7.2f   p99 %7.2f   slowest %7.1f ms   failed %d"
            .formatted(ms.length / seconds, ms[ms.length / 2], ms[ms.length * 99 / 100], ms[ms.length - 1], failed.sum());
}

void transfer(Twinlog db, Shape shape) {
    move(db, shape, shape.anyRow(), shape.anyRow());
}

/** Each order of magnitude of row numbers is drawn equally often, which is close to Zipf's law. */
void skewedTransfer(Twinlog db, Shape shape) {
    move(db, shape, (long) Math.pow(shape.rows, ThreadLocalRandom.current().nextDouble()) - 1, shape.anyRow());
}

void move(Twinlog db, Shape shape, long from, long to) {
    if (from == to) {
        move(db, shape, from, shape.anyRow());
        return;
    }
    db.transact(tx -> {
        long left = amount(tx, shape, from);
        long right = amount(tx, shape, to);
        tx.put(shape.table(), key(from).and("amount", left - 1));
        return tx.put(shape.table(), key(to).and("amount", right + 1));
    });
}

/** The other row is not read. It is there so that a lost update shows in the sum. */
void rewriteFirstRow(Twinlog db, Shape shape) {
    long other = Math.max(1, shape.anyRow());
    db.transact(tx -> {
        tx.put(shape.table(), key(0).and("amount", amount(tx, shape, 0) + 1));
        return tx.add(shape.table(), key(other), "amount", -1);
    });
}

void readOwnWrite(Twinlog db, Shape shape) {
    long id = shape.anyRow();
    db.transact(tx -> {
        tx.put(shape.table(), key(id).and("amount", amount(tx, shape, id) + 1));
        return tx.put(shape.table(), key(id).and("amount", amount(tx, shape, id) - 1));
    });
}

void scanAndWrite(Twinlog db, Shape shape) {
    long first = shape.anyRow() / GROUP_ROWS * GROUP_ROWS;
    db.transact(tx -> {
        List<Row> rows = tx.scan(Scan.of(shape.table()).prefix(with("part", first / GROUP_ROWS))).rows();
        tx.put(shape.table(), key(first).and("amount", rows.get(0).getLong("amount") - 1));
        return tx.put(shape.table(), key(first + 1).and("amount", rows.get(1).getLong("amount") + 1));
    });
}

void transferOrAudit(Twinlog db, Shape shape) {
    if (ThreadLocalRandom.current().nextInt(100) == 0) {
        audit(db, shape);
    } else {
        transfer(db, shape);
    }
}

void transferMany(Twinlog db, Shape shape, int pairs) {
    long[] ids = LongStream.generate(shape::anyRow).distinct().limit(2L * pairs).toArray();
    db.transact(tx -> {
        for (int i = 0; i < ids.length; i++) {
            tx.put(shape.table(), key(ids[i]).and("amount", amount(tx, shape, ids[i]) + (i % 2 == 0 ? 1 : -1)));
        }
        return ids;
    });
}

void audit(Twinlog db, Shape shape) {
    long total = db.transact(tx -> {
                long sum = 0;
                for (long part = 0; part * GROUP_ROWS < shape.rows; part += 500) {
                    Scan scan = Scan.of(shape.table()).from(with("part", part)).to(with("part", part + 500));
                    sum += tx.scan(scan.limit(500 * GROUP_ROWS)).rows().stream()
                            .mapToLong(row -> row.getLong("amount"))
                            .sum();
                }
                return sum;
            })
            .value();
    if (total != 0) {
        throw new AssertionError(shape.name + ": the amounts add up to " + total);
    }
}

long amount(Transaction tx, Shape shape, long id) {
    return tx.getForUpdate(shape.table(), key(id)).orElseThrow().getLong("amount");
}

Columns key(long id) {
    return with("part", id / GROUP_ROWS).and("id", id);
}
