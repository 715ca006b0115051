package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StoredSchemaTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<byte[], byte[]> store = new TreeMap<>(Arrays::compareUnsigned);

    @Test
    void anyMixOfWholeSchemasAndEditsLoadsAgain() {
        StoredSchema stored = new StoredSchema();
        boolean lastWasWhole = true;
        for (int step = 0; step < 400; step++) {
            boolean whole = random.nextInt(5) == 0;
            SchemaEdit edit = randomEdit(stored.get());
            WriteBatch effects = new WriteBatch();
            stored.apply(
                    whole ? new SchemaChange.Whole(edit.applyTo(stored.get()), "") : new SchemaChange.Edit(edit, ""),
                    Version.ZERO,
                    effects);
            write(effects);

            assertThat(load()).isEqualTo(stored.get());
            if (whole) {
                assertThat(store.values())
                        .containsExactly(SealedRow.seal(
                                new ByteSink().writeRaw(stored.get().encode())));
            } else if (!lastWasWhole) {
                assertThat(effects.changes()).hasSize(2);
            }
            lastWasWhole = whole;
        }
    }

    @Test
    void noFlippedBitPassesTheCheck() {
        StoredSchema stored = new StoredSchema();
        for (int step = 0; step < 20; step++) {
            WriteBatch effects = new WriteBatch();
            stored.apply(new SchemaChange.Edit(randomEdit(stored.get()), ""), Version.ZERO, effects);
            write(effects);
        }

        store.forEach((key, value) -> {
            StoredSchema.check(new StoredRow(key, value));
            for (int bit = 0; bit < Byte.SIZE * value.length; bit++) {
                byte[] flipped = value.clone();
                flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                assertThatThrownBy(() -> StoredSchema.check(new StoredRow(key, flipped)))
                        .isInstanceOf(MalformedException.class);
            }
        });
    }

    private SchemaEdit randomEdit(Schema schema) {
        boolean drops = !schema.tables().isEmpty() && random.nextInt(3) == 0;
        TableDefinition definition = new TableDefinition(
                "t" + schema.nextId(), Storage.DISK, List.of(new Column("id", ColumnType.STRING)), List.of("id"), true);
        return new SchemaEdit(
                schema.revision(),
                schema.revision() + 1,
                schema.nextId() + 1,
                drops
                        ? List.of(schema.tables()
                                .get(random.nextInt(schema.tables().size()))
                                .id())
                        : List.of(),
                drops ? List.of() : List.of(new Table(schema.nextId(), definition, List.of())));
    }

    private void write(WriteBatch effects) {
        for (WriteBatch.Change change : effects.changes()) {
            if (change instanceof WriteBatch.Put put) {
                store.put(put.key(), put.value());
            } else {
                store.remove(((WriteBatch.Delete) change).key());
            }
        }
    }

    private Schema load() {
        DiskState state = new DiskState();
        state.load(store.entrySet().stream()
                .map(row -> new StoredRow(row.getKey(), row.getValue()))
                .toList());
        return state.schema();
    }
}
