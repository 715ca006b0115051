package io.twinlog.core.watches;

import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.OldRows;
import io.twinlog.core.state.SchemaChange;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Watches by table and key prefix, so that an entry is read once however many are watching. */
final class Audience {
    /**
     * What one entry holds for one watch. The list is shared, and does not change.
     */
    record News(Watch watch, List<Reply.Change> changes, boolean tableDropped) {}

    /** The watches of one prefix. */
    private static final class Group {
        final Set<Watch> watches = new LinkedHashSet<>();
        List<Reply.Change> changes = new ArrayList<>();
    }

    /** A write to a disk table carries its own old row. */
    private static final ByteSource NO_OLD_ROWS = new ByteSource(new byte[0]);

    private final Int2ObjectHashMap<NavigableMap<byte[], Group>> tables = new Int2ObjectHashMap<>();
    private final Set<Watch> all = new LinkedHashSet<>();

    Set<Watch> all() {
        return all;
    }

    void add(Watch watch) {
        all.add(watch);
        tables.computeIfAbsent(watch.table.id(), (int _) -> new TreeMap<>(Arrays::compareUnsigned))
                .computeIfAbsent(watch.prefix, _ -> new Group())
                .watches
                .add(watch);
    }

    void remove(Watch watch) {
        if (!all.remove(watch)) {
            return;
        }
        NavigableMap<byte[], Group> prefixes = Objects.requireNonNull(tables.get(watch.table.id()));
        prefixes.computeIfPresent(
                watch.prefix, (_, group) -> group.watches.remove(watch) && group.watches.isEmpty() ? null : group);
        if (prefixes.isEmpty()) {
            tables.remove(watch.table.id());
        }
    }

    /** Whether the entry writes a table that is watched, or changes the schema. Otherwise it need not be read. */
    boolean mayHaveNews(byte[] entry) {
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            for (Writes writes = record.writes(); writes.next(); ) {
                if (tables.containsKey(writes.tableId())) {
                    return true;
                }
            }
            if (record.schemaChange() != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns at most one item for each watch. */
    Collection<News> read(byte[] entry, OldRows oldRows) {
        List<Group> touched = new ArrayList<>();
        Map<String, Long> drops = new HashMap<>();
        int images = 0;
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            for (Writes writes = record.writes(); writes.next(); ) {
                NavigableMap<byte[], Group> prefixes = tables.get(writes.tableId());
                ByteSource undo = writes.onDisk() ? NO_OLD_ROWS : oldRows.shareOf(images++);
                if (prefixes == null || !collect(record, writes, undo, prefixes, touched)) {
                    writes.skipOldValue(undo);
                }
            }
            SchemaChange change = record.schemaChange();
            if (change != null && !change.droppedTable().isEmpty()) {
                drops.put(change.droppedTable(), record.position());
            }
        }
        Map<Watch, News> news = new LinkedHashMap<>();
        for (Group group : touched) {
            group.watches.forEach(watch -> news.put(watch, new News(watch, group.changes, false)));
            group.changes = new ArrayList<>();
        }
        if (!drops.isEmpty()) {
            noteDrops(drops, news);
        }
        return news.values();
    }

    private static Reply.Change change(MemoryEntry record, Writes write, byte[] key, ByteSource undo) {
        byte[] value = write.value();
        return new Reply.Change(
                record.position(), key, write.oldValue(undo), value, value == null ? record.deleteCause() : null);
    }

    /** A drop waits until the last write to its table is committed, so the two are never in one entry. */
    private void noteDrops(Map<String, Long> drops, Map<Watch, News> news) {
        for (Watch watch : all) {
            if (drops.getOrDefault(watch.table.name(), 0L) > watch.position) {
                news.put(watch, new News(watch, List.of(), true));
            }
        }
    }

    /** Returns whether anyone watches the row. Only then is the change decoded. */
    private static boolean collect(
            MemoryEntry record,
            Writes write,
            ByteSource undo,
            NavigableMap<byte[], Group> prefixes,
            List<Group> touched) {
        byte[] key = write.key();
        Reply.Change change = null;
        for (int end = 0; ; end = Keys.columnEnd(key, end)) {
            Group group = prefixes.get(Arrays.copyOf(key, end));
            if (group != null) {
                change = change == null ? change(record, write, key, undo) : change;
                if (group.changes.add(change) && group.changes.size() == 1) {
                    touched.add(group);
                }
            }
            if (end == key.length) {
                return change != null;
            }
        }
    }
}
