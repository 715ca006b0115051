package io.twinlog.transactions.state;

import io.twinlog.ports.Clock;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, by which rows expire. It runs on the lock manager's steady clock, and the lock manager notes it in the log.
 * Followers compare those notes with their own steady clocks, so the next lock manager carries on from no later than the truth,
 * whatever any wall clock says. A new epoch has no note, and starts from a {@link StoredTime}.
 */
public final class ExpiryClock {
    /** Its row of {@link TableRef#NOTES}. */
    public static final byte[] NOTE = Keys.encode(List.of(Value.of(-1), Value.of(0)));

    /** The period is out of step with that of the notes, so that some look comes just after a note. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(37);

    /** Few enough that the steady clocks cannot drift apart meanwhile. */
    private static final int SAMPLES = 16;

    private final MemoryState memory;
    /** How far the cluster's time is at least ahead of the steady clock, by each of the latest notes. */
    private final Deque<Long> leads = new ArrayDeque<>();

    private long sampledRegistration;
    private long sampledMillis;
    private long startMillis;
    private long nextLookNanos;
    private long checkedRevision = -1;
    private List<Table> expiring = List.of();
    private volatile @Nullable Running running;

    private record Running(Clock steady, long leadMillis) {}

    ExpiryClock(MemoryState memory) {
        this.memory = memory;
    }

    /** The tables whose rows can expire. With none, nothing here does any work. */
    public List<Table> tables() {
        if (memory.schema().revision() != checkedRevision) {
            checkedRevision = memory.schema().revision();
            expiring = memory.schema().tables().stream().filter(Table::expires).toList();
        }
        return expiring;
    }

    /** On a node that does not lead. Returns the nanoseconds until it wants to look again. */
    public long follow(long nowNanos) {
        if (tables().isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextLookNanos) {
            nextLookNanos = nowNanos + LOOK_NANOS;
            look(nowNanos);
        }
        return nextLookNanos - nowNanos;
    }

    /** Returns whether there is a note. */
    private boolean look(long nowNanos) {
        ByteSink row = new ByteSink();
        if (memory.tables().owned(TableRef.NOTES.id()).get(new RowKey(NOTE), row) == MemoryTable.ABSENT) {
            return false;
        }
        ByteSource note = new ByteSource(row.array(), 1, row.size() - 1);
        sample(note.readLong(), note.readLong(), nowNanos);
        startMillis = note.readLong();
        return true;
    }

    private void sample(long registration, long millis, long nowNanos) {
        // A lock manager's time may be behind that of the one before it.
        if (registration != sampledRegistration) {
            leads.clear();
        }
        if (leads.isEmpty() || millis != sampledMillis) {
            leads.add(millis - TimeUnit.NANOSECONDS.toMillis(nowNanos));
        }
        if (leads.size() > SAMPLES) {
            leads.remove();
        }
        sampledRegistration = registration;
        sampledMillis = millis;
    }

    /** This node has become the lock manager. Returns false, with the time stopped, if this epoch has none yet. */
    public boolean resume(Clock clock) {
        running = look(clock.nowNanos()) ? new Running(clock, Collections.max(leads)) : null;
        return isRunning();
    }

    /** Gives this epoch its time. */
    public void start(Clock clock, long millis) {
        startMillis = millis;
        running = new Running(clock, millis - TimeUnit.NANOSECONDS.toMillis(clock.nowNanos()));
    }

    public boolean isRunning() {
        return running != null;
    }

    /** A time that the cluster has reached, by the last note that this node has seen in this epoch. Zero if there is none. */
    public long notedMillis() {
        return sampledMillis;
    }

    /** The time has run on steady clocks alone since this moment. */
    public long startMillis() {
        return startMillis;
    }

    /** Any thread of the lock manager may ask. Throws a {@link io.twinlog.protocol.Failure} until the time runs. */
    public long nowMillis() {
        Running now = running;
        if (now == null) {
            throw ErrorCode.UNAVAILABLE.failure(
                    "a time to live cannot begin until the seats' clocks have been compared");
        }
        return now.leadMillis() + TimeUnit.NANOSECONDS.toMillis(now.steady().nowNanos());
    }

    /** The lock manager's next note, as a row. */
    public byte[] newNote(long registration) {
        long millis = nowMillis();
        sample(registration, millis, Objects.requireNonNull(running).steady().nowNanos());
        return new ByteSink()
                .writeByte(0)
                .writeLong(registration)
                .writeLong(millis)
                .writeLong(startMillis)
                .toByteArray();
    }
}
