package io.twinlog.server.runtime;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Stands in for the stores of a read replica, which must never use one. */
final class NoStore implements Store {
    private static IllegalStateException misuse() {
        return new IllegalStateException("a read replica has no disk");
    }

    @Override
    public void write(WriteBatch batch, boolean sync, Runnable done) {
        throw misuse();
    }

    @Override
    public void get(List<byte[]> keys, Consumer<List<Optional<byte[]>>> done) {
        throw misuse();
    }

    @Override
    public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done) {
        throw misuse();
    }

    @Override
    public void snapshot(Consumer<Snapshot> done) {
        throw misuse();
    }

    @Override
    public void checkpoint(Consumer<Checkpoint> done) {
        throw misuse();
    }

    @Override
    public Installation install() {
        throw misuse();
    }

    @Override
    public void setAside(Runnable done) {
        throw misuse();
    }

    @Override
    public void discardSetAside() {
        throw misuse();
    }

    @Override
    public void probe(LongConsumer room) {
        throw misuse();
    }

    @Override
    public void reopen(Runnable done) {
        throw misuse();
    }
}
