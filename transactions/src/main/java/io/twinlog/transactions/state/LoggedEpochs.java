package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The epochs that the {@link ChangeLog} covers, and how each ended. See journal/change-log.md. */
public final class LoggedEpochs {
    /** A cluster that keeps resetting and writes nothing never cuts its log. */
    private static final int MOST = 4096;

    private static final long OPEN = Long.MAX_VALUE;

    /**
     * @param end its last disk commit, or {@link #OPEN} until its reset
     * @param sureThrough see {@link #sureThrough(long)}
     */
    private record Entry(HistoryPosition end, long sureThrough) {}

    private static final Entry UNKNOWN = new Entry(HistoryPosition.UNKNOWN, Long.MAX_VALUE);

    private final NavigableMap<Long, Entry> entries = new TreeMap<>();

    private Entry of(long epoch) {
        return entries.getOrDefault(epoch, UNKNOWN);
    }

    /** Whether this history has passed through that epoch, and has all that a watcher saw of it. */
    public boolean includes(long epoch, HistoryPosition seen) {
        HistoryPosition end = endOf(epoch);
        return entries.containsKey(epoch)
                && (seen.history().epoch() != epoch
                        || (!seen.history().differsFrom(end.history()) && seen.diskIndex() <= end.diskIndex()));
    }

    /** Whether it has no epoch from the bound up to this one. */
    public boolean isFirstFrom(long bound, long epoch) {
        return bound <= epoch && entries.subMap(bound, epoch).isEmpty();
    }

    public HistoryPosition endOf(long epoch) {
        return of(epoch).end;
    }

    /** No commit that the epoch's reset has moved to its end had been published by this position. */
    public long sureThrough(long epoch) {
        return of(epoch).sureThrough;
    }

    /** The first version from this one on that covers every commit which had been published by then, moved or not. */
    public Version covering(Version version) {
        boolean isUnsure =
                version.position() > sureThrough(version.epoch()) && version.position() < Version.END_OF_EPOCH;
        return isUnsure ? lastMovedIn(version.epoch()) : version;
    }

    /** The start of the next epoch if this is the last commit that a reset has moved, and otherwise the version itself. */
    public Version pastEnd(Version version) {
        Long next = entries.higherKey(version.epoch());
        return next != null && version.equals(lastMovedIn(version.epoch())) ? new Version(next, 0) : version;
    }

    private Version lastMovedIn(long epoch) {
        return new Version(epoch, Version.END_OF_EPOCH + endOf(epoch).diskIndex());
    }

    /** Begins the present epoch, or gives it its identity. */
    void open(HistoryId history) {
        put(new Entry(new HistoryPosition(history, OPEN), Long.MAX_VALUE));
        if (entries.size() > MOST) {
            entries.pollFirstEntry();
        }
    }

    void close(long lastDiskIndex, long sureThrough) {
        HistoryId history =
                Objects.requireNonNull(entries.lastEntry()).getValue().end.history();
        put(new Entry(new HistoryPosition(history, lastDiskIndex), sureThrough));
    }

    private void put(Entry entry) {
        entries.put(entry.end.history().epoch(), entry);
    }

    void forgetBefore(long epoch) {
        entries.headMap(epoch).clear();
    }

    ByteSink write(ByteSink out) {
        return out.writeList(
                List.copyOf(entries.values()),
                (entry, to) -> entry.end.write(to).writeVarLong(entry.sureThrough));
    }

    void load(ByteSource in) {
        in.readList(from -> new Entry(HistoryPosition.read(from), from.readVarLong()))
                .forEach(this::put);
    }
}
