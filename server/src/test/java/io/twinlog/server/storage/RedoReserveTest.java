package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RedoReserveTest {
    private static final int LARGE = 300_000;
    private static final int WRITES = 20;

    @Test
    void aLogWhoseFilesCannotGrowSaysSoAndStillFinishesAFewWrites(@TempDir Path data) throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.store.useRedoLog();
            log.put("large", "x".repeat(LARGE), true);
            AtomicInteger finished = new AtomicInteger();

            try (var _ = new RefusedWrites(LARGE)) {
                while (finished.get() < WRITES) {
                    int number = finished.get();
                    WriteBatch batch = new WriteBatch().put(bytes("entry" + number), bytes("x"));
                    log.store.write(batch.delete(bytes("large")), true, finished::incrementAndGet);
                    log.runUntil(() -> finished.get() > number);
                }
            }

            assertThat(log.faults).containsExactly(Store.Fault.WRITE_FAILED);
            assertHasTheWrites(log);
        }
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertHasTheWrites(log);
        }
    }

    private static void assertHasTheWrites(DrivenStore log) {
        assertThat(log.get("large")).isEmpty();
        assertThat(log.get("entry0")).contains("x");
        assertThat(log.scan("", "z", 100, 1 << 20).rows()).hasSize(WRITES);
    }
}
