package io.twinlog.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.commit.Gate;
import io.twinlog.core.commit.TestThreads;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RowImagesTest {
    @AutoClose
    private final TestThreads threads = new TestThreads(4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void imagesThatWorkersShareLeaveTheRowsAndOldRowsOfOneThread(boolean ordered) {
        Gate gate = new Gate(threads, threads);
        Gate.Shut shut = gate.shut();
        List<Column> columns = List.of(new Column("group", ColumnType.INT64), new Column("id", ColumnType.INT64));
        Table table = new Table(
                Schema.FIRST_TABLE_ID,
                new TableDefinition("t", Storage.MEMORY, columns, List.of("group", "id"), ordered),
                List.of());
        Schema schema = new Schema(1, table.id() + 1, List.of(table));
        MemoryTables alone = new MemoryTables(gate, 1);
        MemoryTables shared = new MemoryTables(gate, 1);
        alone.createMissing(shut, schema);
        shared.createMissing(shut, schema);
        RowImages byOne = new RowImages(shut, alone, threads, _ -> false);
        RowImages byMany = new RowImages(shut, shared, threads, _ -> true);
        Random random = new Random(1);

        for (int entry = 0; entry < 60; entry++) {
            ByteSink images = new ByteSink();
            for (int left = random.nextInt(1, 10_000); left > 0; left--) {
                byte[] key = Keys.encode(List.of(Value.of(random.nextInt(300)), Value.of(random.nextInt(5))));
                byte[] value = new byte[random.nextInt(1, 200)];
                random.nextBytes(value);
                Writes.append(images, TableRef.of(table), key, random.nextInt(3) == 0 ? null : value, null);
            }
            assertThat(Arrays.mismatch(write(shut, byMany, images), write(shut, byOne, images)))
                    .isEqualTo(-1);
            assertThat(shared.table(table.id()).checksum())
                    .isEqualTo(alone.table(table.id()).checksum());
        }
        alone.store(shut).close();
        shared.store(shut).close();
    }

    private static byte[] write(Gate.Shut shut, RowImages writer, ByteSink images) {
        ByteSink undo = new ByteSink();
        writer.add(shut, new Writes(new ByteSource(images.toByteArray())), undo);
        writer.write(shut, undo);
        return undo.toByteArray();
    }
}
