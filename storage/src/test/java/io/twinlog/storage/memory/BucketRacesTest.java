package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.TableAccess.Mode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races whose windows are too narrow for random work to hit. Keys carry chosen hashes, to put them where they meet. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketRacesTest {
    private static final byte[] VALUE = new byte[8];

    /** The tree's entry keeps moving to an overflow line and back, so a search that does not check can miss it. */
    @Test
    void aKeyInATreeCanBeWrittenAgainWhileAnotherHoldsItsBucket() {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = withChosenHashes(store);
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
            List<MemoryTable> tables = List.of(withChosenHashes(store), withChosenHashes(store));
            RowKey steady = key(HashIndex.HASH_LIMIT - 1, 0);
            ByteSink sink = new ByteSink();
            // A tree, so that its readers do not latch the bucket and prevent the splits.
            IntStream.range(0, 200).forEach(i -> put(store.access(), tables.getFirst(), key(steady.hash(), i), sink));
            readWhileReshaping(store, tables, steady);
        }
    }

    /** Its readers latch the bucket, so the segments change only between their reads. */
    @Test
    void soIsOneInATableThatIsHashedOnWholeKeys() {
        try (MemoryStore store = new MemoryStore(1)) {
            List<MemoryTable> tables = List.of(store.createHashed(), store.createHashed());
            RowKey steady = KeyShape.withHashesBetween(
                            tables.getFirst(), HashIndex.HASH_LIMIT / 2, HashIndex.HASH_LIMIT, 1)
                    .getFirst();
            put(store.access(), tables.getFirst(), steady, new ByteSink());
            readWhileReshaping(store, tables, steady);
        }
    }

    private static void readWhileReshaping(MemoryStore store, List<MemoryTable> tables, RowKey steady) {
        TableAccess reshaper = store.newAccess(Mode.LATCHING);
        ByteSink sink = new ByteSink();
        List<RowKey> bunch = bunchFor(tables.getFirst());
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

    /** Enough keys of one bucket to split its segment. */
    private static List<RowKey> bunchFor(MemoryTable table) {
        return table.hashesWholeKeys
                ? KeyShape.withHashesBetween(table, 0, 30 << 13, 30)
                : IntStream.range(0, 30).mapToObj(i -> key(i << 13, 0)).toList();
    }

    /** The same race, with the reader held up just after it has read the directory. The stranger's latch looks sound. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBucketIsNotTrustedOnceItsSegmentHasPassedToAnotherTable(boolean wholeKeys) {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = wholeKeys ? store.createHashed() : withChosenHashes(store);
            HashIndex index = Objects.requireNonNull(table.index);
            KeyCursor reader = new KeyCursor(new HeldLatches(1, 0), new LeafHints(table.set));
            long entry = index.segmentOf(0);
            assertTrue(reader.readBucket(index, 0, entry));

            bunchFor(table).forEach(key -> put(store.access(), table, key, new ByteSink()));
            // The splits have freed that segment, and a new table takes a freed one.
            IntStream.range(0, 30).forEach(_ -> withChosenHashes(store));
            assertFalse(Latch.isChanging(Latch.read(HashIndex.bucketIn(entry, 0))));
            assertNotEquals(entry, index.segmentOf(0));

            assertFalse(reader.readBucket(index, 0, entry));
        }
    }

    /** A table that is hashed on whole keys has no trees, and may work a row's hash out again. */
    private static MemoryTable withChosenHashes(MemoryStore store) {
        return store.createHashed((_, _, _) -> Integer.BYTES);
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
