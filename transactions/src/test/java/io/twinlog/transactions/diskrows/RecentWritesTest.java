package io.twinlog.transactions.diskrows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes, forgets and scans in random order, and compares every read with a plain map. */
class RecentWritesTest {
    private record Written(long diskIndex, byte @Nullable [] row) {}

    private final MemoryStore store = new MemoryStore(1);
    private final NavigableMap<byte[], Written> written = new TreeMap<>(Arrays::compareUnsigned);
    private final Random random = new Random(5);

    @AfterEach
    void close() {
        store.close();
    }

    /** The smaller tape has chunks that rows straddle, and the larger takes many steps to put a table in order. */
    @ParameterizedTest
    @ValueSource(ints = {5_000, 3_000_000})
    void itHasTheLastWriteOfEachRowAboveItsFloor(int maxBytes) {
        int scans = 0;
        int refusals = 0;
        try (RecentWrites recent = new RecentWrites(store, maxBytes)) {
            for (long index = 1; index <= 60_000; index++) {
                int table = 1 + random.nextInt(3);
                write(recent, index, table);
                assertFindsLikeTheMap(recent, table, anyKey());
                if (recent.hasKeysToOrder()) {
                    recent.orderSome();
                }
                if (random.nextInt(4_000) == 0) {
                    recent.forgetSomeThrough(index - random.nextInt(5_000));
                } else if (random.nextInt(20_000) == 0) {
                    recent.restartAt(index);
                }
                // Scans come in bursts, so that tables go out of order in between.
                if (index % 5_000 < 300 && random.nextInt(10) == 0) {
                    refusals += recent.canScan(table) ? 0 : 1;
                    while (recent.hasKeysToOrder() && random.nextBoolean()) {
                        recent.orderSome();
                    }
                    scans += recent.canScan(table) ? assertScansLikeTheMap(recent, table) : 0;
                }
                assertThat(recent.bytes()).isLessThanOrEqualTo(maxBytes);
            }
        }
        assertThat(scans).isGreaterThan(100);
        assertThat(refusals).isGreaterThan(5);
    }

    private byte[] anyKey() {
        int number = random.nextInt(random.nextBoolean() ? 5 : 3_000);
        return new ByteSink().writeInt(number).writeRaw(new byte[number % 9]).toByteArray();
    }

    private void write(RecentWrites recent, long index, int table) {
        byte[] key = anyKey();
        byte[] row = random.nextInt(5) == 0 ? null : new byte[1 + random.nextInt(300)];
        if (row != null) {
            random.nextBytes(row);
        }
        ByteSink encoded = new ByteSink();
        Writes.append(encoded, new TableRef(table, true), key, row, null);
        Writes write = new Writes(new ByteSource(encoded.toByteArray()));
        assertThat(write.next()).isTrue();
        recent.add(index, new RowKey(key, 0, key.length, store.hasher().tag(key, 0, key.length)), write);
        written.put(DiskKeys.row(table, key), new Written(index, row));
    }

    private void assertFindsLikeTheMap(RecentWrites recent, int table, byte[] key) {
        Written last = written.get(DiskKeys.row(table, key));
        ByteSink found = new ByteSink();
        int length = recent.get(table, new RowKey(key), found);
        if (last == null || last.diskIndex <= recent.floor()) {
            assertThat(length).isEqualTo(RowCache.UNKNOWN);
        } else {
            assertThat(length == Writes.NONE ? null : found.toByteArray()).isEqualTo(last.row);
        }
    }

    private int assertScansLikeTheMap(RecentWrites recent, int table) {
        byte[] from = DiskKeys.tableStart(table);
        byte[] to = DiskKeys.tableStart(table + 1);
        RowChanges.Cursor cursor = recent.between(store.access(), from, to);
        List<Integer> found = new ArrayList<>();
        for (RowChanges.Change next = cursor.after(null); next != null; next = cursor.after(next.key())) {
            found.add(hashOf(next.key(), next.value()));
        }
        assertThat(found)
                .isEqualTo(written.subMap(from, to).entrySet().stream()
                        .filter(row -> row.getValue().diskIndex > recent.floor())
                        .map(row -> hashOf(row.getKey(), row.getValue().row))
                        .toList());
        return 1;
    }

    private static int hashOf(byte[] key, byte @Nullable [] row) {
        return 31 * Arrays.hashCode(key) + Arrays.hashCode(row);
    }
}
