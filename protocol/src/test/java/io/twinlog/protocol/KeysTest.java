package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class KeysTest {
    /** Zeros, ones and 255s are the bytes that the encoding treats specially. */
    @Provide
    Arbitrary<byte[]> awkwardBytes() {
        return Arbitraries.of((byte) 0, (byte) 1, (byte) 2, (byte) 0x80, (byte) 0xFF)
                .array(byte[].class)
                .ofMaxSize(20);
    }

    @Property(seed = "1")
    void keysSortAsTheirColumnsDo(
            @ForAll("awkwardBytes") byte[] a,
            @ForAll long aNumber,
            @ForAll("awkwardBytes") byte[] b,
            @ForAll long bNumber) {
        int expected = Arrays.equals(a, b) ? Long.compare(aNumber, bNumber) : Arrays.compareUnsigned(a, b);
        assertThat(order(List.of(Value.of(a), Value.of(aNumber)), List.of(Value.of(b), Value.of(bNumber))))
                .isEqualTo(Integer.signum(expected));
    }

    @Property(seed = "2")
    void doublesSortByValue(@ForAll double a, @ForAll double b) {
        assertThat(order(List.of(Value.of(a)), List.of(Value.of(b))))
                .isEqualTo(Integer.signum(Double.compare(a + 0.0, b + 0.0)));
    }

    @Property(seed = "3")
    void keysDecodeToTheirColumns(
            @ForAll("awkwardBytes") byte[] bytes, @ForAll long number, @ForAll double real, @ForAll boolean flag) {
        List<Value> columns = List.of(
                Value.of(bytes), Value.NULL, Value.of(number), Value.of("a\0é"), Value.of(real + 0.0), Value.of(flag));
        assertThat(Keys.decode(Keys.encode(columns))).isEqualTo(columns);
    }

    @Test
    void zerosAreEscapedAlikeHoweverManyAndWhereverTheyAre() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] others = {1, 2, (byte) 0x80, (byte) 0xFF};
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = new byte[random.nextInt(70)];
            int zerosInTen = random.nextInt(11);
            ByteSink expected = new ByteSink().writeByte(Values.BYTES);
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = random.nextInt(10) < zerosInTen ? 0 : others[random.nextInt(others.length)];
                expected.writeRaw(bytes[i] == 0 ? new byte[] {0, (byte) 0xFF} : new byte[] {bytes[i]});
            }
            byte[] column = expected.writeByte(0).writeByte(1).toByteArray();
            List<Value> twice = List.of(Value.of(bytes), Value.of(bytes));

            byte[] key = Keys.encode(twice);

            assertThat(key).isEqualTo(expected.toByteArrayWith(column));
            assertThat(Keys.columnEnd(key, 0)).isEqualTo(column.length);
            assertThat(Keys.decode(key)).isEqualTo(twice);
        }
    }

    @Property(seed = "4")
    void aPrefixRangeHoldsOnlyKeysWithThatColumn(
            @ForAll("awkwardBytes") byte[] a, @ForAll("awkwardBytes") byte[] suffix) {
        byte[] longer = new ByteSink().writeRaw(a).writeRaw(suffix).toByteArray();
        byte[] prefix = Keys.encode(List.of(Value.of(a)));
        byte[] key = Keys.encode(List.of(Value.of(longer), Value.of(true)));
        boolean inRange =
                Arrays.compareUnsigned(prefix, key) <= 0 && Arrays.compareUnsigned(key, Keys.endOfPrefix(prefix)) < 0;
        assertThat(inRange).isEqualTo(suffix.length == 0);
    }

    @Test
    void theQuickWayGivesTheSameKeyOrNone() {
        for (int length = 0; length < 140; length++) {
            for (int zeroAt = -1; zeroAt < length; zeroAt++) {
                byte[] bytes = new byte[length];
                for (int at = 0; at < length; at++) {
                    bytes[at] = (byte) (at == zeroAt ? 0 : 1 + 127 * at % 255);
                }
                List<Value> column = List.of(Value.of(bytes));
                boolean isUsual = length >= 8 && length < 128 && zeroAt < 0;
                ByteSink key = new ByteSink(0);

                assertThat(Keys.appendIfUsual(Values.encode(column), 0, key)).isEqualTo(isUsual);
                assertThat(key.toByteArray()).isEqualTo(isUsual ? Keys.encode(column) : new byte[0]);
            }
        }
    }

    @Test
    void bothZerosAreOneKey() {
        assertThat(order(List.of(Value.of(-0.0)), List.of(Value.of(0.0)))).isZero();
    }

    private static int order(List<Value> a, List<Value> b) {
        return Integer.signum(Arrays.compareUnsigned(Keys.encode(a), Keys.encode(b)));
    }
}
