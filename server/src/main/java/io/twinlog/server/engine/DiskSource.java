package io.twinlog.server.engine;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.server.cluster.Logs;
import io.twinlog.server.disk.DiskReader;
import io.twinlog.server.disk.Found;
import io.twinlog.server.disk.StoreReader;
import io.twinlog.server.disk.Wanted;
import io.twinlog.server.port.Clock;
import io.twinlog.server.port.Store;
import io.twinlog.server.state.DiskState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Where a node's disk rows come from: its table store, or on a read replica the node that feeds it. */
final class DiskSource implements DiskReader {
    private final Logs logs;
    private final Clock clock;
    private final StoreReader store;
    private final PeerCalls calls;

    DiskSource(Logs logs, Clock clock, Store tables, DiskState disk, PeerCalls calls) {
        this.logs = logs;
        this.clock = clock;
        this.store = new StoreReader(tables, disk, clock);
        this.calls = calls;
    }

    @Override
    public void fetch(List<Wanted> wanted, Asker asker, Consumer<List<Found>> done) {
        String source = logs.replicaSource();
        if (source == null) {
            store.fetch(wanted, asker, done);
        } else {
            byte[] question = new ByteSink().writeList(wanted, Wanted::write).toByteArray();
            calls.ask(
                    source,
                    PeerCalls.Question.DISK_ROWS,
                    question,
                    answer -> done.accept(answer.readList(Found::read)));
        }
    }

    @Override
    public boolean isOverloaded() {
        return store.isOverloaded();
    }

    void answerReplica(ByteSource question, Consumer<byte[]> reply) {
        // A replica does not say when it gives up, but it is known how soon it does.
        long deadline = clock.nowNanos() + TimeUnit.MILLISECONDS.toNanos(LocalReads.PATIENCE_MS);
        fetch(
                question.readList(Wanted::read),
                () -> clock.nowNanos() > deadline,
                found -> reply.accept(
                        new ByteSink().writeList(found, Found::write).toByteArray()));
    }

    /** Starts the reads that wait for the table store. */
    void poll() {
        store.poll();
    }
}
