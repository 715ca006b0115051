package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.MemoryMachine;
import io.twinlog.node.leader.ClientLink;
import io.twinlog.node.leader.EngineContext;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.leader.HolderKeeper;
import io.twinlog.node.leader.LockManager;
import io.twinlog.node.leader.SeatClocks;
import io.twinlog.node.sessions.HandedCall;
import io.twinlog.node.sessions.LoopRequests;
import io.twinlog.node.sessions.TableView;
import io.twinlog.node.sessions.Worker;
import io.twinlog.node.sessions.WorkerGroup;
import io.twinlog.node.watches.ChangeReads;
import io.twinlog.node.watches.WatchService;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Threads;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.diskrows.Fetcher;
import io.twinlog.transactions.site.LinkNews;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The loop's side of the tables. It routes committed entries, and whatever the workers hand over, to the parts of the
 * engine, gives each its turn, and tells the workers what they may do.
 */
public final class Engine implements MemoryMachine, LoopRequests, AutoCloseable {
    private final Logs logs;
    private final Clock clock;
    private final Safepoint safepoint;
    private final HeapBudget budget;
    private final WorkerGroup workerGroup;
    private final List<Worker> workers = new ArrayList<>();
    private final DiskState disk;
    private final DiskRows diskRows;
    private final DiskSource diskSource;
    private final Fetcher fetcher;
    private final CacheCopier cacheCopier;
    private final PeerCalls calls;
    private final SchemaPoll schemaPoll;
    private final ReadBarrier barrier;
    private final WatchService watches;
    private final WatchStarts watchStarts;
    private final ChangeReads changeReads;
    private final Applier applier;
    private final Roles roles;
    private final CallQuarantine callQuarantine;
    private final MemoryShares shares;
    private final ClientLinks links = new ClientLinks();
    private Schema plannedSchema = Schema.EMPTY;

    /** @param onMark is given each mark of another node, while the tables stand exactly there */
    public Engine(
            EngineSettings settings, Ports ports, Threads threads, Logs logs, DiskState disk, Consumer<byte[]> onMark) {
        this.logs = logs;
        this.clock = ports.clock();
        this.disk = disk;
        safepoint = new Safepoint(threads, clock);
        safepoint.stopWorkers();
        budget = new HeapBudget(clock, settings.pendingBytes());
        diskRows = new DiskRows(safepoint, ports.random().nextLong(), settings.cacheBytes(), settings.recentBytes());
        calls = new PeerCalls(logs, clock, ports.random().nextLong(), this::answerPeer);
        schemaPoll = new SchemaPoll(logs, disk, calls);
        barrier = new ReadBarrier(logs, calls, () -> disk.epoch() >= epoch(), this::noteSiteWait);
        watches = new WatchService(logs, clock, settings.historyBytes(), this::whenCurrent, this::memory, disk);
        diskSource = new DiskSource(
                logs,
                clock,
                ports.tableStore(),
                disk,
                diskRows,
                calls,
                () -> memory().tables().quarantine());
        fetcher = new Fetcher(clock, diskSource, diskRows);
        cacheCopier = new CacheCopier(logs, clock, calls, diskRows, fetcher);
        Counters counters = new Counters();
        workerGroup = new WorkerGroup(clock, ports.heap(), threads, safepoint, budget, diskRows, counters);
        callQuarantine = new CallQuarantine(workerGroup, logs);
        MemoryState memory = new MemoryState(safepoint, HistoryId.UNKNOWN, 0, diskRows);
        EngineContext context = new EngineContext(
                settings,
                clock,
                threads,
                safepoint,
                logs,
                memory,
                disk,
                diskRows,
                diskRows.newReader(),
                budget.diskLog(),
                workers,
                counters);
        applier = new Applier(context, this::announce, onMark, watches);
        watchStarts = new WatchStarts(applier, watches, this::whenCurrent);
        changeReads = new ChangeReads(clock, ports.tableStore(), disk, this::memory, this::isWhole);
        roles = new Roles(logs, disk, applier, links, this::askClocks);
        shares = new MemoryShares(settings, logs, applier, diskRows, watches, ports.tableStore());
    }

    /** Makes the next worker. Whatever the desk does not keep for itself, it passes on to this engine. */
    public Worker addWorker(LoopRequests loopRequests) {
        workers.add(new Worker(workers.size(), workerGroup, loopRequests));
        return workers.getLast();
    }

    /** Runs once a connection's hello has been accepted. */
    public void onWelcomed(ClientConnection connection, int protocolVersion) {
        links.add(new ClientLink(connection, protocolVersion));
    }

    /** Every session that has been welcomed. */
    public Collection<ClientLink> links() {
        return links.all();
    }

    @Override
    public void onRequest(ClientConnection connection, Request request) {
        ClientLink link = links.of(connection);
        switch (request) {
            case Request.Attach attach -> roles.attach(link, attach);
            case Request.Confirm confirm ->
                ifLeading(manager -> manager.sessions().confirm(link, confirm));
            case Request.Goodbye _ -> ifLeading(manager -> manager.goodbye(link));
            case Request.Unwatch unwatch -> watchStarts.cancel(link, unwatch.sequence());
            default -> throw new IllegalArgumentException("a worker answers " + request);
        }
    }

    @Override
    public boolean onCall(ClientConnection connection, HandedCall call) {
        ClientLink link = links.of(connection);
        if (!memory().actsAsPrimary() && !isServedByStandby(call.request().command())) {
            Failure refusal = memory().notPrimary();
            link.accept(new Reply.Failed(call.request().sequence(), epoch(), refusal.code(), refusal.getMessage()));
            return false;
        } else if (call.request().command() instanceof Command.Watch watch) {
            watchStarts.add(link, call, watch, isWhole());
            return true;
        } else if (call.request().command() instanceof Command.ReadChanges read) {
            changeReads.add(connection, call.request().sequence(), read, call.onTaken());
            return true;
        } else if (call.request().command() instanceof Command.ReadPastTables read) {
            link.accept(PastTablesAnswer.to(
                    call.request().sequence(), read, applier, disk, !connection.hasRoomForAnswer()));
            return false;
        }
        return ifLeading(manager -> manager.leaseCalls().take(link, call));
    }

    private static boolean isServedByStandby(Command command) {
        return command instanceof Command.ReadPastTables
                || (command instanceof Command.ReadChanges read && read.isForBackup());
    }

    @Override
    public void onClosed(ClientConnection connection) {
        ClientLink link = links.remove(connection);
        if (link != null) {
            watchStarts.forget(link);
            watches.cancelAll(connection);
            ifLeading(manager -> manager.sessions().unbind(link));
        }
    }

    @Override
    public void fetch(List<FetchRequest> wanted, DiskReader.Asker asker, Consumer<List<FetchResult>> done) {
        fetcher.fetch(wanted, asker, done);
    }

    @Override
    public void whenCurrent(MemoryState memory, Runnable action) {
        if (memory.equals(memory())) {
            whenCurrent(action);
        }
    }

    /** Runs the action once this node has applied all that was acknowledged until now, or never. */
    private void whenCurrent(Runnable action) {
        if (!ifLeading(manager -> manager.afterCommit(action))) {
            barrier.await(action);
        }
    }

    /** Returns whether this node is the lock manager. */
    private boolean ifLeading(Consumer<LockManager> action) {
        if (roles.current() instanceof Role.Leading leading) {
            action.accept(leading.manager());
            return true;
        }
        return false;
    }

    /** Runs before the logs' turn, so that a node whose copy has proved too large for it never reports whole tables. */
    public void beginPass() {
        shares.poll(clock.nowNanos());
        letWorkersIn();
    }

    /** Does what has become possible. Returns the nanoseconds until a timer wants the next pass. */
    public long poll() {
        long now = clock.nowNanos();
        applier.backlog().poll(now, isLogAwaited());
        roles.poll();
        memory().setFeatureLevel(logs.featureLevel());
        long wait = Math.min(fetcher.poll(now), watchStarts.poll(now));

        if (roles.current() instanceof Role.Leading(Registrar _, LockManager manager)) {
            callQuarantine.poll(now);
            wait = Math.min(wait, schemaPoll.poll(memory(), true, now));
            manager.limitTables(shares.tableLimitBytes());
            wait = Math.min(wait, manager.poll(now));
            wait = Math.min(wait, tendDiskRows(now));
            letWorkersIn();
            manager.propose(now);

        } else {
            wait = Math.min(wait, tendDiskRows(now));
            wait = Math.min(wait, schemaPoll.poll(memory(), false, now));
            wait = Math.min(wait, memory().expiryClock().follow(now));
        }
        callQuarantine.reviewLostReads(now);
        diskSource.poll();
        wait = Math.min(wait, watches.poll(now));
        wait = Math.min(wait, changeReads.poll(now));
        wait = Math.min(wait, barrier.poll(now, memory().committed().position()));
        wait = applier.maintain() ? 0 : wait;
        letWorkersIn();
        return wait;
    }

    /**
     * Runs in each pass of a node that may be the next lock manager. Returns the nanoseconds until it has more to do.
     */
    public long keepCacheWarm() {
        return cacheCopier.poll(clock.nowNanos());
    }

    /** Runs before the workers resume, so that one safepoint serves both the transactions and the cache. */
    private long tendDiskRows(long nowNanos) {
        long written = logs.replicaSource() != null ? memory().committed().publishedDiskIndex() : disk.writtenThrough();
        return diskRows.poll(nowNanos, written);
    }

    /** Ends a pass. Returns the nanoseconds until work that the logs have made possible since {@link #poll} can be done. */
    public long endPass() {
        letWorkersIn();
        return Math.min(watches.endPass(), logWaitNanos());
    }

    private long logWaitNanos() {
        if (roles.hasWork()) {
            return 0;
        } else if (roles.last() instanceof Role.Leading leading) {
            return leading.manager().waitNanos(clock.nowNanos());
        }
        return barrier.canRelease(memory().position())
                ? 0
                : applier.backlog().waitNanos(clock.nowNanos(), isLogAwaited());
    }

    private boolean isLogAwaited() {
        return watches.count() > 0 || barrier.awaitsLog();
    }

    /** Resumes the workers. Whatever decides what the workers may do has changed only at a safepoint. */
    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place, and comparing two is slow.
    public void letWorkersIn() {
        memory().setClusterId(logs.clusterId());
        memory().setFeatureLevel(logs.featureLevel());
        workerGroup.note(logs.following(), epoch(), disk.lastDiskIndex());
        workerGroup.noteCluster(
                logs.clusterId(), disk.hasOtherSite(logs.clusterId()) ? disk.sharedId(logs.clusterId()) : 0);
        workerGroup.noteProbation(logs.isOnProbation());
        noteSite();
        if (!safepoint.isStopped()) {
            return;
        }
        applier.backlog().finishWritten();
        TableView view = roles.last() instanceof Role.Leading leading
                ? leading.manager().view()
                : applier.isWhole() ? new TableView.Following(memory()) : new TableView.Unfit();
        if (!view.equals(workerGroup.view())) {
            workerGroup.setView(safepoint.stopWorkers(), view);
            if (view instanceof TableView.Leading) {
                callQuarantine.begin(disk.diskIndexOf(disk.registeredAt()), clock.nowNanos());
            }
            barrier.clear();
            watchStarts.refuseAll();
            workers.forEach(Worker::onViewChanged);
        }
        if (plannedSchema != memory().schema()) {
            plannedSchema = memory().schema();
            workerGroup.programs.dropPlans();
        }
        safepoint.resumeWorkers();
    }

    private void noteSite() {
        noteSiteWait();
        if (memory().isStandby() && disk.hasOtherSite(logs.clusterId())) {
            workerGroup.linkNews.observe(disk.site(logs.clusterId()), epoch(), roles.last() instanceof Role.Leading);
        }
    }

    private void noteSiteWait() {
        String stored = storedSiteWait();
        boolean isSure = !stored.isEmpty() || roles.last() instanceof Role.Leading;
        memory().setWaitForOtherSite(isSure ? stored : barrier.siteWait());
    }

    private String storedSiteWait() {
        return disk.hasOtherSite(logs.clusterId()) ? disk.site(logs.clusterId()).waitIn(epoch()) : "";
    }

    public LinkNews linkNews() {
        return workerGroup.linkNews;
    }

    private void announce(Schema committed) {
        if (workerGroup.lacks(committed)) {
            workerGroup.setSchema(committed);
            workers.forEach(Worker::onSchemaChanged);
        }
    }

    @Override
    public void apply(long index, ByteBuffer entry) {
        applier.apply(index, entry, roles.current());
    }

    @Override
    public long oldestEntryInUse() {
        return roles.last() instanceof Role.Leading leading
                ? leading.manager().oldestUncommittedIndex()
                : applier.backlog().oldestIndex();
    }

    @Override
    public void clear(HistoryId history, long hashSeed) {
        if (roles.current() instanceof Role.Leading) {
            throw new IllegalStateException("the tables are cleared under a lock manager");
        }
        boolean newEpoch = history.epoch() != epoch();
        barrier.clear();
        watchStarts.refuseAll();
        calls.forgetAll();
        applier.clear(history, hashSeed);
        if (newEpoch) {
            workerGroup.note(false, history.epoch(), disk.lastDiskIndex());
            links.sendAll(workerGroup.pong());
        }
    }

    @Override
    public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
        applier.readCopy(cursor, done, roles.current());
    }

    @Override
    public void installCopy(CopyPart part) {
        applier.installCopy(part);
    }

    @Override
    public void onMessage(String fromAddress, byte[] message) {
        calls.onMessage(fromAddress, message);
    }

    private void askClocks(String address, Consumer<ByteSource> onAnswer) {
        calls.ask(address, PeerCalls.Question.CLOCKS, new byte[0], onAnswer);
    }

    /** Asks the lock manager for {@link HolderKeeper#set}. If the node at the address is not it, no answer comes. */
    public void setHolder(String address, byte[] key, boolean present, Consumer<Version> done) {
        HolderKeeper holders = roles.holders();
        if (holders != null) {
            holders.set(key, present, done);
        } else {
            byte[] argument =
                    new ByteSink().writeBytes(key).writeBoolean(present).toByteArray();
            calls.ask(address, PeerCalls.Question.SET_HOLDER, argument, answer -> done.accept(Version.read(answer)));
        }
    }

    private void answerPeer(PeerCalls.Question question, ByteSource argument, Consumer<byte[]> reply) {
        if (question == PeerCalls.Question.DISK_ROWS) {
            diskSource.answerPeer(argument, reply);
        } else if (question == PeerCalls.Question.CACHED_KEYS) {
            reply.accept(cacheCopier.answerPeer(argument));
        } else if (question == PeerCalls.Question.SET_HOLDER) {
            HolderKeeper holders = roles.holders();
            if (holders != null) {
                holders.set(argument.readBytes(), argument.readBoolean(), version -> {
                    ByteSink answer = new ByteSink();
                    version.write(answer);
                    reply.accept(answer.toByteArray());
                });
            }
        } else if (question == PeerCalls.Question.CLOCKS) {
            reply.accept(SeatClocks.answer(clock));
        } else if (roles.current() instanceof Role.Leading leading) {
            // Answer with the tail's position, since another follower may already have shown a reader more than is
            // applied here.
            ByteSink answer = new ByteSink().writeVarLong(memory().position() + 1);
            String siteWait = storedSiteWait();
            byte[] position = (siteWait.isEmpty() ? answer : answer.writeString(siteWait)).toByteArray();
            leading.manager().afterCommit(() -> reply.accept(position));
        } else {
            reply.accept(new ByteSink().writeVarLong(0).toByteArray());
        }
    }

    /** See {@link LockManager#mark}. Returns false if this node is not the lock manager. */
    public boolean mark(Supplier<byte[]> mark, Runnable committed) {
        return ifLeading(manager -> manager.mark(mark, committed));
    }

    /** Makes a write to the notes. Returns false if this node is not the lock manager. */
    public boolean note(byte[] write) {
        return ifLeading(manager -> manager.note(write));
    }

    /** Returns false if this node is not the lock manager. */
    public boolean reportBackup(BackupProgress news) {
        return ifLeading(manager -> manager.changeLog().report(news));
    }

    public void forgetCachedDiskRows() {
        diskRows.forgetCached(safepoint.stopWorkers());
    }

    /** Whether this is the lock manager, and a seat stores another schema than the one in use. */
    public boolean isSchemaContested() {
        return schemaPoll.isContested();
    }

    /** Whether the tables are fit to be read. */
    public boolean isWhole() {
        return applier.isWhole() && logs.following();
    }

    public long epoch() {
        return memory().epoch();
    }

    public EngineStatus status() {
        int waiting = workers.stream().mapToInt(Worker::waitingCount).sum();
        return inspect().status(links.count(), watches, waiting, budget, shares.tableLimitBytes());
    }

    public EngineInspector inspect() {
        return new EngineInspector(applier.context(), roles.last());
    }

    /** Its tables may be used only at a safepoint. */
    public MemoryState memory() {
        return applier.memory();
    }

    /** Stops the workers until the end of this pass. */
    public Safepoint.Stopped stopWorkers() {
        return safepoint.stopWorkers();
    }

    /** The tables, with the workers stopped until the end of this pass. */
    public MemoryState stillMemory() {
        applier.backlog().finishAll();
        safepoint.stopWorkers();
        return memory();
    }

    /** The workers' threads must have ended. */
    @Override
    public void close() {
        applier.close();
        diskRows.close();
        watches.close();
    }
}
