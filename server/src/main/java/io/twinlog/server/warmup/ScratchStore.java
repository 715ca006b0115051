package io.twinlog.server.warmup;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A store in memory that lasts for one rehearsal, whose disk log is never long enough to need a checkpoint. */
final class ScratchStore implements Store {
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final Executor later;

    ScratchStore(Executor later) {
        this.later = later;
    }

    @Override
    public void write(WriteBatch batch, boolean sync, Runnable done) {
        for (WriteBatch.Change change : batch.changes()) {
            switch (change) {
                case WriteBatch.Put put -> rows.put(put.key(), put.value());
                case WriteBatch.Delete delete -> rows.remove(delete.key());
                case WriteBatch.DeleteRange range ->
                    rows.subMap(range.from(), range.to()).clear();
            }
        }
        later.execute(done);
    }

    @Override
    public void get(List<byte[]> keys, Consumer<List<Optional<byte[]>>> done) {
        List<Optional<byte[]>> values =
                keys.stream().map(key -> Optional.ofNullable(rows.get(key))).toList();
        later.execute(() -> done.accept(values));
    }

    /** No range here comes near a page's limit on bytes. */
    @Override
    public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done) {
        List<StoredRow> found = new ArrayList<>();
        Iterator<Map.Entry<byte[], byte[]>> range =
                rows.subMap(from, to).entrySet().iterator();
        while (range.hasNext() && found.size() < maxRows) {
            Map.Entry<byte[], byte[]> row = range.next();
            found.add(new StoredRow(row.getKey(), row.getValue()));
        }
        Page page = new Page(found, range.hasNext());
        later.execute(() -> done.accept(page));
    }

    @Override
    public void snapshot(Consumer<Snapshot> done) {
        ScratchStore copy = new ScratchStore(later);
        copy.rows.putAll(rows);
        later.execute(() -> done.accept(new Snapshot() {
            @Override
            public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> read) {
                copy.scan(from, to, maxRows, maxBytes, read);
            }

            @Override
            public void getLeading(List<byte[]> keys, int maxBytes, Consumer<List<Optional<byte[]>>> read) {
                copy.get(keys, read);
            }

            @Override
            public void release() {}
        }));
    }

    @Override
    public void checkpoint(Consumer<Checkpoint> done) {
        throw notRehearsed();
    }

    @Override
    public Installation install() {
        throw notRehearsed();
    }

    @Override
    public void setAside(Runnable done) {
        throw notRehearsed();
    }

    @Override
    public void discardSetAside() {}

    @Override
    public void probe(LongConsumer room) {
        throw notRehearsed();
    }

    @Override
    public void reopen(Runnable done) {
        throw notRehearsed();
    }

    private static UnsupportedOperationException notRehearsed() {
        return new UnsupportedOperationException("a rehearsal replaces no disk");
    }
}
