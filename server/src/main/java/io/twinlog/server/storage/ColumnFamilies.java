package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.Keys;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * An open RocksDB, and which of its column families has each key. From feature level 7 the tables have a second family for what only
 * passes through: the outbox and the change log. Its values are written once, and no merge of rows carries them along.
 *
 * <p>Nothing is moved when that family is made. In each of the two ranges, the keys up to the last that the usual family has stay there, and
 * later ones go to the new one. See journal/writing-once.md.
 */
final class ColumnFamilies implements AutoCloseable {
    private static final byte[] PASSING = "passing".getBytes(StandardCharsets.US_ASCII);
    private static final List<Span> PASSING_KEYS = List.of(
            new Span(StoreKeys.outbox(), new byte[] {StoreKeys.ENGINE, 'c'}),
            new Span(new byte[] {StoreKeys.CHANGES}, new byte[] {StoreKeys.CHANGES + 1}));

    private record Span(byte[] from, byte[] to) {
        boolean overlaps(byte[] otherFrom, byte[] otherTo) {
            return isBefore(from, otherTo) && isBefore(otherFrom, to);
        }
    }

    /** A stretch of a scan, in that scan's direction. */
    record Part(ColumnFamilyHandle family, byte[] from, byte[] to) {}

    private record Passing(ColumnFamilyHandle family, List<Span> spans) {}

    final RocksDB rocks;
    final ColumnFamilyHandle usual;
    private volatile @Nullable Passing passing;

    /** @param options those of the database and its usual family */
    ColumnFamilies(Path folder, Options options, ColumnFamilyOptions passingOptions, boolean writable)
            throws RocksDBException {
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (DBOptions database = new DBOptions(options);
                ColumnFamilyOptions usualOptions = new ColumnFamilyOptions(options)) {
            List<ColumnFamilyDescriptor> wanted = new ArrayList<>();
            wanted.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, usualOptions));
            // The list is empty if it cannot be read. Opening then says why, and must not succeed with one family.
            if (RocksDB.listColumnFamilies(options, folder.toString()).size() != 1) {
                wanted.add(new ColumnFamilyDescriptor(PASSING, passingOptions));
            }
            rocks = writable
                    ? RocksDB.open(database, folder.toString(), wanted, handles)
                    : RocksDB.openReadOnly(database, folder.toString(), wanted, handles);
        }
        usual = handles.getFirst();
        if (handles.size() > 1) {
            passing = new Passing(handles.getLast(), PASSING_KEYS);
        }
    }

    /** Must follow the opening, before any key is read or written. */
    void findBorders() throws RocksDBException {
        Passing opened = passing;
        if (opened != null) {
            passing = new Passing(opened.family, spansBeyondUsual(List.of()));
        }
    }

    boolean hasPassing() {
        return passing != null;
    }

    /** Only the writer may call it. Release 0.7 cannot open the database afterwards. */
    void addPassing(ColumnFamilyOptions options, Collection<Snapshot> snapshots) throws RocksDBException {
        List<Span> spans = spansBeyondUsual(snapshots);
        passing = new Passing(rocks.createColumnFamily(new ColumnFamilyDescriptor(PASSING, options)), spans);
    }

    private List<Span> spansBeyondUsual(Collection<Snapshot> snapshots) throws RocksDBException {
        List<Span> spans = new ArrayList<>();
        for (Span all : PASSING_KEYS) {
            Span beyond = beyondUsual(all, null);
            for (Snapshot snapshot : snapshots) {
                beyond = beyondUsual(beyond, snapshot);
            }
            spans.add(beyond);
        }
        return spans;
    }

    private Span beyondUsual(Span span, @Nullable Snapshot snapshot) throws RocksDBException {
        try (Slice from = new Slice(span.from);
                Slice to = new Slice(span.to);
                ReadOptions how = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setIterateLowerBound(from)
                        .setIterateUpperBound(to);
                RocksIterator cursor = rocks.newIterator(usual, how)) {
            // A seek from the end also reads the rows before an empty span, and damage there must not prevent the
            // opening.
            cursor.seek(span.from);
            if (cursor.isValid()) {
                cursor.seekToLast();
            }
            cursor.status();
            return cursor.isValid() ? new Span(Keys.successor(cursor.key()), span.to) : span;
        }
    }

    private static boolean isBefore(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other) < 0;
    }

    ColumnFamilyHandle of(byte[] key) {
        Passing now = passing;
        if (now != null) {
            for (Span span : now.spans) {
                if (!isBefore(key, span.from) && isBefore(key, span.to)) {
                    return now.family;
                }
            }
        }
        return usual;
    }

    /** The stretches of a scan, as in {@link Store#scan}. There is at least one. */
    List<Part> partsOf(byte[] from, byte[] to) {
        if (Store.descends(from, to)) {
            return partsOf(to, from).reversed().stream()
                    .map(part -> new Part(part.family, part.to, part.from))
                    .toList();
        }
        List<Part> parts = new ArrayList<>(1);
        Passing now = passing;
        byte[] next = from;
        for (Span span : now == null ? List.<Span>of() : now.spans) {
            for (byte[] border : List.of(span.from, span.to)) {
                if (isBefore(next, border) && isBefore(border, to)) {
                    parts.add(new Part(of(next), next, border));
                    next = border;
                }
            }
        }
        parts.add(new Part(of(next), next, to));
        return parts;
    }

    /** Those whose files may hold anything of a range, be it deleted. */
    List<ColumnFamilyHandle> holding(byte[] from, byte[] to) {
        Passing now = passing;
        return now != null && PASSING_KEYS.stream().anyMatch(span -> span.overlaps(from, to))
                ? List.of(usual, now.family)
                : List.of(usual);
    }

    List<ColumnFamilyHandle> all() {
        Passing now = passing;
        return now == null ? List.of(usual) : List.of(usual, now.family);
    }

    /** Either none or one. */
    List<ColumnFamilyHandle> passing() {
        Passing now = passing;
        return now == null ? List.of() : List.of(now.family);
    }

    /** RocksDB closes the handles. */
    @Override
    public void close() {
        rocks.close();
    }
}
