package io.twinlog.core.engine;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.cluster.MemoryMachine;
import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.disk.Fetcher;
import io.twinlog.core.manager.Counters;
import io.twinlog.core.manager.Effort;
import io.twinlog.core.manager.EngineContext;
import io.twinlog.core.manager.EngineSettings;
import io.twinlog.core.manager.Link;
import io.twinlog.core.manager.LockManager;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.Clock;
import io.twinlog.core.port.Ports;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.transactions.InlinePlans;
import io.twinlog.core.watches.Watches;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes client requests and committed entries to the parts of the engine, and gives each its turn. */
public final class Engine implements MemoryMachine, AutoCloseable {
    private final Logs logs;
    private final Clock clock;
    private final DiskState disk;
    private final DiskRows diskRows;
    private final DiskSource diskSource;
    private final PeerCalls calls;
    private final ReadBarrier barrier;
    private final Watches watches;
    private final Applier applier;
    private final Role role;
    private final InlinePlans inlinePlans = new InlinePlans();
    private final Links links = new Links(inlinePlans);
    private final ArrivalBatch batch = new ArrivalBatch();

    private LocalReads reads;
    private @Nullable Link linkInTurn;

    public Engine(EngineSettings settings, Ports ports, Logs logs, DiskState disk) {
        this.logs = logs;
        this.clock = ports.clock();
        this.disk = disk;
        diskRows = new DiskRows(ports.random().nextLong(), settings.cacheBytes(), settings.recentBytes());
        calls = new PeerCalls(logs, clock, ports.random().nextLong(), this::answerPeer);
        barrier = new ReadBarrier(logs, calls);
        watches = new Watches(logs, settings.historyBytes(), this::whenCurrent);
        diskSource = new DiskSource(logs, clock, ports.tableStore(), disk, diskRows, calls);
        EngineContext context = new EngineContext(
                settings,
                clock,
                logs,
                new MemoryState(0, 0, diskRows),
                disk,
                diskRows,
                new Fetcher(clock, diskSource, diskRows),
                new Effort(),
                new Counters());
        applier = new Applier(context, links, watches);
        reads = new LocalReads(context, barrier, watches);
        role = new Role(logs, disk, applier, links, this::onRoleChanged);
    }

    private void onRoleChanged() {
        reads.setManager(role.manager());
    }

    private void whenCurrent(Runnable action) {
        reads.whenCurrent(action);
    }

    /** After the hello. */
    public void onConnected(ClientConnection connection, int protocolVersion) {
        Link link = links.of(connection);
        link.agreeOn(protocolVersion);
        link.sendIfNewer(memory().committed().schema());
    }

    /** They are served in order, by the end of the pass. */
    public void onArrivals(ClientConnection connection, List<Arrival> arrivals) {
        Link link = links.of(connection);
        for (int i = 0; i < arrivals.size(); i++) {
            if (batch.add(link, arrivals.get(i))) {
                serveBatch();
            }
        }
    }

    private void serveBatch() {
        role.stopIfDeposed();
        if (batch.arrivals.isEmpty()) {
            return;
        }
        LockManager manager = role.manager();
        if (manager != null) {
            manager.lookAhead(batch.links, batch.arrivals);
        } else if (isWhole()) {
            reads.lookAhead(batch.arrivals);
        }
        long now = clock.nowNanos();
        for (int i = 0; i < batch.arrivals.size(); i++) {
            Link link = batch.links.get(i);
            if (link != linkInTurn) {
                linkInTurn = link;
                applier.context().effort().beginConnectionTurn();
                link.noteHeard();
            }
            serve(link, batch.arrivals.get(i), now);
        }
        batch.clear();
    }

    private void serve(Link link, Arrival arrival, long nowNanos) {
        LockManager manager = role.manager();
        switch (arrival.request()) {
            case Request.Call call
            when call.command() instanceof Command.Local -> reads.start(link, call, arrival, canServe(call), nowNanos);
            case Request.Call call -> {
                if (manager != null) {
                    manager.call(link, call, arrival, nowNanos);
                }
            }
            case Request.Confirm confirm -> {
                if (manager != null) {
                    manager.confirm(link, confirm);
                }
            }
            case Request.Attach attach -> role.attach(link, attach);
            case Request.Prepare prepare -> prepare(link, prepare);
            case Request.Ping _ -> link.accept(pong());
            case Request.Unwatch unwatch -> watches.cancel(link.connection(), unwatch.sequence());
            case Request.Hello _ -> link.reject(ErrorCode.BAD_REQUEST.failure("a connection has one hello"));
        }
    }

    /** A stale read needs whole tables, but no leader. */
    private boolean canServe(Request.Call call) {
        boolean stale = call.command() instanceof Command.Read read && read.stale();
        return stale ? applier.isWhole() : isWhole();
    }

    private void prepare(Link link, Request.Prepare prepare) {
        try {
            links.prepare(link, prepare, applier.context().settings().heap());
        } catch (Failure tooMany) {
            link.reject(tooMany);
        }
    }

    public void onClosed(ClientConnection connection) {
        serveBatch();
        Link link = links.remove(connection);
        if (link != null) {
            reads.forget(link);
            watches.cancelAll(connection);
            LockManager manager = role.manager();
            if (manager != null) {
                manager.detach(link);
            }
        }
    }

    /** Does what has become possible. Returns the nanoseconds until a timer wants the next pass. */
    public long poll() {
        serveBatch();
        long now = clock.nowNanos();
        linkInTurn = null;
        EngineContext context = applier.context();
        context.effort().beginOwnTurn();
        role.poll();
        inlinePlans.follow(memory(), diskRows);
        LockManager manager = role.manager();
        long wait = Math.min(context.fetcher().poll(now), reads.poll(now));
        if (manager != null) {
            context.effort().beginOwnTurn();
            wait = Math.min(wait, manager.poll(now));
        }
        // Rows are fetched no faster than they are used, or they would pile up on the heap.
        if (!reads.queue().hasWoken() && (manager == null || !manager.hasWoken())) {
            diskSource.poll();
        }
        wait = Math.min(wait, watches.poll(now));
        long written = logs.replicaSource() != null ? memory().committed().publishedDiskIndex() : disk.writtenThrough();
        wait = Math.min(wait, diskRows.poll(now, written));
        return applier.maintain() ? 0 : wait;
    }

    /** The nanoseconds until work that the logs have made possible since the last {@link #poll} can be done. */
    public long waitNanos() {
        LockManager manager = role.manager();
        if (role.hasWork() || (manager == null && barrier.canRelease(memory().position()))) {
            return 0;
        }
        return Math.min(
                reads.queue().waitNanos(), manager == null ? Long.MAX_VALUE : manager.waitNanos(clock.nowNanos()));
    }

    @Override
    public void apply(long index, byte[] entry) {
        role.stopIfDeposed();
        applier.apply(index, entry, role.manager());
    }

    @Override
    public void clear(long epoch, long hashSeed) {
        role.stopIfDeposed();
        if (role.manager() != null) {
            throw new IllegalStateException("the tables are cleared under a lock manager");
        }
        boolean newEpoch = epoch != epoch();
        reads.refuseAll();
        calls.forgetAll();
        applier.clear(epoch, hashSeed);
        reads = new LocalReads(applier.context(), barrier, watches);
        if (newEpoch) {
            links.sendAll(pong());
        }
    }

    @Override
    public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
        role.stopIfDeposed();
        applier.readCopy(cursor, done, role.manager());
    }

    @Override
    public void installCopy(CopyPart part) {
        applier.installCopy(part);
    }

    @Override
    public void onMessage(String fromAddress, byte[] message) {
        role.stopIfDeposed();
        calls.onMessage(fromAddress, message);
    }

    private void answerPeer(PeerCalls.Question question, ByteSource argument, Consumer<byte[]> reply) {
        LockManager manager = role.manager();
        if (question == PeerCalls.Question.DISK_ROWS) {
            diskSource.answerPeer(argument, reply);
        } else if (manager == null) {
            reply.accept(new ByteSink().writeVarLong(0).toByteArray());
        } else {
            // The tail, since another follower may already have shown a reader more than is applied here.
            byte[] position =
                    new ByteSink().writeVarLong(memory().position() + 1).toByteArray();
            manager.afterCommit(() -> reply.accept(position));
        }
    }

    /** See {@link LockManager#mark}. Returns false if this node is not the lock manager. */
    public boolean mark(Supplier<byte[]> mark, Runnable committed) {
        role.stopIfDeposed();
        LockManager manager = role.manager();
        if (manager != null) {
            manager.mark(mark, committed);
        }
        return manager != null;
    }

    /** Whether the tables are fit to be read. */
    public boolean isWhole() {
        return applier.isWhole() && logs.following();
    }

    public long epoch() {
        return memory().epoch();
    }

    public EngineStatus status() {
        return inspect().status(links.count(), watches.count());
    }

    public Inspector inspect() {
        return new Inspector(applier.context(), role.manager());
    }

    public MemoryState memory() {
        return applier.memory();
    }

    private Reply.Pong pong() {
        return new Reply.Pong(epoch(), disk.applied());
    }

    @Override
    public void close() {
        applier.close();
        diskRows.close();
        watches.close();
    }
}
