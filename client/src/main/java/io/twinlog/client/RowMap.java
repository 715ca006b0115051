package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.wire.Texts;
import java.lang.ref.WeakReference;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows by encoded key, for one writer and any number of readers. A reader sees each batch of changes whole or not at all, and
 * never waits: it reads the map, and undoes the batches that had not ended when it began. Only a key of
 * several columns has prefixes, and pays for order.
 */
final class RowMap {
    /** Comparable, so that a hash map stays fast even if devices choose IDs that collide. */
    record Key(byte[] bytes) implements Comparable<Key> {
        static Key of(Row row) {
            return new Key(row.stored().key());
        }

        boolean startsWith(byte[] prefix) {
            return Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length);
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

    /** The rows before the next batch begins. The later revisions stay reachable for as long as a pass holds this one. */
    private static final class Revision {
        /** Set before that batch changes any row. */
        volatile @Nullable Undo undo;
    }

    /** @param oldRows what a batch has replaced, with null where there was no row */
    private record Undo(Map<Key, @Nullable Row> oldRows, Revision next) {}

    /**
     * @param size without the unfinished batch
     * @param unfinished the old rows of the batch that is being applied, if one is
     * @param revision only passes keep it. One that reached the old generation would take every later one there
     */
    private record State(int size, Map<Key, @Nullable Row> unfinished, WeakReference<Revision> revision) {}

    private final Table table;
    private final Map<Key, Row> rows;

    private final Supplier<Table> newest;
    private final AtomicReference<State> state =
            new AtomicReference<>(new State(0, Map.of(), new WeakReference<>(null)));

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
        State before = state();
        if (before.unfinished.containsKey(key)) {
            Row old = before.unfinished.get(key);
            return old == null ? null : old.withNewestNames();
        }
        Row row = rows.get(key);
        return !isStill(before) ? get(key) : row == null ? null : withNewestNames(key, row);
    }

    private State state() {
        return Objects.requireNonNull(state.get());
    }

    @SuppressWarnings("ReferenceEquality") // Each batch begins and ends with a new one.
    private boolean isStill(State before) {
        return state() == before;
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

    /** Only for a map that has no readers yet. */
    void load(Row row) {
        rows.put(Key.of(row), row.withNewestNames());
        publish();
    }

    /** If this throws, as on a full heap, readers go on seeing the rows as they were, and nothing more may be applied. */
    void apply(List<WatchEvent.Change> changes) {
        if (changes.isEmpty()) {
            return;
        }
        Map<Key, @Nullable Row> oldRows = new HashMap<>();
        changes.stream().map(change -> Key.of(change.row())).forEach(key -> oldRows.put(key, rows.get(key)));
        Revision next = new Revision();
        Undo undo = new Undo(oldRows, next);
        Revision held = state.getAndSet(new State(rows.size(), oldRows, new WeakReference<>(next)))
                .revision
                .get();
        if (held != null) {
            held.undo = undo;
        }
        for (WatchEvent.Change change : changes) {
            if (change.newRow() == null) {
                rows.remove(Key.of(change.row()));
            } else {
                rows.put(Key.of(change.row()), change.row().withNewestNames());
            }
        }
        publish();
    }

    private void publish() {
        state.updateAndGet(before -> new State(rows.size(), Map.of(), before.revision));
    }

    Collection<Row> withPrefix(List<Value> leading) {
        byte[] prefix = encode(leading);
        if (prefix.length == 0 || table.keyColumns() > 1) {
            return new View(prefix);
        }
        Row row = get(new Key(prefix));
        return row == null ? List.of() : List.of(row);
    }

    private Map<Key, Row> range(byte[] prefix) {
        return prefix.length > 0 && rows instanceof NavigableMap<Key, Row> ordered
                ? ordered.subMap(new Key(prefix), new Key(Keys.endOfPrefix(prefix)))
                : rows;
    }

    /** The rows of one moment. It reads no further than it is asked, so a pass that stops early costs little. */
    private final class Pass extends Spliterators.AbstractSpliterator<Row> {
        private final byte[] prefix;
        /** The batches before this revision are in {@link #replaced}. */
        private Revision undoneTo;

        private final Iterator<Map.Entry<Key, Row>> live;
        private final List<Key> given = new ArrayList<>();
        /** The rows in range that have changed since the pass began, as they were then. They are given last. */
        private final Map<Key, @Nullable Row> replaced = new HashMap<>();

        private @Nullable Spliterator<Row> rest;

        Pass(byte[] prefix) {
            super(Long.MAX_VALUE, NONNULL);
            this.prefix = prefix;
            this.undoneTo = begin();
            this.live = range(prefix).entrySet().iterator();
        }

        private Revision begin() {
            while (true) {
                State now = state();
                Revision shared = now.revision.get();
                Revision revision = shared == null ? new Revision() : shared;
                if (shared != null
                        || state.compareAndSet(
                                now, new State(now.size, now.unfinished, new WeakReference<>(revision)))) {
                    undo(now.unfinished);
                    return revision;
                }
            }
        }

        @Override
        public boolean tryAdvance(Consumer<? super Row> action) {
            while (live.hasNext()) {
                Map.Entry<Key, Row> entry = live.next();
                noteReplaced();
                if (!replaced.containsKey(entry.getKey())) {
                    given.add(entry.getKey());
                    action.accept(withNewestNames(entry.getKey(), entry.getValue()));
                    return true;
                }
            }
            if (rest == null) {
                noteReplaced();
                rest = replaced.isEmpty() ? Spliterators.emptySpliterator() : replacedButNotGiven();
            }
            return rest.tryAdvance(action);
        }

        private Spliterator<Row> replacedButNotGiven() {
            given.forEach(replaced::remove);
            return replaced.values().stream()
                    .flatMap(Stream::ofNullable)
                    .map(Row::withNewestNames)
                    .spliterator();
        }

        private void noteReplaced() {
            for (Undo undo = undoneTo.undo; undo != null; undo = undoneTo.undo) {
                undo(undo.oldRows);
                undoneTo = undo.next;
            }
        }

        private void undo(Map<Key, @Nullable Row> oldRows) {
            oldRows.forEach((key, old) -> {
                if (key.startsWith(prefix) && !replaced.containsKey(key)) {
                    replaced.put(key, old);
                }
            });
        }
    }

    /** A live view, which cannot be changed. Each pass over it shows one moment. */
    private final class View extends AbstractCollection<Row> {
        private final byte[] prefix;

        View(byte[] prefix) {
            this.prefix = prefix;
        }

        @Override
        public Spliterator<Row> spliterator() {
            return new Pass(prefix);
        }

        @Override
        public Iterator<Row> iterator() {
            return Spliterators.iterator(spliterator());
        }

        @Override
        public Object[] toArray() {
            return stream().toArray();
        }

        @Override
        public int size() {
            if (prefix.length == 0) {
                return state().size;
            }
            State before = state();
            int counted = range(prefix).size();
            return before.unfinished.isEmpty() && isStill(before)
                    ? counted
                    : (int) stream().count();
        }

        @Override
        public boolean isEmpty() {
            return prefix.length == 0 ? size() == 0 : !iterator().hasNext();
        }
    }
}
