package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.TestThreads;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTablesTest {
    @Test
    void aTableMadeAfterMillionsOfSchemaChangesTakesNoMoreHeap() {
        int id = 25_000_000;
        TableDefinition definition = new TableDefinition(
                "t", Storage.MEMORY, List.of(new Column("id", ColumnType.INT64)), List.of("id"), true);
        Safepoint safepoint = new Safepoint(new TestThreads(0), new TestThreads(0));
        MemoryTables tables = new MemoryTables(safepoint, 1);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();

        tables.createMissing(
                safepoint.stopWorkers(), new Schema(id, id + 1, List.of(new Table(id, definition, List.of()))));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
        assertThat(tables.ids()).endsWith(id);
        tables.store(safepoint.stopWorkers()).close();
    }
}
