package io.twinlog.node.integrity;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One node's part in a full comparison: it reads its memory tables slice by slice, and a snapshot of its disk tables. */
final class VerificationScan {
    private static final byte[] FIRST_ROW = {StoreKeys.ROWS};
    private static final byte[] END_OF_ROWS = {StoreKeys.ROWS + 1};
    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;

    final long verification;
    private final Runnable onEnd;
    private final Map<TableRef, RowDigest> digests = new LinkedHashMap<>();
    private ChecksumMessage.Stage stage = ChecksumMessage.Stage.READING;
    private Store.@Nullable Snapshot snapshot;
    private long steps;
    private long pages;
    private boolean memoryRead;
    private boolean tellsOrigins;
    private boolean diskBegun;
    private boolean diskRead;

    /** @param onEnd runs when the survey has finished, or cannot */
    VerificationScan(long verification, boolean hasDisk, Runnable onEnd) {
        this.verification = verification;
        this.diskRead = !hasDisk;
        this.onEnd = onEnd;
    }

    void take(ChecksumMark.Step step, RowDigest digest) {
        if (step.number() != steps++) {
            end(ChecksumMessage.Stage.SPOILED);
        }
        add(new TableRef(step.slice().tableId(), false), digest);
        memoryRead = step.last();
        tellsOrigins = step.wantsOrigins();
        finishIfRead();
    }

    void readDisk(Store tables) {
        if (!diskBegun) {
            diskBegun = true;
            tables.snapshot(taken -> {
                snapshot = taken;
                readPage(taken, FIRST_ROW);
            });
        }
    }

    private void readPage(Store.Snapshot taken, byte[] from) {
        if (stage != ChecksumMessage.Stage.READING) {
            release();
            return;
        }
        taken.scan(from, END_OF_ROWS, PAGE_ROWS, PAGE_BYTES, page -> {
            pages++;
            for (StoredRow row : page.rows()) {
                add(tableOf(row.key()), new RowDigest(1, RowDigest.hash(row.key(), row.value())));
            }
            if (page.more()) {
                byte[] last = page.rows().getLast().key();
                readPage(taken, Arrays.copyOf(last, last.length + 1));
            } else {
                release();
                diskRead = true;
                finishIfRead();
            }
        });
    }

    private static TableRef tableOf(byte[] key) {
        return new TableRef(new ByteSource(Arrays.copyOfRange(key, 1, 1 + Integer.BYTES)).readInt(), true);
    }

    private void add(TableRef table, RowDigest digest) {
        digests.merge(table, digest, RowDigest::plus);
    }

    private void finishIfRead() {
        if (memoryRead && diskRead) {
            end(ChecksumMessage.Stage.FINISHED);
        }
    }

    /** What was read of tables that have since been replaced must not be held against the new ones. */
    void end(ChecksumMessage.Stage how) {
        if (how.compareTo(stage) > 0) {
            stage = how;
            release();
            onEnd.run();
        }
    }

    /** Whether the survey's findings are whole, and are of the tables that the node still has. */
    boolean stands() {
        return stage == ChecksumMessage.Stage.FINISHED;
    }

    private void release() {
        if (snapshot != null) {
            snapshot.release();
            snapshot = null;
        }
    }

    ChecksumMessage.Findings findings(String node, long divergences, Origins origins) {
        return new ChecksumMessage.Findings(
                verification,
                node,
                stage,
                steps + pages,
                divergences,
                tellsOrigins ? origins.of(Storage.MEMORY) : null,
                tellsOrigins ? origins.of(Storage.DISK) : null,
                stands() ? digests : Map.of());
    }
}
