package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;
import static io.twinlog.storage.memory.TableAccess.BUSY;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.twinlog.protocol.ByteSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes random calls through a latching access, as a node's worker does: it undoes a call that meets a latch, and takes
 * a place in a log before it releases its latches. What it logs are the answers it got, as checks against the model.
 */
final class RandomWorker implements AutoCloseable {
    /** What the workers do for a while. */
    record Load(KeyShape shape, ToIntFunction<SplittableRandom> keys, int putPercent, int valueBytes) {}

    record Batch(long place, List<Runnable> replay) {}

    private static final byte[] START = {};

    final List<Batch> log = new ArrayList<>();
    long refusals;

    private final CheckedTable checked;
    private final MemoryTable table;
    private final TableAccess access;
    private final AtomicLong logEnd;
    private final SplittableRandom random;
    private final ByteSink sink = new ByteSink();
    private final List<Runnable> call = new ArrayList<>();
    private final List<Runnable> undo = new ArrayList<>();
    private List<Runnable> batch = new ArrayList<>();

    RandomWorker(MemoryStore store, CheckedTable checked, AtomicLong logEnd, long seed) {
        this.checked = checked;
        this.table = checked.table;
        this.access = store.newAccess(TableAccess.Mode.LATCHING);
        this.logEnd = logEnd;
        this.random = new SplittableRandom(seed);
    }

    /** Does one operation, which may end a call or a batch. Returns false if it met a latch. */
    boolean step(Load load) {
        int number = load.keys().applyAsInt(random);
        byte[] key = load.shape().key(number);
        sink.truncate(0);
        boolean done = switch (random.nextInt(20)) {
            case 0, 1 -> get(key);
            case 2 -> scan(key, load.shape().key(number + random.nextInt(40)));
            case 3 -> probe(KeyShape.groupOf(key));
            case 4 -> lookAhead(key, load);
            default -> write(key, random.nextInt(100) < load.putPercent() ? value(key, load) : null);
        };
        if (!done || random.nextInt(100) == 0) {
            refusals += done ? 0 : 1;
            undo.reversed().forEach(Runnable::run);
            call.clear();
            endBatch();
        } else if (random.nextInt(16) == 0) {
            endBatch();
        } else if (random.nextInt(4) == 0) {
            endCall();
        }
        return done;
    }

    void endBatch() {
        endCall();
        log.add(new Batch(logEnd.getAndIncrement(), batch));
        batch = new ArrayList<>();
        access.releaseLatches();
    }

    @Override
    public void close() {
        access.close();
    }

    private void endCall() {
        batch.addAll(call);
        call.clear();
        undo.clear();
    }

    private boolean get(byte[] key) {
        int length = access.get(table, new RowKey(key), random.nextInt(4) == 0, sink);
        byte[] answer = answer(length);
        call.add(() -> assertArrayEquals(checked.model.get(key), answer));
        return length != BUSY;
    }

    private boolean write(byte[] key, byte @Nullable [] value) {
        int length = store(key, value);
        if (length == BUSY) {
            assertEquals(0, sink.size());
            return false;
        }
        byte[] old = answer(length);
        call.add(() ->
                assertArrayEquals(value == null ? checked.model.remove(key) : checked.model.put(key, value), old));
        undo.add(() -> assertNotEquals(BUSY, store(key, old), "an undo met a latch"));
        return true;
    }

    private int store(byte[] key, byte @Nullable [] value) {
        return value == null
                ? access.remove(table, new RowKey(key), sink)
                : access.put(table, new RowKey(key), value, 0, value.length, sink);
    }

    private boolean scan(byte[] key, byte[] near) {
        boolean whole = checked.kind == CheckedTable.Kind.HASHED_BY_KEY || random.nextInt(4) == 0;
        boolean bounded = checked.kind == CheckedTable.Kind.ORDERED
                || Arrays.equals(KeyShape.groupOf(key), KeyShape.groupOf(near));
        byte[] from = whole ? START : key;
        byte[] to = whole ? null : bounded ? near : KeyShape.endOfGroup(key);
        byte[] after = whole ? key : null;
        int limit = 1 + random.nextInt(random.nextBoolean() ? 3 : 100);
        List<byte[]> rows = new ArrayList<>();
        RowVisitor visitor = (row, keyLength, valueLength) -> {
            rows.add(Arrays.copyOf(row, keyLength));
            rows.add(Arrays.copyOfRange(row, keyLength, keyLength + valueLength));
            return rows.size() < 2 * limit;
        };
        boolean descends = to != null && checked.kind != CheckedTable.Kind.HASHED_BY_KEY && random.nextInt(3) == 0;
        int outcome = descends
                ? access.scanDescending(table, from, to, visitor)
                : access.scan(table, from, to, after, random.nextBoolean(), visitor);
        call.add(() -> {
            List<byte[]> expected = new ArrayList<>();
            var inRange = checked.model.tailMap(key, !whole).entrySet().iterator();
            List<Map.Entry<byte[], byte[]>> found = new ArrayList<>();
            while (inRange.hasNext() && (descends || found.size() < limit)) {
                Map.Entry<byte[], byte[]> row = inRange.next();
                if (to != null && !checked.isBelow(row.getKey(), to)) {
                    break;
                }
                found.add(row);
            }
            (descends ? found.reversed() : found)
                    .stream().limit(limit).forEach(row -> expected.addAll(List.of(row.getKey(), row.getValue())));
            assertArrayEquals(expected.toArray(byte[][]::new), rows.toArray(byte[][]::new));
        });
        return outcome != BUSY;
    }

    private boolean probe(byte[] group) {
        int outcome = access.probeGroup(table, new RowKey(group), random.nextBoolean());
        if (outcome == ABSENT && checked.kind != CheckedTable.Kind.HASHED_BY_KEY) {
            call.add(() -> {
                byte[] next = checked.model.ceilingKey(group);
                assertTrue(next == null || !Arrays.equals(group, KeyShape.groupOf(next)), "the group has a row");
            });
        }
        return outcome != BUSY;
    }

    /** Prefetches other keys and then this one, whose hint the operations that follow use. */
    private boolean lookAhead(byte[] key, Load load) {
        for (int i = random.nextInt(8); i > 0; i--) {
            access.willNeed(table, new RowKey(load.shape().key(load.keys().applyAsInt(random))));
        }
        access.willNeed(table, new RowKey(key));
        access.prefetch();
        for (int i = 0; i < 20; i++) {
            sink.truncate(0);
            byte[] guess = answer(access.peek(table, new RowKey(key), sink));
            if (guess != null) {
                assertArrayEquals(value(key, guess[0], guess.length), guess, "a torn row, or another key's");
            }
        }
        sink.truncate(0);
        return get(key);
    }

    private byte @Nullable [] answer(int length) {
        return length < 0 ? null : sink.copy(sink.size() - length, length);
    }

    private byte[] value(byte[] key, Load load) {
        int length = random.nextInt(2000) == 0 ? 40_000 : load.valueBytes() + random.nextInt(16);
        return value(key, (byte) random.nextInt(), length);
    }

    /** The first byte and the length decide the rest, so a value can be checked by itself. */
    private static byte[] value(byte[] key, byte stamp, int length) {
        byte[] value = KeyShape.noise(31L * (31L * Arrays.hashCode(key) + stamp) + length, length);
        value[0] = stamp;
        return value;
    }
}
