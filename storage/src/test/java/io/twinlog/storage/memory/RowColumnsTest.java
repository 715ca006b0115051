package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowColumnsTest {
    private static final int COLUMNS = 8;
    private static final int PADDING = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final RowColumns row = new RowColumns();

    private Value randomValue() {
        return switch (random.nextInt(4)) {
            case 0 -> Value.NULL;
            case 1 -> Value.of(random.nextLong(3));
            case 2 -> Value.of("a".repeat(random.nextInt(3)));
            default -> Value.of("\0b".repeat(40 + random.nextInt(2)));
        };
    }

    private List<Value> randomValues(int count) {
        return Stream.generate(this::randomValue).limit(count).toList();
    }

    /** The value has other bytes on both sides, and a lease of any length. */
    private byte[] padded(List<Value> columns) {
        return new ByteSink()
                .writeRaw(new byte[PADDING])
                .writeVarLong(random.nextLong(300))
                .writeRaw(Values.encode(columns))
                .toByteArrayWith(new byte[PADDING]);
    }

    @Test
    void columnsComeOutAsInAKeyInAnyOrder() {
        for (int round = 0; round < 2000; round++) {
            List<Value> key = randomValues(COLUMNS);
            List<Value> columns = randomValues(random.nextInt(COLUMNS));
            byte[] value = padded(columns);
            row.set(Keys.encode(key), 0, value, PADDING, value.length - 2 * PADDING);
            List<Value> expected = new ArrayList<>();
            ByteSink entry = new ByteSink();

            for (int column : random.ints(2 * COLUMNS, 0, COLUMNS).toArray()) {
                row.appendKeyColumn(column, entry);
                expected.add(key.get(column));
                assertThat(row.has(column)).isEqualTo(column < columns.size());
                if (column < columns.size()) {
                    row.appendColumn(column, entry);
                    expected.add(columns.get(column));
                }
            }

            assertThat(entry.toByteArray()).isEqualTo(Keys.encode(expected));
        }
    }

    @Test
    void everyChangedColumnIsFoundAndNoOtherThatEitherHas() {
        for (int round = 0; round < 20_000; round++) {
            List<Value> all = randomValues(COLUMNS);
            List<Value> before = all.subList(0, random.nextBoolean() ? COLUMNS : random.nextInt(COLUMNS));
            List<Value> after = all.stream()
                    .map(value -> random.nextInt(4) == 0 ? randomValue() : value)
                    .limit(random.nextBoolean() ? COLUMNS : random.nextInt(COLUMNS))
                    .toList();
            int columns = random.nextInt(COLUMNS + 1);
            byte[] old = padded(before);
            byte[] value = padded(after);

            BitSet changed = row.set(old, 0, old, PADDING, old.length - 2 * PADDING)
                    .changesIn(value, PADDING, value.length - 2 * PADDING, columns);

            for (int i = 0; i < Math.min(columns, Math.max(before.size(), after.size())); i++) {
                boolean same =
                        i < before.size() && i < after.size() && before.get(i).equals(after.get(i));
                assertThat(changed.get(i))
                        .as("%s of %s and %s", i, before, after)
                        .isEqualTo(!same);
            }
        }
    }

    @Test
    void aColumnIsFoundOnceHoweverOftenItIsRead() {
        byte[] value = padded(Stream.generate(() -> Value.NULL).limit(255).toList());
        row.set(value, 0, value, PADDING, value.length - 2 * PADDING).has(254);
        long once = row.release(0);

        row.set(value, 0, value, PADDING, value.length - 2 * PADDING);
        random.ints(256, 0, 255).forEach(row::has);

        assertThat(row.release(0)).isPositive().isLessThanOrEqualTo(once);
    }
}
