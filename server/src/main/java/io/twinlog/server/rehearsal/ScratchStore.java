package io.twinlog.server.rehearsal;

import io.twinlog.core.port.Store;
import io.twinlog.core.port.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.util.Arrays;
import java.util.List;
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

    /** No range here comes near a page's limits. */
    @Override
    public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done) {
        List<StoredRow> found = rows.subMap(from, to).entrySet().stream()
                .map(row -> new StoredRow(row.getKey(), row.getValue()))
                .toList();
        later.execute(() -> done.accept(new Page(found, false)));
    }

    @Override
    public void snapshot(Consumer<Snapshot> done) {
        throw notRehearsed();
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
