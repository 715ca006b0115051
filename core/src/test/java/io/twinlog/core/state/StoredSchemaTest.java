package io.twinlog.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.WriteBatch;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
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
        int lastLevel = FeatureLevel.LOWEST;
        for (int step = 0; step < 400; step++) {
            int level = random.nextInt(5) == 0 ? FeatureLevel.RELEASE_0_2 : FeatureLevel.RELEASE_0_3;
            WriteBatch effects = new WriteBatch();
            stored.apply(new SchemaChange.Edit(randomEdit(stored.get()), "").atLevel(level, stored.get()), effects);
            write(effects);

            assertThat(load()).isEqualTo(stored.get());
            if (level == FeatureLevel.RELEASE_0_2) {
                assertThat(store.values()).containsExactly(stored.get().encode());
            } else if (lastLevel == level) {
                assertThat(effects.changes()).hasSize(2);
            }
            lastLevel = level;
        }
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
