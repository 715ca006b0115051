package io.twinlog.core.memory;

import static io.twinlog.core.memory.MemoryTable.ABSENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.twinlog.core.memory.TableAccess.Mode;
import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Races whose windows are too narrow for random work to hit. Keys carry chosen hashes, to put them where they meet. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketRacesTest {
    private static final byte[] VALUE = new byte[8];

    /** The tree's entry keeps moving to an overflow line and back, so a search that does not check can miss it. */
    @Test
    void aKeyInATreeCanBeWrittenAgainWhileAnotherHoldsItsBucket() {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = store.createHashed();
            ByteSink sink = new ByteSink();
            IntStream.range(1, Bucket.CELLS).forEach(hash -> put(store.access(), table, key(hash, 0), sink));
            IntStream.range(0, 200).forEach(i -> put(store.access(), table, key(Bucket.CELLS, i), sink));
            TableAccess holder = store.newAccess(Mode.LATCHING);
            TableAccess writer = store.newAccess(Mode.LATCHING);
            ByteSink holdersSink = new ByteSink();
            RowKey neighbour = key(Bucket.CELLS + 1, 0);
            RowKey written = key(Bucket.CELLS, 0);
            put(writer, table, written, sink);
            race(1_000_000, _ -> assertEquals(VALUE.length, put(writer, table, written, sink)), List.of(_ -> {
                assertEquals(ABSENT, put(holder, table, neighbour, holdersSink));
                holder.remove(table, neighbour, holdersSink);
            }));
        }
    }

    /** One table's freed segments are the other's next ones, so a reader that is held up finds a stranger's bucket. */
    @Test
    void aRowIsFoundWhileSegmentsAreFreedAndUsedAgain() {
        try (MemoryStore store = new MemoryStore(1)) {
            List<MemoryTable> tables = List.of(store.createHashed(), store.createHashed());
            RowKey steady = key(HashIndex.HASH_LIMIT - 1, 0);
            ByteSink sink = new ByteSink();
            // A tree, so that its readers do not latch the bucket and prevent the splits.
            IntStream.range(0, 200).forEach(i -> put(store.access(), tables.getFirst(), key(steady.hash(), i), sink));
            TableAccess reshaper = store.newAccess(Mode.LATCHING);
            List<RowKey> bunch =
                    IntStream.range(0, 30).mapToObj(i -> key(i << 15, 0)).toList();
            List<IntConsumer> readers = IntStream.range(0, 6)
                    .mapToObj(_ -> reader(store.newAccess(Mode.LATCHING), tables.getFirst(), steady))
                    .toList();
            race(
                    4000,
                    turn -> {
                        MemoryTable table = tables.get(turn % 2);
                        bunch.forEach(key -> put(reshaper, table, key, sink));
                        bunch.forEach(key -> reshaper.remove(table, key, sink));
                        reshaper.releaseLatches();
                    },
                    readers);
        }
    }

    private static IntConsumer reader(TableAccess access, MemoryTable table, RowKey key) {
        ByteSink sink = new ByteSink();
        return _ -> {
            sink.truncate(0);
            assertNotEquals(ABSENT, access.get(table, key, false, sink));
            access.releaseLatches();
        };
    }

    /** Repeats each of the others on a thread of its own, until the first has had its turns. */
    private static void race(int turns, IntConsumer first, List<IntConsumer> others) {
        AtomicBoolean over = new AtomicBoolean();
        var running = others.stream()
                .map(other -> CompletableFuture.runAsync(
                        () -> IntStream.iterate(0, _ -> !over.get(), turn -> turn + 1)
                                .forEach(other),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
        try {
            IntStream.range(0, turns).forEach(first);
        } finally {
            over.set(true);
            running.forEach(CompletableFuture::join);
        }
    }

    private static int put(TableAccess access, MemoryTable table, RowKey key, ByteSink sink) {
        sink.truncate(0);
        return access.put(table, key, VALUE, 0, VALUE.length, sink);
    }

    private static RowKey key(int hash, int number) {
        return new RowKey(ByteBuffer.allocate(8).putInt(hash).putInt(number).array(), 0, 8, hash);
    }
}
