package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The epoch and the schema in a table store that no node is using, such as a backup's. */
public final class StoredState {
    private final List<StoredRow> rows = new ArrayList<>();
    private @Nullable DiskState settling;
    private final NavigableMap<Long, UnsettledCommit.Outline> outbox = new TreeMap<>();

    /** Takes each row under {@link StoreKeys#ENGINE}, in order, and keeps little of them. */
    public void add(StoredRow row) {
        int kind = kindOf(row);
        if (kind == DiskKeys.HEAD || isOfSchema(row) || kind == DiskKeys.TIME || kind == DiskKeys.CHANGE_LOG) {
            rows.add(row);
        } else if (kind == DiskKeys.OUTBOX) {
            long index = OutboxRow.of(row.key()).firstIndex();
            for (DiskCommand.Commit commit : DiskCommand.decode(row.value()).commits()) {
                outbox.put(index++, UnsettledCommit.Outline.of(commit));
            }
        }
    }

    private List<UnsettledCommit.Outline> unsettledIn(DiskState state) {
        return List.copyOf(outbox.tailMap(state.settledThrough(), false).values());
    }

    /**
     * Takes the same rows a second time, and removes those that quote tables' rows in passing. A commit that waits is
     * settled, as a restore would do. A result that waits is dropped, as are the former tables that name its columns,
     * since no client follows a backup to its new cluster.
     */
    public void finish(StoredRow row, WriteBatch effects) {
        if (kindOf(row) == DiskKeys.OUTBOX) {
            settling().settleStored(row, effects);
        } else if (kindOf(row) == DiskKeys.OUTCOME
                || kindOf(row) == DiskKeys.OUTCOME_PAGE
                || kindOf(row) == DiskKeys.FORMER) {
            effects.delete(row.key());
        }
    }

    /** The state that takes further commits. It keeps no change log. */
    private DiskState settling() {
        if (settling == null) {
            settling = new DiskState();
            settling.load(rows.stream()
                    .filter(row -> kindOf(row) != DiskKeys.CHANGE_LOG)
                    .toList());
        }
        return settling;
    }

    /** Repeats the next commit of a continuous backup. The other methods go on describing the tables as they were. */
    public void redo(RedoRecord record, WriteBatch effects) {
        settling().redo(record, effects);
    }

    /** Repeated commits leave the stored time without witnesses. These must be no older than the last of them. */
    public void witnessRedone(List<StoredTime.Witness> witnesses, WriteBatch effects) {
        StoredTime time = settling().time();
        if (time != null && time.witnesses().isEmpty() && !time.unconfirmed()) {
            new StoredTime(time.millis(), witnesses, false).store(effects);
        }
    }

    /** Release 0.7's command left that count out of what it made from a later release's rows. Returns whether it had to be mended. */
    public boolean mendCountOfBatches(long lastEntry, WriteBatch effects) {
        return loaded().mendCountOfBatches(lastEntry, effects);
    }

    /** The end of the change log, if there is one. */
    public Optional<ChangePosition> changeLogHead() {
        return Optional.of(loaded().changeLog()).filter(ChangeLog::hasBegun).map(ChangeLog::head);
    }

    /** The oldest first. */
    public List<UnsettledCommit> unsettledCommits() {
        DiskState state = loaded();
        return UnsettledCommit.allOf(unsettledIn(state), state.changeLog().head(), state.schema());
    }

    /** A new cluster must begin its own, since a watcher may have seen commits that these tables lack. */
    public void eraseChangeLog(WriteBatch effects) {
        var _ = loaded().changeLog().erase(effects);
    }

    /** Also erases the times of backups, which {@link #eraseChangeLog} keeps. */
    public void forgetBackups(WriteBatch effects) {
        eraseChangeLog(effects);
        rows.stream().filter(row -> kindOf(row) == DiskKeys.CHANGE_LOG).forEach(row -> effects.delete(row.key()));
    }

    /** A time that the clock by which rows expire had reached, if any was stored. */
    public Optional<Long> expiryMillis() {
        return Optional.ofNullable(loaded().time()).map(StoredTime::millis);
    }

    public static boolean isOfSchema(StoredRow row) {
        return kindOf(row) == DiskKeys.SCHEMA || kindOf(row) == DiskKeys.TABLE;
    }

    private static int kindOf(StoredRow row) {
        return new ByteSource(row.key(), 1, row.key().length - 1).readByte();
    }

    public long epoch() {
        return loaded().epoch();
    }

    /** With the changes of the commits that are not yet settled. */
    public Schema schema() {
        DiskState state = loaded();
        Schema schema = state.schema();
        for (UnsettledCommit.Outline commit : unsettledIn(state)) {
            schema = commit.applyTo(schema);
        }
        return schema;
    }

    private DiskState loaded() {
        DiskState state = new DiskState();
        state.load(rows);
        return state;
    }
}
