package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.wire.Texts;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows by encoded key, for any number of threads. Only a key of several columns has prefixes, and pays for order. */
final class RowMap {
    /** Comparable, so that a hash map stays fast even if devices choose IDs that collide. */
    record Key(byte[] bytes) implements Comparable<Key> {
        static Key of(Row row) {
            return new Key(row.stored().key());
        }

        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    private final Table table;
    private final Map<Key, Row> rows;

    private final Supplier<Table> newest;

    RowMap(Table table, Supplier<Table> newest) {
        this.table = table;
        this.newest = newest;
        rows = table.keyColumns() == 1 ? new ConcurrentHashMap<>() : new ConcurrentSkipListMap<>();
    }

    @Nullable
    Row get(List<Value> key) {
        if (key.size() < table.keyColumns()) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "the key of table " + table.name() + " needs column "
                            + newest.get().columnAt(key.size()).name());
        }
        return get(new Key(encode(key)));
    }

    private @Nullable Row get(Key key) {
        Row row = rows.get(key);
        return row == null ? null : withNewestNames(key, row);
    }

    /** The copy follows the table's columns, but a row that has been given out never changes. */
    private Row withNewestNames(Key key, Row row) {
        Row renamed = row.withNewestNames();
        if (!renamed.names().equals(row.names())) {
            rows.replace(key, row, renamed);
        }
        return renamed;
    }

    private byte[] encode(List<Value> leading) {
        return TwinlogException.translating(() -> {
            for (Value value : leading) {
                if (value instanceof Value.Text text) {
                    Texts.requireWellFormed(text.value());
                }
            }
            return Keys.encodePrefix(table, leading);
        });
    }

    void put(Row row) {
        rows.put(Key.of(row), row.withNewestNames());
    }

    void remove(Row row) {
        rows.remove(Key.of(row));
    }

    Collection<Row> withPrefix(List<Value> leading) {
        byte[] prefix = encode(leading);
        if (prefix.length == 0) {
            return new View(rows);
        }
        if (rows instanceof NavigableMap<Key, Row> ordered) {
            return new View(ordered.subMap(new Key(prefix), new Key(Keys.endOfPrefix(prefix))));
        }
        Row row = get(new Key(prefix));
        return row == null ? List.of() : List.of(row);
    }

    /** A live view, which cannot be changed. */
    private final class View extends AbstractCollection<Row> {
        private final Map<Key, Row> range;

        View(Map<Key, Row> range) {
            this.range = range;
        }

        @Override
        public Spliterator<Row> spliterator() {
            return range.entrySet().stream()
                    .map(entry -> withNewestNames(entry.getKey(), entry.getValue()))
                    .spliterator();
        }

        @Override
        public Iterator<Row> iterator() {
            return Spliterators.iterator(spliterator());
        }

        @Override
        public int size() {
            return range.size();
        }

        @Override
        public boolean isEmpty() {
            return range.isEmpty();
        }
    }
}
