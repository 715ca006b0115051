package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DeletedRowsTest {
    private static final int DELETED = 30_000;

    @TempDir
    Path data;

    @Test
    void scansCrossLongGapsAndAreBriefAgainSoonAfter() throws IOException, InterruptedException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            WriteBatch puts = new WriteBatch().put(bytes("b"), bytes("1")).put(bytes("d"), bytes("2"));
            WriteBatch deletes = new WriteBatch();
            for (String gap : new String[] {"a", "c", "e"}) {
                for (int row = 0; row < DELETED; row++) {
                    puts.put(bytes(gap + row), bytes("0"));
                    deletes.delete(bytes(gap + row));
                }
            }
            tables.write(puts, true);
            tables.write(deletes, false);
            assertThat(scanBriefly(tables)).isEmpty();

            assertThat(tables.scan("a", "z", 1, 1000).more()).isTrue();
            Store.Page all = tables.scan("a", "z", 2, 1000);
            assertThat(all.rows()).map(StoredRow::key).containsExactly(bytes("b"), bytes("d"));
            assertThat(all.more()).isFalse();
            assertThat(tables.scan("z", "a", 10, 1000).rows())
                    .map(StoredRow::key)
                    .containsExactly(bytes("d"), bytes("b"));

            while (scanBriefly(tables).isEmpty()) {
                Thread.sleep(100);
            }
            assertThat(scanBriefly(tables).orElseThrow().rows()).hasSize(2);
        }
    }

    private static Optional<Store.Page> scanBriefly(DrivenStore tables) {
        return tables.await(done -> tables.store.scanBriefly(bytes("a"), bytes("z"), 10, 1000, done));
    }
}
