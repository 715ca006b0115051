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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Watches by table and key prefix. A write costs about one look-up for each column of its key, however many they are. */
final class WatchIndex {
    /**
     * What one entry holds for the watches.
     *
     * @param invalidated the position of the last {@link Invalidation} of each kind of table
     */
    record News(
            Map<WatchGroup, List<Reply.Change>> changes, List<Alteration> alterations, Map<Storage, Long> invalidated) {
        private void add(WatchGroup group, Reply.Change change) {
            changes.computeIfAbsent(group, _ -> new ArrayList<>()).add(change);
        }
    }

    /** A {@link SchemaChange}. */
    record Alteration(long position, String droppedTable, int finishedDraft) {}

    private static final class Prefixes {
        /** Prefixes are comparable, so keys that were chosen to collide cost only a logarithm. */
        final Map<Prefix, WatchGroup> groups = new LinkedHashMap<>();

        final Int2IntCounterMap groupsOfLength = new Int2IntCounterMap(0);

        /** The watches of replaced rows, by column and value. */
        final Int2ObjectHashMap<Map<Prefix, WatchGroup>> ofReplaced = new Int2ObjectHashMap<>();

        final Int2ObjectHashMap<Map<Prefix, WatchGroup>> ofDeleted = new Int2ObjectHashMap<>();

        Int2ObjectHashMap<Map<Prefix, WatchGroup>> byColumn(boolean ofDeletes) {
            return ofDeletes ? ofDeleted : ofReplaced;
        }
    }

    /** Part of an array, compared by its bytes. */
    private record Prefix(byte[] array, int from, int to) implements Comparable<Prefix> {
        Prefix(WatchStream watch) {
            this(watch.prefix, 0, watch.prefix.length);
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
        if (prefixes.groups.isEmpty() && prefixes.ofReplaced.isEmpty() && prefixes.ofDeleted.isEmpty()) {
            tables.remove(watch.table.id());
        }
    }

    private static Map<Prefix, WatchGroup> groupsFor(WatchStream watch, Prefixes prefixes) {
        return watch.column == WatchStream.BY_KEY
                ? prefixes.groups
                : prefixes.byColumn(watch.ofDeletes).computeIfAbsent(watch.column, (int _) -> new LinkedHashMap<>());
    }

    /** @param oldRows is asked only if a watched row of a memory table has changed */
    News read(ByteBuffer entry, Supplier<OldRows> oldRows) {
        News news = new News(new LinkedHashMap<>(), new ArrayList<>(), new LinkedHashMap<>());
        Decoder decoder = new Decoder(oldRows);
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            for (Writes write = record.writes(); write.next(); decoder.pass(write)) {
                Prefixes prefixes = tables.get(write.tableId());
                if (prefixes != null) {
                    if (!prefixes.groups.isEmpty()) {
                        collect(record, write, decoder, prefixes, news);
                    }
                    var byColumn = prefixes.byColumn(write.valueLength() == Writes.NONE);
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
        for (int column = 0, left = byColumn.size(); left > 0 && start < old.position() + length; column++) {
            int end = Values.end(array, start);
            Map<Prefix, WatchGroup> groups = byColumn.get(column);
            if (groups != null) {
                left--;
                WatchGroup group = groups.get(new Prefix(array, start, end));
                if (group != null) {
                    news.add(group, decoder.decode(record, write));
                }
            }
            start = end;
        }
    }

    /** Pairs an entry's writes with the rows that they replaced, which it reads only as far as it must. */
    private static final class Decoder {
        /** A write to a disk table carries its own old row. */
        private static final ByteSource NO_OLD_ROWS = new ByteSource(new byte[0]);

        private final Supplier<OldRows> source;
        private @Nullable OldRows oldRows;
        /** The present write, once it is decoded. All of its watches share it. */
        private Reply.@Nullable Change change;

        private int image;
        private int imagesRead;

        Decoder(Supplier<OldRows> source) {
            this.source = source;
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
            byte[] value = write.value();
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
