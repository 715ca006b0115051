package io.twinlog.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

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
        Heap heap = new Heap();
        heap.admit(0);
        HashIndex index = new HashIndex(heap, 0);
        long emptyBytes = heap.usedBytes();
        List<Integer> hashes = new ArrayList<>(
                IntStream.range(0, 5000).mapToObj(i -> first + i * stride).toList());
        Collections.shuffle(hashes, new Random(first));
        hashes.forEach(hash -> index.insert(index.seek(hash), hash, blockFor(hash)));
        assertThat(heap.usedBytes()).isLessThan(50 * emptyBytes);

        Collections.shuffle(hashes, new Random(stride));
        for (int hash : hashes) {
            assertThat(HashIndex.blockAt(index.seek(hash), hash)).isEqualTo(blockFor(hash));
            index.remove(index.seek(hash), hash);
            assertThat(HashIndex.blockAt(index.seek(hash), hash)).isZero();
        }
        assertThat(heap.usedBytes()).isEqualTo(emptyBytes);
        heap.abandonChunks(Integer.MAX_VALUE);
    }

    private static long blockFor(int hash) {
        return (hash + 1L) * Long.BYTES;
    }
}
