package io.twinlog.client;

import io.twinlog.client.core.Catalog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.wire.Texts;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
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

    /** The copy follows the table, so its columns do too. */
    private final Catalog.Names names;

    RowMap(Table table, Catalog catalog) {
        this.table = table;
        names = catalog.newestNames();
        rows = table.keyColumns() == 1 ? new ConcurrentHashMap<>() : new ConcurrentSkipListMap<>();
    }

    @Nullable
    Row get(List<Value> key) {
        if (key.size() < table.keyColumns()) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "the key of table " + table.name() + " needs column "
                            + names.table(table.id()).columnAt(key.size()).name());
        }
        return rows.get(new Key(encode(key)));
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
        rows.put(Key.of(row), row.with(names));
    }

    void remove(Row row) {
        rows.remove(Key.of(row));
    }

    Collection<Row> withPrefix(List<Value> leading) {
        byte[] prefix = encode(leading);
        if (prefix.length == 0) {
            return Collections.unmodifiableCollection(rows.values());
        }
        if (rows instanceof NavigableMap<Key, Row> ordered) {
            return Collections.unmodifiableCollection(ordered.subMap(new Key(prefix), new Key(Keys.endOfPrefix(prefix)))
                    .values());
        }
        Row row = rows.get(new Key(prefix));
        return row == null ? List.of() : List.of(row);
    }
}
