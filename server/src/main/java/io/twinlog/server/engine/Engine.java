package io.twinlog.server.engine;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.server.cluster.Logs;
import io.twinlog.server.cluster.MemoryMachine;
import io.twinlog.server.disk.DiskReader;
import io.twinlog.server.disk.DiskRows;
import io.twinlog.server.disk.Fetcher;
import io.twinlog.server.disk.Found;
import io.twinlog.server.disk.StoreReader;
import io.twinlog.server.disk.Wanted;
import io.twinlog.server.manager.Context;
import io.twinlog.server.manager.Counters;
import io.twinlog.server.manager.Effort;
import io.twinlog.server.manager.EngineSettings;
import io.twinlog.server.manager.Link;
import io.twinlog.server.manager.LockManager;
import io.twinlog.server.memory.MemoryStore;
import io.twinlog.server.port.ClientConnection;
import io.twinlog.server.port.Clock;
import io.twinlog.server.port.Ports;
import io.twinlog.server.state.DiskState;
import io.twinlog.server.state.MemoryCopy;
import io.twinlog.server.state.MemoryState;
import io.twinlog.server.watches.Watches;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes client requests and committed entries to the parts of the engine, and starts and stops the lock manager. */
public final class Engine implements MemoryMachine, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

    private final Logs logs;
    private final Clock clock;
    private final DiskState disk;
    private final DiskRows diskRows;
    private final StoreReader storeReader;
    private final PeerCalls calls;
    private final ReadBarrier barrier;
    private final Watches watches;
    private final Registrar registrar;
    private final Links links = new Links();
    private final Arrivals arrivals = new Arrivals();
    private final ByteSink undo = new ByteSink();
    /** The tables of earlier epochs, which are given back a little in each pass. */
    private final Deque<MemoryStore> retired = new ArrayDeque<>();

    private Context context;
    private LocalReads reads;
    private @Nullable LockManager manager;
    private @Nullable Link linkInTurn;
    private long appliedIndex;
    private boolean copying;
    private long schemaRevisionSent;
    private String leaderAddressSent = "";

    public Engine(EngineSettings settings, Ports ports, Logs logs, DiskState disk) {
        this.logs = logs;
        this.clock = ports.clock();
        this.disk = disk;
        diskRows = new DiskRows(ports.random().nextLong(), settings.cacheBytes(), settings.recentBytes());
        storeReader = new StoreReader(ports.tableStore(), disk);
        calls = new PeerCalls(logs, clock, ports.random().nextLong(), this::answerPeer);
        barrier = new ReadBarrier(logs, calls);
        watches = new Watches(logs, settings.historyBytes());
        registrar = new Registrar(logs, disk);
        Fetcher fetcher = new Fetcher(clock, this::fetch, diskRows);
        context = new Context(
                settings,
                clock,
                logs,
                new MemoryState(0, 0, diskRows),
                disk,
                diskRows,
                fetcher,
                new Effort(),
                new Counters());
        reads = new LocalReads(context, barrier, watches);
    }

    /** After the hello. */
    public void onConnected(ClientConnection connection) {
        links.of(connection).sendIfNewer(context.memory().committed().schema());
    }

    /** They are served in order, by the end of the pass. */
    public void onRequests(ClientConnection connection, List<Request> requests) {
        Link link = links.of(connection);
        for (int i = 0; i < requests.size(); i++) {
            if (arrivals.add(link, requests.get(i))) {
                serveArrivals();
            }
        }
    }

    private void serveArrivals() {
        stopManagerIfDeposed();
        if (arrivals.requests.isEmpty()) {
            return;
        }
        if (manager != null) {
            manager.lookAhead(arrivals.links, arrivals.requests);
        }
        long now = clock.nowNanos();
        for (int i = 0; i < arrivals.requests.size(); i++) {
            Link link = arrivals.links.get(i);
            if (link != linkInTurn) {
                linkInTurn = link;
                context.effort().beginConnectionTurn();
                link.noteHeard();
            }
            serve(link, arrivals.requests.get(i), now);
        }
        arrivals.clear();
    }

    private void serve(Link link, Request request, long nowNanos) {
        switch (request) {
            case Request.Call call
            when call.command() instanceof Command.Local -> reads.start(link, call, isWhole(), nowNanos);
            case Request.Call call -> {
                if (manager != null) {
                    manager.call(link, call, nowNanos);
                }
            }
            case Request.Confirm confirm -> {
                if (manager != null) {
                    manager.confirm(link, confirm);
                }
            }
            case Request.Attach attach -> attach(link, attach);
            case Request.Prepare prepare -> prepare(link, prepare);
            case Request.Ping _ -> link.accept(pong());
            case Request.Unwatch unwatch -> watches.cancel(link.connection(), unwatch.sequence());
            case Request.Hello _ -> link.reject(ErrorCode.BAD_REQUEST.failure("a connection has one hello"));
        }
    }

    private void attach(Link link, Request.Attach attach) {
        boolean registering = manager == null && logs.leadership() != 0;
        links.noteAttach(link, registering ? attach : null);
        if (manager != null) {
            manager.attach(link, attach);
        } else if (!registering) {
            link.accept(detached());
        }
    }

    private void prepare(Link link, Request.Prepare prepare) {
        try {
            links.prepare(link, prepare);
        } catch (Failure tooMany) {
            link.reject(tooMany);
        }
    }

    public void onClosed(ClientConnection connection) {
        serveArrivals();
        Link link = links.remove(connection);
        if (link != null) {
            reads.forget(link);
            watches.cancelAll(connection);
            if (manager != null) {
                manager.detach(link);
            }
        }
    }

    /** Does what has become possible. Returns the nanoseconds until a timer wants the next pass. */
    public long poll() {
        serveArrivals();
        long now = clock.nowNanos();
        linkInTurn = null;
        context.effort().beginOwnTurn();
        if (manager == null) {
            followOrRegister();
        }
        long wait = Math.min(context.fetcher().poll(now), reads.poll(now));
        if (manager != null) {
            context.effort().beginOwnTurn();
            wait = Math.min(wait, manager.poll(now));
        }
        // Rows are fetched no faster than they are used, or they would pile up on the heap.
        if (!reads.queue().hasWoken() && (manager == null || !manager.hasWoken())) {
            storeReader.poll();
        }
        wait = Math.min(wait, watches.poll(now));
        long written = logs.replicaSource() != null
                ? context.memory().committed().publishedDiskIndex()
                : disk.writtenThrough();
        wait = Math.min(wait, diskRows.poll(now, written));
        if (!retired.isEmpty() && !retired.getFirst().releaseSome()) {
            retired.removeFirst().close();
        }
        return context.memory().tables().store().maintain() || !retired.isEmpty() ? 0 : wait;
    }

    /** The nanoseconds until work that the logs have made possible since the last {@link #poll} can be done. */
    public long waitNanos() {
        return Math.min(reads.queue().waitNanos(), waitNanosOfRole());
    }

    private long waitNanosOfRole() {
        if (manager != null) {
            return registrar.isCurrent() ? manager.waitNanos(clock.nowNanos()) : 0;
        }
        boolean news = !logs.leaderAddress().equals(leaderAddressSent)
                || barrier.canRelease(context.memory().position());
        return news || registrar.canAdvance(appliedIndex) ? 0 : Long.MAX_VALUE;
    }

    private void followOrRegister() {
        long registration = registrar.advance(context.memory(), appliedIndex);
        if (registration != 0) {
            LOG.info("This node is the lock manager, with registration {} in epoch {}", registration, epoch());
            LockManager started = new LockManager(context, registration);
            manager = started;
            reads.setManager(started);
            links.onRegistered(started::attach, detached());
        } else if (logs.leadership() == 0
                && (links.hasWaitingAttach() || !logs.leaderAddress().equals(leaderAddressSent))) {
            links.detachAll(detached());
        }
        leaderAddressSent = logs.leaderAddress();
    }

    private void stopManagerIfDeposed() {
        if (manager != null && !registrar.isCurrent()) {
            LOG.info("Registration {} has ended on this node", manager.registration());
            manager.stop();
            manager = null;
            reads.setManager(null);
            links.detachAll(detached());
        }
    }

    @Override
    public void apply(long index, byte[] entry) {
        stopManagerIfDeposed();
        appliedIndex = index;
        if (manager != null) {
            manager.onCommitted(index, this::onCommitted);
            return;
        }
        undo.clear();
        if (context.memory().apply(entry, undo) && !copying) {
            onCommitted(index, entry, undo.array(), undo.size());
        }
    }

    private void onCommitted(long index, byte[] entry, byte[] oldRows, int oldRowsLength) {
        announceSchema();
        watches.onApplied(
                index,
                entry,
                oldRows,
                oldRowsLength,
                context.memory().committed().position());
    }

    private void announceSchema() {
        Schema schema = context.memory().committed().schema();
        if (schema.revision() != schemaRevisionSent) {
            schemaRevisionSent = schema.revision();
            links.sendAll(schema);
        }
    }

    @Override
    public void clear(long epoch, long hashSeed) {
        stopManagerIfDeposed();
        if (manager != null) {
            throw new IllegalStateException("the tables are cleared under a lock manager");
        }
        boolean newEpoch = epoch != epoch();
        reads.refuseAll();
        calls.forgetAll();
        retired.add(context.memory().tables().store());
        context = context.with(new MemoryState(epoch, hashSeed, diskRows));
        reads = new LocalReads(context, barrier, watches);
        appliedIndex = 0;
        copying = false;
        watches.restartAt(new Version(epoch, 0));
        if (newEpoch) {
            links.sendAll(pong());
        }
    }

    @Override
    public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
        stopManagerIfDeposed();
        Supplier<Runnable> reader = () -> {
            MemoryCopy copy =
                    new MemoryCopy(context.memory(), cursor, context.settings().copyPartBytes());
            return () -> done.accept(new CopyPart(appliedIndex, copy.content(), copy.next()));
        };
        if (manager == null) {
            reader.get().run();
        } else {
            manager.atTail(reader);
        }
    }

    @Override
    public void installCopy(CopyPart part) {
        MemoryCopy.install(context.memory(), part.content());
        appliedIndex = part.index();
        copying = part.next() != null;
        if (!copying) {
            watches.restartAt(new Version(epoch(), context.memory().position()));
            announceSchema();
        }
    }

    @Override
    public void onMessage(String fromAddress, byte[] message) {
        stopManagerIfDeposed();
        calls.onMessage(fromAddress, message);
    }

    private void answerPeer(PeerCalls.Question question, ByteSource argument, Consumer<byte[]> reply) {
        if (question == PeerCalls.Question.DISK_ROWS) {
            fetch(
                    argument.readList(Wanted::read),
                    replicaAskingNow(),
                    found -> reply.accept(
                            new ByteSink().writeList(found, Found::write).toByteArray()));
        } else if (manager == null) {
            reply.accept(new ByteSink().writeVarLong(0).toByteArray());
        } else {
            // The tail, since another follower may already have shown a reader more than is applied here.
            byte[] position =
                    new ByteSink().writeVarLong(context.memory().position() + 1).toByteArray();
            manager.afterCommit(() -> reply.accept(position));
        }
    }

    /** A replica does not say when it gives up, but it is known how soon it does. */
    private DiskReader.Asker replicaAskingNow() {
        long deadline = clock.nowNanos() + TimeUnit.MILLISECONDS.toNanos(LocalReads.PATIENCE_MS);
        return () -> clock.nowNanos() > deadline;
    }

    private void fetch(List<Wanted> wanted, DiskReader.Asker asker, Consumer<List<Found>> done) {
        String source = logs.replicaSource();
        if (source == null) {
            storeReader.fetch(wanted, asker, done);
        } else {
            byte[] question = new ByteSink().writeList(wanted, Wanted::write).toByteArray();
            calls.ask(
                    source,
                    PeerCalls.Question.DISK_ROWS,
                    question,
                    answer -> done.accept(answer.readList(Found::read)));
        }
    }

    /** Whether the tables are fit to be read. */
    public boolean isWhole() {
        return !copying && context.memory().registration() != 0 && logs.following();
    }

    public long epoch() {
        return context.memory().epoch();
    }

    public EngineStatus status() {
        return inspect().status(links.count(), watches.count());
    }

    public Inspector inspect() {
        return new Inspector(context, manager);
    }

    /** For tests that compare nodes. */
    public MemoryState memory() {
        return context.memory();
    }

    private Reply.Detached detached() {
        return new Reply.Detached(epoch(), logs.leaderAddress(), logs.whyUnavailable());
    }

    private Reply.Pong pong() {
        return new Reply.Pong(epoch(), disk.applied());
    }

    @Override
    public void close() {
        retired.forEach(MemoryStore::close);
        context.memory().tables().store().close();
        diskRows.close();
        watches.close();
    }
}
