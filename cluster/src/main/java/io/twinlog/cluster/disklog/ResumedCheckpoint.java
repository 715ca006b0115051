package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Provenance;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.raft.Entry;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The writes that turn the start of another node's checkpoint into a snapshot of this node's tables. No two nodes have the
 * same files, so it sends rows: first those that the joiner lacks, and then those of its own that the disk log shows to
 * have changed. The joiner keeps whole segments of the change log. Each part is a {@link ResumePoint} and a {@link WriteBatch}.
 */
final class ResumedCheckpoint implements Store.Checkpoint {
    private static final byte[] ROWS_START = {StoreKeys.ROWS};
    private static final byte[] ROWS_END = {StoreKeys.ROWS + 1};
    private static final byte[] CHANGES_END = {StoreKeys.CHANGES + 1};
    /** A row's key begins with its table. A key of the change log begins with its segment, and then has a table. */
    private static final int ID_END = 1 + Integer.BYTES;

    private static final int PAGE_ROWS = 16_384;
    private static final int KEYS_PER_PART = 1024;

    // Changed rows are read one by one. Past both limits, a whole new checkpoint is quicker.
    private static final long FEW_LOG_BYTES = 16 << 20;
    private static final int KEPT_BYTES_PER_LOG_BYTE = 16;

    private final ClusterContext context;
    private final DiskMember member;
    private final ResumePoint start;
    private final Store.Snapshot snapshot;
    private final long applied;
    private final Runnable onFailure;
    private final int partBytes;

    /** The first makes the next part, and takes itself out when it has made its last. */
    private final Deque<Runnable> stages = new ArrayDeque<>(List.of(
            this::sendMissingRows,
            this::sendChangedRows,
            this::sendAuditTrail,
            this::sendDeletedRanges,
            this::sendState));

    private final NavigableSet<byte[]> changedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private final Map<Integer, byte[]> recentParts = new HashMap<>();
    private final Map<Integer, Consumer<byte[]>> readers = new HashMap<>();
    private int made;
    private boolean making;
    private byte[] nextRow;
    private long nextEntry;
    private byte[] nextNote = startOf(StoreKeys.AUDIT_TRAIL_ID);
    private byte[] nextRange = ROWS_START;
    private byte[] nextState = {};

    private ResumedCheckpoint(
            ClusterContext context,
            DiskMember member,
            ResumePoint start,
            Store.Snapshot snapshot,
            long applied,
            Runnable onFailure) {
        this.context = context;
        this.member = member;
        this.start = start;
        this.snapshot = snapshot;
        this.applied = applied;
        this.onFailure = onFailure;
        this.partBytes = context.settings.sizes().appendBytes();
        this.nextRow = firstToSend(start.end());
        this.nextEntry = start.currentThrough() + 1;
    }

    /** The joiner's last segment of the change log may have grown since. Earlier ones can only have lost whole ranges. */
    private static byte[] firstToSend(byte[] end) {
        if (end[0] == StoreKeys.CHANGES) {
            return Arrays.copyOf(end, Math.min(end.length, ID_END));
        }
        return end[0] == StoreKeys.ROWS ? end : ROWS_END;
    }

    static boolean isPossible(DiskMember member, ResumePoint start) {
        LogMark applied = member.tables.applied();
        // An era changes rows with no command, and may follow another history.
        return Era.of(applied.position().term())
                        == Era.of(start.copiedAt().position().term())
                && applied.index() >= start.newest()
                && member.logStartIndex() <= start.currentThrough()
                && applied.bytes() - start.copiedAt().bytes()
                        <= Math.max(FEW_LOG_BYTES, start.bytes() / KEPT_BYTES_PER_LOG_BYTE);
    }

    /** @param onFailure runs if the log is cut before it has been read, or is of another history */
    static void open(
            ClusterContext context,
            DiskMember member,
            ResumePoint start,
            Consumer<Store.Checkpoint> done,
            Runnable onFailure) {
        long applied = member.applied();
        context.ports
                .tableStore()
                .snapshot(snapshot ->
                        done.accept(new ResumedCheckpoint(context, member, start, snapshot, applied, onFailure)));
    }

    /** Nothing counts the rows in advance. */
    @Override
    public long totalBytes() {
        return 0;
    }

    @Override
    public void read(int part, Consumer<byte[]> done) {
        byte[] recent = recentParts.get(part);
        if (recent != null) {
            done.accept(recent);
        } else if (part >= made) {
            readers.put(part, done);
            makeNext();
        }
    }

    private void makeNext() {
        if (stages.isEmpty()) {
            readers.values().forEach(reader -> reader.accept(new byte[0]));
            readers.clear();
        } else if (!making && readers.containsKey(made)) {
            making = true;
            stages.getFirst().run();
        }
    }

    private void send(WriteBatch batch, boolean endsStage) {
        if (endsStage) {
            stages.removeFirst();
        }
        ByteSink out = new ByteSink((int) batch.bytes() + 8 * batch.changes().size() + nextRow.length + 64);
        byte[] part = batch.write(start.advancedTo(nextRow, applied).write(out)).toByteArray();
        recentParts.put(made, part);
        recentParts.remove(made - CheckpointFetch.PARTS_AHEAD);
        Consumer<byte[]> reader = readers.remove(made++);
        making = false;
        makeNext();
        if (reader != null) {
            reader.accept(part);
        }
    }

    private void sendMissingRows() {
        snapshot.scan(nextRow, CHANGES_END, PAGE_ROWS, partBytes, page -> {
            WriteBatch batch = new WriteBatch();
            if (made == 0) {
                batch.deleteRange(nextRow[0] == StoreKeys.ROWS ? ROWS_END : nextRow, CHANGES_END);
            }
            nextRow = putAll(page, batch, nextRow);
            send(batch, !page.more());
        });
    }

    /** Returns where the next page begins. */
    private static byte[] putAll(Store.Page page, WriteBatch batch, byte[] from) {
        page.rows().forEach(row -> batch.put(row.key(), row.value()));
        return page.rows().isEmpty()
                ? from
                : Keys.successor(page.rows().getLast().key());
    }

    private void sendChangedRows() {
        if (!changedKeys.isEmpty()) {
            snapshot.getLeading(changedKeys.stream().limit(KEYS_PER_PART).toList(), partBytes, values -> {
                WriteBatch batch = new WriteBatch();
                for (var value : values) {
                    byte[] key = changedKeys.removeFirst();
                    value.ifPresentOrElse(row -> batch.put(key, row), () -> batch.delete(key));
                }
                send(batch, false);
            });
        } else if (nextEntry > applied || member.group.raft.durableIndex() < applied) {
            // Until it has flushed that far, the log store may hold entries that were never committed.
            send(new WriteBatch(), nextEntry > applied);
        } else {
            context.ports
                    .logStore()
                    .scan(
                            LogKeys.entry(nextEntry),
                            LogKeys.entry(applied + 1),
                            PAGE_ROWS,
                            partBytes,
                            this::noteChanges);
        }
    }

    private void noteChanges(Store.Page entries) {
        if (entries.rows().isEmpty() || !Arrays.equals(entries.rows().getFirst().key(), LogKeys.entry(nextEntry))) {
            onFailure.run();
            return;
        }
        for (StoredRow row : entries.rows()) {
            Entry entry = RaftCodec.readEntry(new ByteSource(row.value()));
            if (entry.index() == start.copiedAt().index()
                    && !entry.position().equals(start.copiedAt().position())) {
                onFailure.run();
                return;
            }
            changedKeys.addAll(member.tables.rowsWrittenBy(entry));
            nextEntry++;
        }
        changedKeys.tailSet(start.end()).clear();
        making = false;
        makeNext();
    }

    private static byte[] startOf(int tableId) {
        return new ByteSink().writeByte(StoreKeys.ROWS).writeInt(tableId).toByteArray();
    }

    /** The log does not show which of its rows are new, so it is sent whole. */
    private void sendAuditTrail() {
        snapshot.scan(nextNote, startOf(StoreKeys.AUDIT_TRAIL_ID + 1), PAGE_ROWS, partBytes, page -> {
            WriteBatch batch = new WriteBatch();
            nextNote = putAll(page, batch, nextNote);
            send(batch, !page.more());
        });
    }

    /** Steps from table to table, and deletes what lies between: dropped tables, their changes, and cut segments. */
    private void sendDeletedRanges() {
        byte[] from = nextRange;
        byte[] limit = from[0] == StoreKeys.ROWS ? ROWS_END : CHANGES_END;
        int length = from[0] == StoreKeys.ROWS ? ID_END : ID_END + Integer.BYTES;
        snapshot.scan(from, limit, 1, 1, page -> {
            boolean isEmpty = page.rows().isEmpty();
            byte[] found =
                    isEmpty ? limit : Arrays.copyOf(page.rows().getFirst().key(), length);
            nextRange =
                    isEmpty ? limit : new BigInteger(found).add(BigInteger.ONE).toByteArray();
            send(
                    Arrays.equals(Arrays.copyOf(from, length), found)
                            ? new WriteBatch()
                            : new WriteBatch().deleteRange(from, found),
                    Arrays.equals(nextRange, CHANGES_END) || Arrays.compareUnsigned(nextRange, start.end()) >= 0);
        });
    }

    private void sendState() {
        snapshot.scan(nextState, ROWS_START, PAGE_ROWS, partBytes, page -> {
            WriteBatch batch = new WriteBatch();
            if (nextState.length == 0) {
                // If the first source was suspect, that mark stays.
                batch.delete(StoreKeys.disputes()).deleteRange(new byte[] {StoreKeys.ENGINE}, ROWS_START);
            }
            nextState = putAll(page, batch, nextState);
            send(page.more() ? batch : Provenance.markMixed(batch), !page.more());
        });
    }

    @Override
    public void release() {
        readers.clear();
        snapshot.release();
    }
}
