package io.twinlog.node.integrity;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.StoredState;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a full comparison: it reads its memory tables slice by slice, and a snapshot of its disk tables. In a routine
 * comparison it reads only the snapshot, and slowly.
 */
final class VerificationScan {
    private static final byte[] FIRST_KEY = {StoreKeys.ENGINE};
    private static final byte[] END_OF_KEYS = {StoreKeys.CHANGES + 1};
    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;

    /** A routine comparison reads at most 8 MiB a second. */
    private static final int ROUTINE_PAGES_AT_ONCE = 8;

    private static final long ROUTINE_PERIOD_NANOS = MarkWriter.BUSY_PERIOD_NANOS;

    /** The steps begin with the disk's mark. A node that has seen none by now has passed over them in a copy, or is far behind. */
    private static final long FIRST_STEP_NANOS = TimeUnit.SECONDS.toNanos(5);

    final long verification;
    private final Runnable onEnd;
    private final Map<TableRef, RowDigest> digests = new LinkedHashMap<>();
    private final StoredState stored = new StoredState();
    private ChecksumMessage.Stage stage = ChecksumMessage.Stage.READING;
    private Store.@Nullable Snapshot snapshot;
    private @Nullable Schema schema;
    /** Null unless it rests between pages. */
    private @Nullable Runnable nextPage;

    private long nextPageAt = Long.MIN_VALUE;
    private long firstPolledAt = Long.MAX_VALUE;
    private boolean routine;
    private long steps;
    private long pages;
    private long rawSchemaSum;
    private boolean memoryRead;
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
        finishIfRead();
    }

    void readDisk(Store tables, boolean isRoutine) {
        if (!diskBegun) {
            routine = isRoutine;
            memoryRead |= isRoutine;
            diskBegun = true;
            tables.snapshot(taken -> {
                snapshot = taken;
                readPage(taken, FIRST_KEY);
            });
        }
    }

    private void readPage(Store.Snapshot taken, byte[] from) {
        if (stage != ChecksumMessage.Stage.READING) {
            release();
            return;
        }
        // A bad block that only this reads is mended when the cluster can spare the seat.
        taken.scanSpare(
                from,
                END_OF_KEYS,
                PAGE_ROWS,
                PAGE_BYTES,
                found -> found.ifPresentOrElse(page -> onPage(taken, page), () -> end(ChecksumMessage.Stage.SPOILED)));
    }

    private void onPage(Store.Snapshot taken, Store.Page page) {
        pages++;
        page.rows().forEach(this::read);
        if (!page.more()) {
            release();
            add(TableRef.CATALOG, new RowDigest(0, schemaSum()));
            diskRead = true;
            finishIfRead();
            return;
        }
        byte[] from = Keys.successor(page.rows().getLast().key());
        if (routine && pages % ROUTINE_PAGES_AT_ONCE == 0) {
            nextPage = () -> readPage(taken, from);
        } else {
            readPage(taken, from);
        }
    }

    void poll(long now) {
        firstPolledAt = Math.min(firstPolledAt, now);
        if (!routine && steps == 0 && now - firstPolledAt > FIRST_STEP_NANOS) {
            end(ChecksumMessage.Stage.SPOILED);
        }
        Runnable resume = nextPage;
        if (resume != null && now >= nextPageAt) {
            nextPage = null;
            nextPageAt = now + ROUTINE_PERIOD_NANOS;
            resume.run();
        }
    }

    boolean isRoutine() {
        return routine;
    }

    /** The stored one. Null until it has been read, or if it cannot be. */
    @Nullable
    Schema schema() {
        return schema;
    }

    private void read(StoredRow row) {
        if (row.key()[0] == StoreKeys.ROWS) {
            add(tableOf(row.key()), new RowDigest(1, RowDigest.hash(row.key(), row.value())));
        } else if (row.key()[0] == StoreKeys.CHANGES) {
            add(TableRef.CHANGE_LOG, new RowDigest(0, RowDigest.hash(row.key(), row.value())));
        } else if (StoredState.isOfSchema(row)) {
            stored.add(row);
            rawSchemaSum += RowDigest.hash(row.key(), row.value());
        }
    }

    /** The schema is encoded anew, since each node stored it with the release that it ran then. */
    private long schemaSum() {
        try {
            schema = stored.schema();
            return RowDigest.hash(FIRST_KEY, schema.encode());
        } catch (MalformedException | Failure | IllegalArgumentException unreadable) {
            return rawSchemaSum;
        }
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
                origins.of(Storage.MEMORY),
                origins.of(Storage.DISK),
                stands() ? digests : Map.of());
    }
}
