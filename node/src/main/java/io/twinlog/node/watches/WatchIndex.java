package io.twinlog.node.watches;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Values;
import io.twinlog.transactions.state.Invalidation;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.OldRows;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Watches by table and key prefix. A write costs about one look-up for each column of its key, however many they are. */
final class WatchIndex {
    /** Once an entry has this many changes for its groups together, a row goes to only a few, and the others are deferred. */
    private static final int MOST_SHARES = 16 << 10;

    private static final int GROUPS_PER_LATER_ROW = 4;

    /** What one entry holds for the watches. */
    static final class News {
        final Map<WatchGroup, List<Reply.Change>> changes = new LinkedHashMap<>();
        final List<Alteration> alterations = new ArrayList<>();

        /** The position of the last {@link Invalidation} of each kind of table. */
        final Map<Storage, Long> invalidated = new LinkedHashMap<>();

        /** These have changes in the entry, and must read it again. Some other group is always served. */
        final Set<WatchGroup> deferred = new LinkedHashSet<>();

        /** How often a change was given to a group. */
        int shares;

        private void add(WatchGroup group, Reply.Change change) {
            changes.computeIfAbsent(group, _ -> new ArrayList<>()).add(change);
            shares++;
        }

        /** @param served how many groups of this kind have got the row */
        private void addOrDefer(WatchGroup group, Reply.Change change, int served) {
            if (shares < MOST_SHARES || served < GROUPS_PER_LATER_ROW) {
                add(group, change);
            } else {
                deferred.add(group);
                changes.remove(group);
            }
        }
    }

    /** A {@link SchemaChange}. */
    record Alteration(long position, String droppedTable, int finishedDraft) {}

    private static final class Prefixes {
        /** Prefixes are comparable, so keys that were chosen to collide cost only a logarithm. */
        final Map<Prefix, WatchGroup> groups = new LinkedHashMap<>();

        final Int2IntCounterMap groupsOfLength = new Int2IntCounterMap(0);

        /** Those whose prefixes end within a column. */
        final NavigableMap<Prefix, WatchGroup> ofStarts = new TreeMap<>();

        /** The watches of replaced rows, by column and value. */
        final Int2ObjectHashMap<Map<Prefix, WatchGroup>> ofReplaced = new Int2ObjectHashMap<>();

        final Int2ObjectHashMap<Map<Prefix, WatchGroup>> ofDeleted = new Int2ObjectHashMap<>();

        Int2ObjectHashMap<Map<Prefix, WatchGroup>> byColumn(boolean ofDeletes) {
            return ofDeletes ? ofDeleted : ofReplaced;
        }
    }

    /** Where a value lies in its entry. A delete has the length {@link Writes#NONE}. */
    private record Span(int offset, int length) {}

    /** Part of an array, compared by its bytes. */
    private record Prefix(byte[] array, int from, int to) implements Comparable<Prefix> {
        Prefix(WatchStream watch) {
            this(watch.prefix, 0, watch.prefix.length);
        }

        Prefix(Writes write) {
            this(write.array(), write.keyOffset(), write.keyOffset() + write.keyLength());
        }

        @Override
        public int compareTo(Prefix other) {
            return Arrays.compare(array, from, to, other.array, other.from, other.to);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Prefix prefix && compareTo(prefix) == 0;
        }

        @Override
        public int hashCode() {
            return ByteBuffer.wrap(array, from, to - from).hashCode();
        }
    }

    private final Int2ObjectHashMap<Prefixes> tables = new Int2ObjectHashMap<>();

    boolean isEmpty() {
        return tables.isEmpty();
    }

    /** A copy. */
    List<WatchStream> all() {
        List<WatchStream> all = new ArrayList<>();
        for (Prefixes prefixes : tables.values()) {
            prefixes.groups.values().forEach(group -> all.addAll(group.watches));
            prefixes.ofStarts.values().forEach(group -> all.addAll(group.watches));
            Stream.concat(prefixes.ofReplaced.values().stream(), prefixes.ofDeleted.values().stream())
                    .forEach(byValue -> byValue.values().forEach(group -> all.addAll(group.watches)));
        }
        return all;
    }

    void add(WatchStream watch) {
        Prefixes prefixes = tables.computeIfAbsent(watch.table.id(), (int _) -> new Prefixes());
        Map<Prefix, WatchGroup> groups = groupsFor(watch, prefixes);
        WatchGroup group = groups.computeIfAbsent(new Prefix(watch), _ -> new WatchGroup());
        if (group.watches.isEmpty() && watch.column == WatchStream.BY_KEY) {
            prefixes.groupsOfLength.incrementAndGet(watch.prefix.length);
        }
        group.watches.add(watch);
    }

    void remove(WatchStream watch) {
        Prefixes prefixes = Objects.requireNonNull(tables.get(watch.table.id()));
        Map<Prefix, WatchGroup> groups = groupsFor(watch, prefixes);
        WatchGroup left = groups.computeIfPresent(
                new Prefix(watch), (_, group) -> group.watches.remove(watch) && group.watches.isEmpty() ? null : group);
        if (left == null && watch.column == WatchStream.BY_KEY) {
            prefixes.groupsOfLength.decrementAndGet(watch.prefix.length);
        } else if (groups.isEmpty()) {
            prefixes.byColumn(watch.ofDeletes).remove(watch.column);
        }
        if (prefixes.groups.isEmpty()
                && prefixes.ofStarts.isEmpty()
                && prefixes.ofReplaced.isEmpty()
                && prefixes.ofDeleted.isEmpty()) {
            tables.remove(watch.table.id());
        }
    }

    private static Map<Prefix, WatchGroup> groupsFor(WatchStream watch, Prefixes prefixes) {
        if (watch.column == WatchStream.BY_START) {
            return prefixes.ofStarts;
        }
        return watch.column == WatchStream.BY_KEY
                ? prefixes.groups
                : prefixes.byColumn(watch.ofDeletes).computeIfAbsent(watch.column, (int _) -> new LinkedHashMap<>());
    }

    /** @param oldRows is asked only if a watched row of a memory table has changed */
    News read(ByteBuffer entry, Supplier<OldRows> oldRows) {
        News news = new News();
        Decoder decoder = new Decoder(oldRows);
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            decoder.lastValues = mayRewrite(record) ? lastValuesOf(record) : null;
            for (Writes write = record.writes(); write.next(); decoder.pass(write)) {
                Prefixes prefixes = tables.get(write.tableId());
                if (prefixes != null && decoder.begin(write)) {
                    if (!prefixes.groups.isEmpty()) {
                        collect(record, write, decoder, prefixes, news);
                    }
                    if (!prefixes.ofStarts.isEmpty()) {
                        collectStarts(record, write, decoder, prefixes.ofStarts, news);
                    }
                    var byColumn = prefixes.byColumn(decoder.valueLength == Writes.NONE);
                    if (!byColumn.isEmpty()) {
                        collectReplaced(record, write, decoder, byColumn, news);
                    }
                } else if (write.tableId() == TableRef.NOTES.id()) {
                    collectInvalidation(record, write, news);
                }
            }
            SchemaChange change = record.schemaChange();
            if (change != null) {
                news.alterations.add(new Alteration(record.position(), change.droppedTable(), change.finishedDraft()));
            }
        }
        return news;
    }

    /** A memory transaction logs each write as it happens, so a row can be in its record more than once. */
    private boolean mayRewrite(MemoryEntry record) {
        long watchedTables = 0;
        for (Writes write = record.writes(); write.next(); ) {
            if (!write.onDisk() && tables.containsKey(write.tableId())) {
                long bit = 1L << (write.tableId() % Long.SIZE);
                if ((watchedTables & bit) != 0) {
                    return true;
                }
                watchedTables |= bit;
            }
        }
        return false;
    }

    private Int2ObjectHashMap<Map<Prefix, Span>> lastValuesOf(MemoryEntry record) {
        Int2ObjectHashMap<Map<Prefix, Span>> values = new Int2ObjectHashMap<>();
        for (Writes write = record.writes(); write.next(); ) {
            if (tables.containsKey(write.tableId())) {
                values.computeIfAbsent(write.tableId(), (int _) -> new HashMap<>())
                        .put(new Prefix(write), new Span(write.valueOffset(), write.valueLength()));
            }
        }
        return values;
    }

    private static void collectInvalidation(MemoryEntry record, Writes write, News news) {
        for (Invalidation kind : Invalidation.values()) {
            if (kind.isWrittenBy(write)) {
                news.invalidated.put(kind.storage, record.position());
            }
        }
    }

    private static void collect(MemoryEntry record, Writes write, Decoder decoder, Prefixes prefixes, News news) {
        byte[] array = write.array();
        int start = write.keyOffset();
        for (int end = start; ; end = Keys.columnEnd(array, end)) {
            WatchGroup group = prefixes.groupsOfLength.get(end - start) > 0
                    ? prefixes.groups.get(new Prefix(array, start, end))
                    : null;
            if (group != null) {
                news.add(group, decoder.decode(record, write));
            }
            if (end - start == write.keyLength()) {
                return;
            }
        }
    }

    /**
     * The nearest start at or below a key is one of the key's, or else shares all that a shorter one can have. A start is deferred
     * together with all shorter ones.
     */
    private static void collectStarts(
            MemoryEntry record, Writes write, Decoder decoder, NavigableMap<Prefix, WatchGroup> starts, News news) {
        Prefix key = new Prefix(write);
        int served = 0;
        for (var nearest = starts.floorEntry(key); nearest != null; ) {
            Prefix start = nearest.getKey();
            int shared = Arrays.mismatch(start.array, start.from, start.to, key.array, key.from, key.to);
            if (shared < 0 || shared == start.to - start.from) {
                if (news.deferred.contains(nearest.getValue())) {
                    return;
                }
                news.addOrDefer(nearest.getValue(), decoder.decode(record, write), served++);
                nearest = starts.lowerEntry(start);
            } else {
                nearest = starts.floorEntry(new Prefix(key.array, key.from, key.from + shared));
            }
        }
    }

    private static void collectReplaced(
            MemoryEntry record,
            Writes write,
            Decoder decoder,
            Int2ObjectHashMap<Map<Prefix, WatchGroup>> byColumn,
            News news) {
        ByteSource old = decoder.oldImage();
        int length = old.readInt();
        if (length == Writes.NONE) {
            return;
        }
        byte[] array = old.array();
        int start = StoredRow.columnStart(array, old.position(), 0);
        int served = 0;
        for (int column = 0, left = byColumn.size(); left > 0 && start < old.position() + length; column++) {
            int end = Values.end(array, start);
            Map<Prefix, WatchGroup> groups = byColumn.get(column);
            if (groups != null) {
                left--;
                WatchGroup group = groups.get(new Prefix(array, start, end));
                if (group != null && !news.deferred.contains(group)) {
                    news.addOrDefer(group, decoder.decode(record, write), served++);
                }
            }
            start = end;
        }
    }

    /**
     * Pairs an entry's writes with the rows that they replaced, which it reads only as far as it must. A row that a transaction
     * writes several times has one change, from the row before its first write to the row after its last.
     */
    private static final class Decoder {
        /** A write to a disk table carries its own old row. */
        private static final ByteSource NO_OLD_ROWS = new ByteSource(new byte[0]);

        private final Supplier<OldRows> source;
        private @Nullable OldRows oldRows;
        /** The present write, once it is decoded. All of its watches share it. */
        private Reply.@Nullable Change change;

        /** By table and key, for the rows of the present record that have had no change yet. Null if no row is written twice. */
        private @Nullable Int2ObjectHashMap<Map<Prefix, Span>> lastValues;

        private int valueOffset;
        private int valueLength;
        private int image;
        private int imagesRead;

        Decoder(Supplier<OldRows> source) {
            this.source = source;
        }

        /** Returns whether this write to a watched table stands for a change. */
        boolean begin(Writes write) {
            if (lastValues == null) {
                valueOffset = write.valueOffset();
                valueLength = write.valueLength();
                return true;
            }
            Span last = Objects.requireNonNull(lastValues.get(write.tableId())).remove(new Prefix(write));
            if (last == null) {
                return false;
            }
            valueOffset = last.offset;
            valueLength = last.length;
            return valueLength != Writes.NONE || write.onDisk() || oldImage().readInt() != Writes.NONE;
        }

        /** Follows every write, decoded or not. */
        void pass(Writes write) {
            image += write.onDisk() ? 0 : 1;
            change = null;
        }

        Reply.Change decode(MemoryEntry record, Writes write) {
            if (change != null) {
                return change;
            }
            byte[] oldValue = write.oldValue(write.onDisk() ? NO_OLD_ROWS : oldImage());
            byte[] value = valueLength == Writes.NONE
                    ? null
                    : Arrays.copyOfRange(write.array(), valueOffset, valueOffset + valueLength);
            change = new Reply.Change(
                    record.position(),
                    write.key(),
                    oldValue,
                    value,
                    value == null ? record.deleteCause() : null,
                    record.timeMillis(),
                    record.timeMillis() == 0 ? 0 : record.diskIndex());
            return change;
        }

        /** The present write's old row, after its length. */
        ByteSource oldImage() {
            OldRows rows = oldRows == null ? source.get() : oldRows;
            oldRows = rows;
            while (imagesRead < image) {
                rows.skip(imagesRead++);
            }
            ByteSource share = rows.shareOf(image);
            return new ByteSource(share.array(), share.position(), share.remaining());
        }
    }
}
