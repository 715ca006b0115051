package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.node.sessions.TableView;
import io.twinlog.transactions.execute.LeaseRow;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The lock manager, from the moment that both logs have committed its registration until it loses either. */
public final class LockManager {

    /** Told of a committed entry before its answers go. */
    public interface CommitListener {
        void onCommitted(long index, ByteBuffer entry, byte[] undo, int undoLength);
    }

    private final EngineContext context;
    private final long registration;
    private final LockTable locks = new LockTable();

    private final MemoryQuota room;
    private final Sequencer sequencer;
    private final DiskCommits diskCommits;
    private final Settler settler;
    private final ChangeLogKeeper changeLog;
    private final OwnCalls ownCalls;
    private final SessionKeeper sessions;
    private final Resends resends;
    private final LeaseKeeper leases;
    private final LeaseCalls leaseCalls;
    private final IndexBuilder indexes;
    private final TimeKeeper time;
    private final Expirer expirer;
    private final ReserveNotes reserveNotes;
    private final SchemaMigration migration;
    private final SiteKeeper site;

    private final List<Supplier<Runnable>> tailReaders = new ArrayList<>();

    /** Publishes what earlier registrations committed on disk and left unpublished, before it grants any lock. */
    public LockManager(EngineContext context, long registration, SeatClocks.Asker clockAsker) {
        this.context = context;
        this.registration = registration;
        context.safepoint().stopWorkers();
        locks.whenContended(context.threads()::wakeLoop);
        room = new MemoryQuota(
                context.memory(),
                context.settings().tableBytes(),
                context.settings().pendingBytes());
        sequencer = new Sequencer(context, registration, locks, room);
        diskCommits = new DiskCommits(context, registration, sequencer, locks, room);
        diskCommits.publish();
        settler =
                new Settler(context, registration, new OrphanedOutcomes(context, sequencer), diskCommits.outcomeRoom());
        changeLog = new ChangeLogKeeper(context, registration, settler);
        ownCalls = new OwnCalls(context.workers().getLast());
        sessions = new SessionKeeper(context, registration, sequencer, diskCommits, room);
        resends = new Resends(context, sequencer, diskCommits);
        leases = new LeaseKeeper(context, sequencer, ownCalls, sessions.returns());
        leaseCalls = new LeaseCalls(context, sequencer, locks, leases);
        indexes = new IndexBuilder(context, sequencer, ownCalls);
        time = new TimeKeeper(context, registration, clockAsker);
        expirer = new Expirer(context, time, sequencer, ownCalls);
        reserveNotes = new ReserveNotes(context, sequencer, room.recordReserve());
        migration = new SchemaMigration(context, ownCalls);
        site = new SiteKeeper(context, ownCalls);
    }

    public long registration() {
        return registration;
    }

    public void limitTables(long bytes) {
        room.limitTables(bytes);
    }

    public ChangeLogKeeper changeLog() {
        return changeLog;
    }

    public TimeKeeper time() {
        return time;
    }

    public SessionKeeper sessions() {
        return sessions;
    }

    public void goodbye(ClientLink link) {
        ClientState client = link.client;
        if (client != null) {
            settler.onGoodbye(client.id);
            sessions.close(client);
        }
    }

    /** What the workers run calls against. */
    public TableView view() {
        return new TableView.Leading(context.memory(), sequencer.tail(), locks, room, diskCommits, resends);
    }

    public LeaseCalls leaseCalls() {
        return leaseCalls;
    }

    /** Runs the action once all that is in the tables now is committed and this lock manager is confirmed, or never. */
    public void afterCommit(Runnable action) {
        // A follower's reader waits for this entry, and for the next, which tells its node of the commit.
        sequencer.markUrgent();
        sequencer.afterCommit(sequencer::markUrgent);
        sequencer.afterCommit(action);
    }

    /** In the next pass, runs the reader at the tail, and what it returns when exactly that tail is committed. */
    public void atTail(Supplier<Runnable> reader) {
        tailReaders.add(reader);
    }

    /** In the next pass, ends an entry with a mark that is made at the tail. */
    public void mark(Supplier<byte[]> mark, Runnable committed) {
        atTail(() -> {
            MemoryEntry.mark(sequencer.entry(), mark.get());
            return committed;
        });
    }

    public void note(byte[] write) {
        sequencer.commit(write);
        changeLog.readInvalidation();
    }

    /** Runs a transaction of the store's own, once, whatever comes of it. */
    public void runOwn(Operation operation) {
        runOwn(operation, _ -> {});
    }

    /** @param done told whether it succeeded, unless the registration ends first */
    public void runOwn(Operation operation, Consumer<Boolean> done) {
        ownCalls.run(operation, failure -> done.accept(failure.isEmpty()));
    }

    /** No lease ends by rows that may be wrong. */
    private boolean tendsLeases() {
        return !context.memory().tables().quarantine().withholds(TableRef.LEASES);
    }

    /** It needs the entries from this one on to undo them. */
    public long oldestUncommittedIndex() {
        return sequencer.oldestUncommittedIndex();
    }

    public void onCommitted(long index, CommitListener listener) {
        sequencer.onCommitted(index, listener);
    }

    /** Does what has become possible. Returns the nanoseconds until a timer wants the next pass. */
    public long poll(long nowNanos) {
        diskCommits.publish();
        long wait = Math.min(sessions.poll(nowNanos), tendsLeases() ? leases.poll(nowNanos) : Long.MAX_VALUE);
        reserveNotes.poll();
        wait = Math.min(
                wait, context.memory().isStandby() || site.poll(nowNanos) ? Long.MAX_VALUE : tendTables(nowNanos));
        wait = Math.min(wait, tendsLeases() ? leaseCalls.poll(nowNanos) : Long.MAX_VALUE);
        wait = Math.min(wait, proposeToDisk(nowNanos));
        if (!tailReaders.isEmpty()) {
            context.safepoint().stopWorkers();
            tailReaders.forEach(reader -> sequencer.afterCommit(reader.get()));
            tailReaders.clear();
            sequencer.propose();
        }

        return wait;
    }

    /** A standby gets the results of this work from its primary. */
    private long tendTables(long nowNanos) {
        indexes.poll(nowNanos);
        migration.poll(nowNanos);
        return expirer.poll(nowNanos);
    }

    /** The settler keeps to the beat of the commits, so that its entries share their flushes. */
    private long proposeToDisk(long nowNanos) {
        long pause = diskCommits.pauseNanos(nowNanos);
        if (pause > 0) {
            return pause;
        }
        diskCommits.propose(settler, nowNanos);
        return Math.min(settler.poll(nowNanos), changeLog.poll(nowNanos));
    }

    /** Proposes what is due. It comes after {@link #poll}, and needs no safepoint. */
    public void propose(long nowNanos) {
        sequencer.poll(nowNanos);
    }

    /** The nanoseconds until work that commits have made possible since the last {@link #poll} can be done. */
    public long waitNanos(long nowNanos) {
        boolean now = (leases.hasWork() && tendsLeases()) || !tailReaders.isEmpty();
        long buildWait = context.memory().actsAsPrimary() ? indexes.waitNanos(nowNanos) : Long.MAX_VALUE;
        long wait = Math.min(diskCommits.waitNanos(nowNanos), buildWait);
        return now ? 0 : Math.min(wait, sequencer.waitNanos(nowNanos));
    }

    /** Undoes all that is not committed and answers nobody: clients ask the next lock manager. */
    public void stop() {
        sequencer.rollBack();

        sessions.dropAll();
        ownCalls.close();
        leaseCalls.stop();
        diskCommits.stop();
    }

    public LockTable locks() {
        return locks;
    }

    public long remainingMs(LeaseRow lease) {
        return leases.remainingMs(lease.number());
    }
}
