package io.twinlog.measure.tables;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowColumns;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Puts and deletes rows at random on one thread, as a follower does, and prints what an index or leases add to each write. */
@Command(name = "upkeep", description = "Measures what indexes and leases cost the memory tables.")
public final class UpkeepBenchmark implements Callable<Integer> {
    private static final int KEYS = 2_000_000;
    private static final int KEY_LETTERS = 24;
    private static final int BATCH = 128;
    private static final int WARM_UP_BATCHES = 36_000;
    private static final int ROUNDS = 200;
    private static final int BATCHES_PER_ROUND = 150;
    private static final int GROUPS = 1000;
    private static final int FIRST_LEASE = 1000;
    private static final byte[] FILLER = new byte[80];

    @Option(names = "--ordered", description = "Use an ordered table.")
    private boolean ordered;

    @Option(names = "--index", description = "Index a column that has 1,000 values.")
    private boolean indexed;

    @Option(names = "--leases", description = "Write each row under one of this many leases.")
    private int leases;

    private final SplittableRandom random = new SplittableRandom();
    private final BitSet present = new BitSet();
    private final ByteSink images = new ByteSink(1 << 16);
    private final ByteSink old = new ByteSink();
    private final RowKey[] keys = Stream.generate(RowKey::new).limit(BATCH).toArray(RowKey[]::new);
    private final int[] numbers = new int[BATCH];
    private final int[] valueLengths = new int[BATCH];
    private final int[] oldLengths = new int[BATCH];

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new UpkeepBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        try (MemoryStore store = new MemoryStore(random.nextLong());
                TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
            store.keepLeaseRows(store.createOrdered());
            MemoryTable table = ordered ? store.createOrdered() : store.createHashed();
            MemoryTable counted =
                    indexed ? store.createIndex(table, UpkeepBenchmark::appendGroup, Limits.KEY_BYTES) : table;
            nanosPerWrite(table, access, WARM_UP_BATCHES);
            double[] rounds = DoubleStream.generate(() -> nanosPerWrite(table, access, BATCHES_PER_ROUND))
                    .limit(ROUNDS)
                    .sorted()
                    .toArray();
            System.out.printf(
                    "%.0f ns a write (%.0f in the best rounds), %.1f B a row%n",
                    rounds[ROUNDS / 2], rounds[ROUNDS / 50], store.usedBytes() / (double) table.rowCount());
            return counted.rowCount() == present.cardinality() ? 0 : 1;
        }
    }

    private static void appendGroup(RowColumns row, ByteSink out) {
        if (row.has(0)) {
            row.appendColumn(0, out);
        }
    }

    private double nanosPerWrite(MemoryTable table, TableAccess access, int batches) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long nanos = 0;
        for (int batch = 0; batch < batches; batch++) {
            draw(table);
            long start = threads.getCurrentThreadCpuTime();
            write(table, access);
            nanos += threads.getCurrentThreadCpuTime() - start;
            for (int i = 0; i < BATCH; i++) {
                if (present.get(numbers[i]) != (oldLengths[i] >= 0)) {
                    throw new IllegalStateException("a write found the wrong row");
                }
                present.set(numbers[i], valueLengths[i] >= 0);
            }
        }
        return nanos / (double) batches / BATCH;
    }

    /** Each value follows its key. */
    private void draw(MemoryTable table) {
        images.clear();
        for (int i = 0; i < BATCH; i++) {
            numbers[i] = random.nextInt(KEYS);
            int keyAt = images.size();
            SplittableRandom letters = new SplittableRandom(numbers[i]);
            for (int letter = 0; letter < KEY_LETTERS; letter++) {
                images.writeByte(letters.nextInt('a', 'z'));
            }
            keys[i].set(images.array(), keyAt, KEY_LETTERS, table.hash(images.array(), keyAt, KEY_LETTERS));
            images.writeVarLong(leases == 0 ? 0 : FIRST_LEASE + random.nextInt(leases));
            images.writeByte(Values.INT64)
                    .writeLong(random.nextInt(GROUPS))
                    .writeByte(Values.BYTES)
                    .writeBytes(FILLER);
            valueLengths[i] = random.nextBoolean() ? MemoryTable.ABSENT : images.size() - keyAt - KEY_LETTERS;
        }
    }

    private void write(MemoryTable table, TableAccess access) {
        old.clear();
        for (int i = 0; i < BATCH; i++) {
            access.willWrite(table, keys[i], images.array(), keys[i].offset() + KEY_LETTERS, valueLengths[i]);
        }
        access.prefetch();
        for (int i = 0; i < BATCH; i++) {
            oldLengths[i] = valueLengths[i] == MemoryTable.ABSENT
                    ? access.remove(table, keys[i], old)
                    : access.put(table, keys[i], images.array(), keys[i].offset() + KEY_LETTERS, valueLengths[i], old);
            access.releaseLatches();
        }
    }
}
