package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import io.twinlog.storage.offheap.Memory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyedHashTest {
    private static final int KEYS = 1 << 18;
    private static final int MARGIN = 24;

    static Stream<IntFunction<byte[]>> regularKeys() {
        return Stream.of(
                i -> ByteBuffer.allocate(4).putInt(i).array(),
                i -> ByteBuffer.allocate(8).putLong((long) i << 40).array(),
                i -> ByteBuffer.allocate(16).putLong(i % 512).putLong(i / 512).array(),
                i -> ByteBuffer.allocate(100).putInt(40, i).array(),
                i -> ("sensor-" + i + "/building-7").getBytes(StandardCharsets.UTF_8));
    }

    /** A random function gives a chi-squared of 1023 +- 45 here, and 64 +- 8 pairs of equal tags. */
    @ParameterizedTest
    @MethodSource("regularKeys")
    void spreadsRegularKeysLikeRandomOnes(IntFunction<byte[]> keys) {
        for (long seed = 0; seed < 4; seed++) {
            KeyedHash hasher = new KeyedHash(seed);
            int[] tags = IntStream.range(0, KEYS)
                    .map(i -> tag(hasher, keys.apply(i)))
                    .toArray();
            for (int shift : new int[] {0, 10, KeyedHash.TAG_BITS - 10}) {
                int[] counts = new int[1024];
                Arrays.stream(tags).forEach(tag -> counts[(tag >>> shift) % counts.length]++);
                double mean = (double) KEYS / counts.length;
                assertThat(Arrays.stream(counts)
                                .mapToDouble(count -> (count - mean) * (count - mean) / mean)
                                .sum())
                        .isLessThan(1300);
            }
            assertThat(KEYS - Arrays.stream(tags).distinct().count()).isLessThan(115);
        }
    }

    @Test
    void everyBitAndTheLengthCountButTheSurroundingsDoNot() {
        KeyedHash hasher = new KeyedHash(1);
        Set<Long> seen = new HashSet<>();
        for (int length = 0; length <= 50; length++) {
            assertThat(seen.add(hasher.hash(new byte[length], 0, length))).isTrue();
            for (int bit = 0; bit < length * Byte.SIZE; bit++) {
                byte[] key = new byte[length];
                key[bit / Byte.SIZE] = (byte) (1 << (bit % Byte.SIZE));
                byte[] surrounded = KeyShape.noise(bit, 3 + length + bit % 10);
                System.arraycopy(key, 0, surrounded, 3, length);
                assertThat(hasher.hash(surrounded, 3, length)).isEqualTo(hasher.hash(key, 0, length));
                assertThat(seen.add(hasher.hash(key, 0, length))).isTrue();
            }
        }
    }

    @Test
    void keysThatCollideUnderOneSeedDoNotUnderAnother() {
        KeyedHash first = new KeyedHash(1);
        KeyedHash second = new KeyedHash(2);
        Map<Integer, byte[]> keysByTag = new HashMap<>();
        int pairs = 0;
        for (int i = 0; i < KEYS; i++) {
            byte[] key = KeyShape.SINGLE_ROW_GROUPS.key(i);
            byte[] rival = keysByTag.put(tag(first, key), key);
            if (rival != null) {
                pairs++;
                assertThat(tag(second, key)).isNotEqualTo(tag(second, rival));
            }
        }
        assertThat(pairs).isPositive();
    }

    @Test
    void hashingWhileCopyingGivesTheSameHashAndTouchesOnlyItsOwnBytes() {
        SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
        KeyedHash hasher = new KeyedHash(random.nextLong());
        int chunk = ChunkSupply.SHARED.takeUntouched();
        long start = AddressSpace.startOf(chunk);
        try {
            for (int length = 0; length <= 300; length++) {
                byte[] source = noise(random, length);
                byte[] expected = noise(random, length);
                int from = random.nextInt(MARGIN + 1);
                int to = random.nextInt(MARGIN + 1);
                long hash = hasher.hash(source, from, length);
                byte[] actual = expected.clone();
                Memory.write(start, expected, 0, expected.length);
                System.arraycopy(source, from, expected, to, length);

                assertThat(hasher.hashWhileWriting(source, from, length, start + to))
                        .isEqualTo(hash);
                assertThat(hasher.hashWhileReading(start + to, actual, to, length))
                        .isEqualTo(hash);

                assertThat(actual).as("read, of %d", length).isEqualTo(expected);
                Memory.read(start, actual, 0, actual.length);
                assertThat(actual).as("written, of %d", length).isEqualTo(expected);
            }
        } finally {
            ChunkSupply.SHARED.giveBack(chunk);
        }
    }

    private static byte[] noise(SplittableRandom random, int length) {
        byte[] bytes = new byte[length + MARGIN];
        random.nextBytes(bytes);
        return bytes;
    }

    private static int tag(KeyedHash hasher, byte[] key) {
        return hasher.tag(key, 0, key.length);
    }
}
