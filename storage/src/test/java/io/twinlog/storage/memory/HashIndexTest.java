package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashIndexTest {
    /** Neighbouring hashes are the worst that someone who knew the seed could choose. */
    @ParameterizedTest
    @CsvSource({"0, 1", "536865912, 1", "268433000, 1", "0, 1000", "7, 107374"})
    void bunchedHashesStayCorrectAndSmall(int first, int stride) {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = store.createHashed();
            ByteSink sink = new ByteSink();
            long emptyBytes = store.usedBytes();
            List<RowKey> keys = new ArrayList<>(IntStream.range(0, 5000)
                    .mapToObj(i -> keyWithHash(first + i * stride))
                    .toList());
            Collections.shuffle(keys, new Random(first));
            keys.forEach(key -> table.put(key, key.array(), 0, key.length(), sink));
            assertThat(store.usedBytes() - (long) keys.size() * SizeClass.MIN_BYTES)
                    .isLessThan(50 * emptyBytes);

            Collections.shuffle(keys, new Random(stride));
            for (RowKey key : keys) {
                sink.truncate(0);
                table.remove(key, sink);
                assertThat(sink.toByteArray()).isEqualTo(key.array());
                assertThat(table.get(key, sink)).isEqualTo(MemoryTable.ABSENT);
            }
            assertThat(store.usedBytes()).isEqualTo(emptyBytes);
        }
    }

    private static RowKey keyWithHash(int hash) {
        return new RowKey(ByteBuffer.allocate(Integer.BYTES).putInt(hash).array(), 0, Integer.BYTES, hash);
    }
}
