package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.CheckedTable.Kind;
import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import io.twinlog.storage.offheap.Memory;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmallRowTest {
    /** Sizes cross the limit of a small row both ways, and a third of the values are cut short or have a byte changed. */
    @ParameterizedTest
    @EnumSource
    void everyValueComesBackAsItWas(Kind kind) {
        Random random = new Random(kind.name().hashCode());
        try (MemoryStore store = new MemoryStore(1)) {
            CheckedTable checked = new CheckedTable(store, 1, kind);
            for (int step = 0; step < 60_000; step++) {
                byte[] key = KeyShape.FRAMED.key(random.nextInt(1200));
                byte[] value = damaged(columns(random), random);
                checked.put(key, value);
                checked.get(key);
                ByteSink peeked = new ByteSink(0);
                store.access().peek(checked.table, new RowKey(key), peeked);
                assertThat(peeked.toByteArray()).isEqualTo(value);
                assertThat(store.access().get(checked.table, new RowKey(key), false, null))
                        .isEqualTo(value.length);
            }
            checked.checkAll();
        }
    }

    @Test
    void aRowOfAnIdAndTwoColumnsTakesEightBytesBesideThem() {
        try (MemoryStore store = new MemoryStore(1)) {
            CheckedTable checked = new CheckedTable(store, 1, Kind.HASHED_BY_KEY);
            long before = store.usedBytes();
            byte[] columns = Values.encode(List.of(Value.of(new byte[16]), Value.of(7)));
            checked.put(
                    Keys.encode(List.of(Value.of("x".repeat(31)))),
                    new ByteSink().writeVarLong(300).writeRaw(columns).toByteArray());
            assertThat(store.usedBytes() - before).isEqualTo(31 + 16 + 1 + 8);
        }
    }

    @Test
    void theRowsOfTablesWhoseNumbersDoNotFitStayTheirs() {
        try (MemoryStore store = new MemoryStore(1)) {
            List<CheckedTable> tables = IntStream.rangeClosed(0, SmallRow.MAX_OWNER + 2)
                    .mapToObj(_ -> new CheckedTable(store, 1, Kind.HASHED_BY_KEY))
                    .toList();
            long emptyBytes = tables.getFirst().table.usedBytes();
            byte[] key = KeyShape.FRAMED.key(6);
            tables.forEach(checked -> checked.put(key, key));
            tables.forEach(checked -> checked.remove(key));
            assertThat(tables).allMatch(checked -> checked.table.usedBytes() == emptyBytes);
        }
    }

    /** A guess may read a row that is being overwritten, and the copy is not checked word by word. */
    @Test
    void unpackingNoiseStaysWithinItsSink() {
        int chunk = ChunkSupply.SHARED.takeUntouched();
        Random random = new Random(1);
        try {
            for (int round = 0; round < 20_000; round++) {
                byte[] noise = new byte[1024];
                for (int i = 0; i < noise.length; i++) {
                    noise[i] = (byte) (round % 2 == 0 ? random.nextInt() : 238 + random.nextInt(4));
                }
                noise[0] &= (byte) (round % 10 == 1 ? 0xFF : 0x7F);
                Memory.write(AddressSpace.startOf(chunk), noise, 0, noise.length);
                ByteSink sink = new ByteSink(2048);
                PackedValue.append(AddressSpace.startOf(chunk), random.nextInt(noise.length), sink);
                assertThat(Arrays.copyOfRange(sink.array(), PackedValue.MOST_UNPACKED_BYTES, 2048))
                        .isEqualTo(new byte[2048 - PackedValue.MOST_UNPACKED_BYTES]);
            }
        } finally {
            ChunkSupply.SHARED.giveBack(chunk);
        }
    }

    /** A thread that weeds its list of a lease's rows would drop this one, and the writer would not list it again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void aRowsLeaseCanBeReadWhileItIsOverwritten(int columnBytes) {
        try (MemoryStore store = new MemoryStore(1)) {
            store.keepLeaseRows(store.createOrdered());
            MemoryTable table = store.createHashed();
            RowKey key = new RowKey(new byte[18]);
            byte[] value = new ByteSink()
                    .writeVarLong(300)
                    .writeRaw(new byte[columnBytes])
                    .toByteArray();
            table.put(key, value, 0, value.length, new ByteSink());
            store.access().peek(table, key, new ByteSink());
            long row = store.access().peekedRow;
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() ->
                    IntStream.range(0, 300_000).forEach(_ -> table.put(key, value, 0, value.length, new ByteSink())));

            Set<Long> leases = new HashSet<>();
            do {
                leases.add(table.set.ownersAllocator.leaseRows.leaseOf(row));
            } while (!writer.isDone());

            writer.join();
            assertThat(leases).containsExactly(300L);
        }
    }

    private static byte[] columns(Random random) {
        ByteSink value = new ByteSink().writeVarLong(random.nextLong() >>> random.nextInt(1, Long.SIZE));
        for (int left = random.nextInt(random.nextInt(20) == 0 ? 60 : 6); left > 0; left--) {
            int length = random.nextInt(random.nextInt(8) == 0 ? 140 : 20);
            Values.write(
                    switch (random.nextInt(7)) {
                        case 0 -> Value.NULL;
                        case 1 -> Value.of("t".repeat(length));
                        case 2 -> Value.of(KeyShape.noise(random.nextLong(), length));
                        case 3 -> Value.of(random.nextGaussian());
                        case 4 -> Value.of(random.nextBoolean());
                        default -> Value.of(random.nextLong() >> random.nextInt(Long.SIZE));
                    },
                    value);
        }
        return value.toByteArray();
    }

    private static byte[] damaged(byte[] value, Random random) {
        int how = random.nextInt(6);
        if (how == 0) {
            value[random.nextInt(value.length)] = (byte) random.nextInt(random.nextBoolean() ? 6 : 256);
        }
        return how == 1 ? Arrays.copyOf(value, random.nextInt(value.length)) : value;
    }
}
