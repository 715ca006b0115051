package io.twinlog.server.watches;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Reply;
import io.twinlog.server.state.MemoryEntry;
import io.twinlog.server.state.SchemaChange;
import io.twinlog.server.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Watches by table and key prefix, so that an entry is read once however many are watching. */
final class Audience {
    private final Int2ObjectHashMap<NavigableMap<byte[], List<Watch>>> tables = new Int2ObjectHashMap<>();
    private final Set<Watch> all = new LinkedHashSet<>();

    Set<Watch> all() {
        return all;
    }

    void add(Watch watch) {
        all.add(watch);
        tables.computeIfAbsent(watch.table.id(), (int _) -> new TreeMap<>(Arrays::compareUnsigned))
                .computeIfAbsent(watch.prefix, _ -> new ArrayList<>())
                .add(watch);
    }

    void remove(Watch watch) {
        if (!all.remove(watch)) {
            return;
        }
        NavigableMap<byte[], List<Watch>> prefixes = Objects.requireNonNull(tables.get(watch.table.id()));
        prefixes.computeIfPresent(watch.prefix, (_, same) -> same.remove(watch) && same.isEmpty() ? null : same);
        if (prefixes.isEmpty()) {
            tables.remove(watch.table.id());
        }
    }

    /** Offers the entry's changes to their watches, adds those to {@code touched}, and returns its last position. */
    long offer(byte[] entry, ByteSource undo, Set<Watch> touched) {
        MemoryEntry record = new MemoryEntry(entry);
        while (record.next()) {
            for (Writes writes = record.writes(); writes.next(); ) {
                NavigableMap<byte[], List<Watch>> prefixes = tables.get(writes.tableId());
                if (prefixes == null) {
                    writes.skipOldValue(undo);
                } else {
                    offer(
                            new Reply.Change(record.position(), writes.key(), writes.oldValue(undo), writes.value()),
                            prefixes,
                            touched);
                }
            }
            SchemaChange change = record.schemaChange();
            if (change != null) {
                noteDrop(change.droppedTable(), record.position(), touched);
            }
        }
        return record.position();
    }

    private void noteDrop(String table, long position, Set<Watch> touched) {
        for (Watch watch : all) {
            if (watch.table.name().equals(table) && position > watch.position) {
                watch.tableDropped = true;
                touched.add(watch);
            }
        }
    }

    private static void offer(Reply.Change change, NavigableMap<byte[], List<Watch>> prefixes, Set<Watch> touched) {
        byte[] key = change.key();
        for (int end = 0; ; end = Keys.columnEnd(key, end)) {
            for (Watch watch : prefixes.getOrDefault(Arrays.copyOf(key, end), List.of())) {
                watch.offer(change);
                touched.add(watch);
            }
            if (end == key.length) {
                return;
            }
        }
    }
}
