package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.execute.SchemaChanges;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.StoredSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Has the lock manager read the seats' stored schemas before it changes one from below feature level 7. Such a schema may have come
 * from one wrong disk, and a change would write it to all. Any other node reads them before it serves under it. Seats of release 0.7 answer too,
 * since it asks only for rows.
 */
final class SchemaPoll {
    private static final long FIRST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** For this long it waits for every seat in reach, since a majority may be a wrong disk and its copy. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int PAGE_ROWS = 512;

    private final Logs logs;
    private final DiskState disk;
    private final PeerCalls calls;

    /** The last that each seat was seen to store, by its name. */
    private Map<String, Schema> stored = new HashMap<>();

    private long leadership;
    private long epoch;
    private long begunAtNanos;
    private long roundNanos;
    private long nextRoundAtNanos;
    private boolean changed;
    private boolean contested;

    SchemaPoll(Logs logs, DiskState disk, PeerCalls calls) {
        this.logs = logs;
        this.disk = disk;
        this.calls = calls;
    }

    /** Whether a change would wait for a full comparison. */
    boolean isContested() {
        return contested && leadership == logs.leadership();
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(MemoryState memory, boolean leads, long nowNanos) {
        Schema inUse = memory.schema();
        if (leads ? memory.isSchemaConfirmed() : memory.isSchemaSeconded()) {
            return Long.MAX_VALUE;
        } else if (!SchemaChanges.needsMigration(inUse)) {
            if (leads) {
                end(memory, true);
            }
            return Long.MAX_VALUE;
        }
        if (leadership != logs.leadership() || epoch != memory.epoch()) {
            epoch = memory.epoch();
            leadership = logs.leadership();
            stored = new HashMap<>();
            begunAtNanos = nowNanos;
            nextRoundAtNanos = nowNanos;
            roundNanos = FIRST_ROUND_NANOS;
        }
        if (nowNanos >= nextRoundAtNanos) {
            stored.put(logs.name(), disk.schema());
            changed = true;
            nextRoundAtNanos = nowNanos + roundNanos;
            roundNanos = Math.min(2 * roundNanos, LONGEST_ROUND_NANOS);
            askThoseWhoDoNotAgree(inUse);
        }
        if (changed) {
            changed = false;
            judge(memory, leads, nowNanos);
        }
        return nextRoundAtNanos - nowNanos;
    }

    private void askThoseWhoDoNotAgree(Schema inUse) {
        for (Seat seat : logs.seats()) {
            Schema known = stored.get(seat.name());
            if (!seat.name().equals(logs.name())
                    && (known == null || known.revision() != inUse.revision() || StoredSchema.differ(known, inUse))) {
                read(seat, StoredSchema.firstKey(), new ArrayList<>(), stored);
            }
        }
    }

    private void read(Seat seat, byte[] from, List<StoredRow> rows, Map<String, Schema> found) {
        byte[] question = new ByteSink()
                .writeList(List.of(new FetchRequest(from, StoredSchema.endKey(), PAGE_ROWS)), FetchRequest::write)
                .toByteArray();
        calls.ask(seat.address(), PeerCalls.Question.DISK_ROWS, question, answer -> {
            for (FetchResult result : answer.readList(FetchResult::read)) {
                rows.addAll(result.page().rows());
                if (result.page().more()) {
                    read(seat, Keys.successor(rows.getLast().key()), rows, found);
                } else {
                    found.put(seat.name(), parse(rows));
                    changed = true;
                }
            }
        });
    }

    /** A seat whose rows are damaged has no say. */
    private static Schema parse(List<StoredRow> rows) {
        try {
            return StoredSchema.of(rows);
        } catch (MalformedException damaged) {
            return Schema.EMPTY;
        }
    }

    private void judge(MemoryState memory, boolean leads, long nowNanos) {
        Schema inUse = memory.schema();
        List<String> seats = Seat.names(logs.seats());
        List<String> heard = seats.stream()
                .filter(seat -> stored.getOrDefault(seat, Schema.EMPTY).revision() == inUse.revision())
                .toList();
        contested =
                leads && heard.stream().anyMatch(seat -> StoredSchema.differ(stored.getOrDefault(seat, inUse), inUse));
        long agreeing = heard.stream()
                .filter(seat -> !StoredSchema.differ(stored.getOrDefault(seat, inUse), inUse))
                .count();
        if (2 * agreeing > seats.size()) {
            memory.secondSchema();
        }
        Set<String> inReach = logs.diskIds().keySet();
        boolean complete = heard.containsAll(inReach) || nowNanos - begunAtNanos >= PATIENCE_NANOS;
        if (leads ? !contested && complete && 2 * heard.size() > seats.size() : memory.isSchemaSeconded()) {
            end(memory, leads);
        }
    }

    private void end(MemoryState memory, boolean confirms) {
        if (confirms) {
            memory.confirmSchema();
        }
        stored = new HashMap<>();
        contested = false;
        epoch = 0;
    }
}
