package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
    @TempDir
    Path data;

    @Test
    void aSnapshotShowsExactlyTheWritesThatWereAskedForBeforeIt() throws IOException {
        try (DrivenStore disk = new DrivenStore(data, StoreKind.TABLES)) {
            List<Store.Snapshot> taken = new ArrayList<>();
            disk.store.write(new WriteBatch().put(bytes("a"), bytes("before")), false, () -> {});
            disk.store.snapshot(taken::add);
            disk.write(new WriteBatch().delete(bytes("a")).put(bytes("b"), bytes("after")), true);

            Store.Page page = disk.await(done -> taken.getFirst().scan(bytes("a"), bytes("z"), 10, 1000, done));
            assertThat(page.rows()).extracting(StoredRow::value).containsExactly(bytes("before"));
            taken.getFirst().release();
        }
    }

    @Test
    void aSnapshotOfAStoreThatWasReopenedGivesNothingAndDoesNoHarm() throws IOException {
        List<Store.Page> pages = new ArrayList<>();
        try (DrivenStore disk = new DrivenStore(data, StoreKind.TABLES)) {
            disk.put("a", "1", true);
            Store.Snapshot old = disk.await(disk.store::snapshot);
            disk.<Boolean>await(done -> disk.store.reopen(() -> done.accept(true)));
            old.scan(bytes("a"), bytes("z"), 10, 1000, pages::add);
            old.release();

            Store.Snapshot fresh = disk.await(disk.store::snapshot);
            Store.Page page = disk.await(done -> fresh.scan(bytes("a"), bytes("z"), 10, 1000, done));
            assertThat(page.rows()).hasSize(1);
        }
        assertThat(pages).isEmpty();
    }
}
