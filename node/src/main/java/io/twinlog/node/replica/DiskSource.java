package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Limits;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.diskrows.RowsInTransit;
import io.twinlog.transactions.diskrows.StoreReader;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.Quarantine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Where a node's disk rows come from: its table store, helped on the lock manager by the followers'; or on a read
 * replica the node that feeds it.
 */
final class DiskSource implements DiskReader {
    /** An answer is copied as it is sent, so a replica gets less at a time than a call of this node. */
    private static final long REPLICA_ANSWER_BYTES = 2 << 20;

    private final Logs logs;
    private final RowsInTransit inTransit;
    private final Clock clock;
    private final FollowerReads followers;
    private final StoreReader store;
    private final PeerCalls calls;
    private final Supplier<Quarantine> quarantine;

    DiskSource(
            Logs logs,
            Clock clock,
            Store tables,
            DiskState disk,
            DiskRows rows,
            PeerCalls calls,
            Supplier<Quarantine> quarantine) {
        this.quarantine = quarantine;
        this.logs = logs;
        this.inTransit = rows.inTransit();
        this.clock = clock;
        this.followers = new FollowerReads(
                logs,
                clock,
                calls,
                found -> rows.isUsable(found) && !quarantine.get().distrustsOtherDisks());
        this.store = new StoreReader(tables, disk, clock, followers);
        this.calls = calls;
    }

    @Override
    public void fetch(List<FetchRequest> wanted, Asker asker, Consumer<List<FetchResult>> done) {
        String source = logs.replicaSource();
        if (source == null) {
            store.fetch(wanted, asker, done);
        } else {
            byte[] question =
                    new ByteSink().writeList(wanted, FetchRequest::write).toByteArray();
            calls.ask(
                    source,
                    PeerCalls.Question.DISK_ROWS,
                    question,
                    answer -> done.accept(answer.readList(FetchResult::read)));
        }
    }

    @Override
    public long waitNanos() {
        return store.waitNanos();
    }

    void answerPeer(ByteSource question, Consumer<byte[]> reply) {
        // A peer does not say when it gives up, but none waits longer than this.
        long deadline = clock.nowNanos() + TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);
        List<FetchRequest> wanted = question.readList(FetchRequest::read);
        long maxBytes = question.hasRemaining() ? question.readVarLong() : Long.MAX_VALUE;
        Asker peer = new Asker() {
            @Override
            public boolean isAbandoned() {
                return clock.nowNanos() > deadline;
            }

            @Override
            public long mostBytes() {
                return Math.min(maxBytes, REPLICA_ANSWER_BYTES);
            }
        };
        fetch(wanted, peer, found -> reply.accept(encode(found, maxBytes)));
    }

    private byte[] encode(List<FetchResult> found, long maxBytes) {
        List<FetchResult> sent = new ArrayList<>();
        long room = maxBytes;
        for (FetchResult one : found) {
            if (one.bytes() <= room
                    && !quarantine.get().withholdsDiskRow(one.wanted().from())) {
                room -= one.bytes();
                sent.add(one);
            }
        }
        return new ByteSink().writeList(sent, FetchResult::write).toByteArray();
    }

    /** Starts the reads that wait for the table store. */
    void poll() {
        followers.giveUpOnLateAnswers();
        if (!inTransit.isFull()) {
            store.poll();
        }
    }
}
