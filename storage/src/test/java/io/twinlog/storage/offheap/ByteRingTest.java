package io.twinlog.storage.offheap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteRingTest {
    @Test
    void keepsTheNewestRecordsThatFit() {
        SplittableRandom random = new SplittableRandom(1);
        for (int capacity : List.of(1000, 40_000, 6 << 20)) {
            try (ByteRing ring = new ByteRing(capacity)) {
                TreeMap<Long, byte[]> kept = new TreeMap<>();
                long index = 0;
                for (int step = 0; step < 2000; step++) {
                    index += 1 + random.nextInt(3);
                    byte[] record =
                            new byte[random.nextInt(random.nextInt(50) == 0 ? capacity * 5 / 4 : capacity / 100)];
                    random.nextBytes(record);
                    ring.append(index, record);
                    kept.put(index, record);
                    kept.headMap(ring.evictedUpTo(), true).clear();

                    long probe = index - random.nextInt(40);
                    assertThat(ring.get(probe)).isEqualTo(kept.get(probe));
                    assertThat(ring.bytesAfter(probe)).isEqualTo(size(kept.tailMap(probe, false)));
                    assertThat(ring.sizeInBytes()).isEqualTo(size(kept)).isLessThanOrEqualTo(capacity);
                    assertThat(kept.containsKey(index)).isEqualTo(record.length <= capacity);
                }
            }
        }
    }

    @Test
    void givesMemoryBackWhenItShrinksAndKeepsTheNewest() {
        try (ByteRing ring = new ByteRing(40 << 20)) {
            SplittableRandom random = new SplittableRandom(2);
            TreeMap<Long, byte[]> kept = new TreeMap<>();
            long capacity = 40 << 20;
            for (long index = 1; index < 2000; index++) {
                if (index % 200 == 0) {
                    capacity = random.nextLong(1 << 20, 40 << 20);
                    ring.resize(capacity);
                }
                byte[] record = new byte[random.nextInt(500_000)];
                random.nextBytes(record);
                ring.append(index, record);
                kept.put(index, record);
                kept.headMap(ring.evictedUpTo(), true).clear();

                assertThat(ring.get(kept.firstKey()))
                        .isEqualTo(kept.firstEntry().getValue());
                assertThat(ring.reservedBytes()).isLessThan(capacity + 2 * Chunks.BYTES);
            }
        }
    }

    @Test
    void evictsNothingUntilItIsFull() {
        try (ByteRing ring = new ByteRing(100_000)) {
            IntStream.rangeClosed(1, 101).forEach(index -> ring.append(index, new byte[1000]));
            assertThat(ring.firstIndex()).isEqualTo(2);
            assertThat(ring.lastIndex()).isEqualTo(101);
        }
    }

    @Test
    void indexesStartAgainOnlyAfterAClear() {
        try (ByteRing ring = new ByteRing(1000)) {
            ring.append(7, new byte[1]);
            assertThatIllegalArgumentException().isThrownBy(() -> ring.append(7, new byte[1]));
            ring.clear();
            ring.append(1, new byte[] {5});
            assertThat(ring.get(1)).containsExactly(5);
            assertThat(ring.get(7)).isNull();
        }
    }

    private static long size(Map<Long, byte[]> records) {
        return records.values().stream().mapToLong(record -> record.length).sum();
    }
}
