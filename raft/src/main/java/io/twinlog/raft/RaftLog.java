package io.twinlog.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entries that a member holds in memory: those after {@link #base()}, which is always committed. */
public final class RaftLog {
    private @Nullable Entry[] ring = new Entry[64];
    private long baseIndex;
    private long baseTerm;
    private long lastIndex;
    private long bytes;
    private long commitIndex;
    /**
     * Entries up to here were committed in this member's term or an earlier one, so every leader that it follows must
     * hold them. The base may be further on: a crash can keep an applied entry and lose the term that committed it.
     */
    private long provenIndex;
    /** Each configuration, by the index of the entry that brought it. The first is in force at the base. */
    private final TreeMap<Long, Configuration> configurations = new TreeMap<>();

    public RaftLog(Position base, Configuration atBase, List<Entry> entries) {
        restart(base, atBase);
        entries.forEach(this::append);
    }

    /** @param commitIndex as it was stored together with the ballot */
    public RaftLog(Position base, Configuration atBase, List<Entry> entries, long commitIndex) {
        this(base, atBase, entries);
        this.commitIndex = Math.clamp(commitIndex, baseIndex, lastIndex);
        this.provenIndex = Math.min(commitIndex, lastIndex);
    }

    public Position base() {
        return new Position(baseIndex, baseTerm);
    }

    public long baseIndex() {
        return baseIndex;
    }

    public long lastIndex() {
        return lastIndex;
    }

    public Position last() {
        return positionAt(lastIndex);
    }

    public long commitIndex() {
        return commitIndex;
    }

    public long sizeInBytes() {
        return bytes;
    }

    public Entry entry(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException("entry " + index + " is outside (" + baseIndex + ", " + lastIndex + "]");
        }
        return Objects.requireNonNull(ring[slot(index)]);
    }

    public Position positionAt(long index) {
        return new Position(index, termAt(index));
    }

    /** The newest configuration, which is in force whether or not it is committed. */
    public Configuration configuration() {
        return Objects.requireNonNull(configurations.get(configurations.lastKey()));
    }

    public Configuration configurationAt(long index) {
        return configurationEntryAt(index).getValue();
    }

    /** Whether the newest configuration is committed and not joint. */
    public boolean configurationSettled() {
        return configurationCommitted() && !configuration().isJoint();
    }

    /** The entries after an index: at least one if there is one, and more while they fit. */
    public List<Entry> entriesAfter(long index, long upToIndex, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long room = maxBytes;
        for (long i = index + 1; i <= upToIndex; i++) {
            Entry entry = entry(i);
            room -= entry.sizeInBytes();
            if (room < 0 && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    boolean configurationCommitted() {
        return configurations.lastKey() <= commitIndex;
    }

    /** A member that an uncommitted configuration removes may still have to lead, to commit it. */
    boolean mayStillNeed(Member member) {
        return configurations.tailMap(configurationEntryAt(commitIndex).getKey()).values().stream()
                .anyMatch(configuration -> configuration.contains(member));
    }

    long termAt(long index) {
        return index == baseIndex ? baseTerm : entry(index).term();
    }

    /** Whether this log agrees with another up to a position of that one, as far as it can still tell. */
    boolean matches(Position position) {
        return position.index() <= commitIndex
                ? !contradicts(position)
                : position.index() <= lastIndex && termAt(position.index()) == position.term();
    }

    /**
     * Whether a log that holds the position must differ from what is committed here. Terms never fall along a log, so
     * this can be told of some entries that are dropped, and of some that are yet to come.
     */
    boolean contradicts(Position position) {
        if (position.index() > commitIndex) {
            return position.term() < termAt(commitIndex);
        }
        return position.index() < baseIndex ? position.term() > baseTerm : position.term() != termAt(position.index());
    }

    void commitUpTo(long index) {
        if (index > lastIndex) {
            throw new IllegalStateException("cannot commit " + index + " in a log that ends at " + lastIndex);
        }
        commitIndex = Math.max(commitIndex, index);
        provenIndex = Math.max(provenIndex, index);
    }

    long provenIndex() {
        return provenIndex;
    }

    void append(Entry entry) {
        if (entry.index() != lastIndex + 1) {
            throw new IllegalStateException("entry " + entry.index() + " does not follow " + lastIndex);
        }
        if (lastIndex - baseIndex == ring.length) {
            grow();
        }
        lastIndex++;
        ring[slot(lastIndex)] = entry;
        bytes += entry.sizeInBytes();
        if (entry.configuration() != null) {
            configurations.put(lastIndex, entry.configuration());
        }
    }

    void truncateAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException("cannot truncate at " + index + ", below the commit at " + commitIndex);
        }
        for (; lastIndex > index; lastIndex--) {
            release(lastIndex);
        }
        configurations.tailMap(index, false).clear();
    }

    void dropOldest() {
        baseTerm = termAt(baseIndex + 1);
        release(baseIndex + 1);
        baseIndex++;
        if (configurations.size() > 1) {
            configurations.headMap(configurationEntryAt(baseIndex).getKey()).clear();
        }
    }

    void restart(Position base, Configuration atBase) {
        ring = new Entry[64];
        baseIndex = base.index();
        baseTerm = base.term();
        lastIndex = baseIndex;
        commitIndex = baseIndex;
        bytes = 0;
        configurations.clear();
        configurations.put(baseIndex, atBase);
    }

    private Map.Entry<Long, Configuration> configurationEntryAt(long index) {
        return Objects.requireNonNull(configurations.floorEntry(index), "the index is before the base");
    }

    private void release(long index) {
        bytes -= entry(index).sizeInBytes();
        ring[slot(index)] = null;
    }

    private void grow() {
        @Nullable Entry[] larger = new Entry[ring.length * 2];
        for (long i = baseIndex + 1; i <= lastIndex; i++) {
            larger[(int) (i & (larger.length - 1))] = ring[slot(i)];
        }
        ring = larger;
    }

    private int slot(long index) {
        return (int) (index & (ring.length - 1));
    }
}
