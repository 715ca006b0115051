package io.twinlog.node;

import io.twinlog.cluster.MemoryMachine;
import io.twinlog.cluster.Succession;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.node.activity.Activity;
import io.twinlog.node.activity.AuditCourier;
import io.twinlog.node.integrity.DiskChecksum;
import io.twinlog.node.integrity.Integrity;
import io.twinlog.node.replica.Engine;
import io.twinlog.node.sessions.Worker;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Pace;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import io.twinlog.ports.Threads;
import io.twinlog.protocol.HistoryId;
import io.twinlog.transactions.state.DiskState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A whole node: a loop, and workers that each have a driver of their own. The loop's driver delivers whatever has arrived
 * to the listeners, runs the tasks from the workers, calls {@link #poll}, sends what was queued, and sleeps until more
 * arrives or the time that {@code poll} returned is up.
 */
public final class Node implements AutoCloseable {
    private static final long HEIR_REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    private final Pace copyPace;
    private final Cluster cluster;
    private final Engine engine;
    private final Integrity integrity;
    private final DiskState disk = new DiskState();
    private final HandshakeHandler loopRequests;
    private final HolderRecord holderRecord;
    private final List<Worker> workers;
    private final AuditCourier auditCourier;
    private final Store tableStore;
    private boolean heir;
    private long reviewHeirAtNanos = Long.MIN_VALUE;

    public Node(NodeSettings settings, Ports ports, Threads threads) {

        clock = ports.clock();
        tableStore = ports.tableStore();
        copyPace = threads.newCopyPace();
        DiskChecksum diskChecksum = new DiskChecksum(disk);
        cluster = new Cluster(settings.cluster(), ports, diskChecksum, new ToEngine());
        engine = new Engine(settings.engine(), ports, threads, cluster, disk, this::onMark);
        integrity = new Integrity(cluster, ports, !settings.cluster().replica(), diskChecksum, disk, engine);
        holderRecord = new HolderRecord(settings.cluster().self(), ports, cluster, engine);
        loopRequests = new HandshakeHandler(settings.cluster().self(), cluster, engine, disk);
        workers = Stream.generate(() -> engine.addWorker(loopRequests))
                .limit(threads.workers())
                .toList();
        auditCourier = new AuditCourier(
                cluster,
                activity().audit,
                (notes, done) -> engine.inspect().commitNotes(notes, done),
                clock.wallMillis());
    }

    private void onMark(byte[] mark) {
        integrity.onMark(mark);
    }

    /** Whether its settings or the cluster give this node the address. Another node's name may lead here too. */
    public boolean isAt(String address) {
        return loopRequests.isAt(address);
    }

    public PeerNetwork.Listener peers() {
        return cluster;
    }

    /** The workers, which take the clients' sessions. */
    public List<Worker> workers() {
        return workers;
    }

    public Store.Listener stores() {
        return cluster;
    }

    public Cluster cluster() {
        return cluster;
    }

    public Engine engine() {
        return engine;
    }

    public DiskState disk() {
        return disk;
    }

    public Activity activity() {
        return workers.getFirst().place().activity;
    }

    public AuditReads auditReads(AuditReads.Query query) {
        return new AuditReads(tableStore, disk, cluster.clusterId(), query);
    }

    public AuditCourier auditCourier() {
        return auditCourier;
    }

    public Integrity integrity() {
        return integrity;
    }

    /** Only a node that asks its clients for credentials uses it. */
    public HolderRecord holderRecord() {
        return holderRecord;
    }

    public void onAdmin(AdminHandler handler) {
        loopRequests.onAdmin(new AdminLimit(handler, clock));
    }

    /** Whether it is up and caught up in both groups, and has applied the registration of a lock manager. */
    public boolean ready() {
        return cluster.ready() && engine.isWhole();
    }

    /** Whether it is likely to be the next lock manager. See {@link Succession}. */
    public boolean isHeir() {
        long now = clock.nowNanos();
        if (now >= reviewHeirAtNanos) {
            reviewHeirAtNanos = now + HEIR_REVIEW_NANOS;
            heir = Succession.isHeir(cluster.status());
        }
        return heir && cluster.leadership() == 0;
    }

    /** Ends a pass. Returns the nanoseconds until the next is due; zero means at once. */
    public long poll() {
        engine.beginPass();
        cluster.poll();
        long wait = isHeir() ? engine.keepCacheWarm() : Long.MAX_VALUE;
        wait = Math.min(wait, engine.poll());
        wait = Math.min(wait, cluster.poll());
        wait = Math.min(wait, integrity.poll());
        wait = Math.min(wait, auditCourier.poll(clock.nowNanos()));
        loopRequests.announceSeats();
        return Math.max(0, Math.min(wait, engine.endPass()));
    }

    @Override
    public void close() {
        cluster.close();
        engine.close();
    }

    /** The logs and the engine each need the other to be made, so the logs get this stand-in. */
    private final class ToEngine implements MemoryMachine {
        @Override
        public long oldestEntryInUse() {
            return engine.oldestEntryInUse();
        }

        @Override
        public void clear(HistoryId history, long hashSeed) {
            engine.clear(history, hashSeed);
            integrity.onMemoryCleared();
        }

        @Override
        public void apply(long index, ByteBuffer entry) {
            engine.apply(index, entry);
        }

        @Override
        public boolean mayBeCopied() {
            return integrity.mayMemoryBeCopied();
        }

        @Override
        public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
            long began = clock.nowNanos();
            engine.readCopy(cursor, part -> {
                copyPace.charge(clock.nowNanos() - began);
                done.accept(part);
            });
        }

        @Override
        public long copyRestNanos() {
            return copyPace.restNanos();
        }

        @Override
        public void installCopy(CopyPart part) {
            engine.installCopy(part);
            if (part.next() == null) {
                integrity.onMemoryCopied();
            }
        }

        @Override
        public void onMessage(String fromAddress, byte[] message) {
            if (!integrity.onMessage(fromAddress, message) && !auditCourier.onMessage(fromAddress, message)) {
                engine.onMessage(fromAddress, message);
            }
        }
    }
}
