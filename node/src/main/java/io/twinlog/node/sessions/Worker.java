package io.twinlog.node.sessions;

import io.twinlog.node.activity.ConnectionView;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.admission.HeapMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One core's calls, from bytes to answers. Its thread gives each {@link Session} the bytes that have arrived, runs the
 * tasks that the loop has sent, calls {@link #poll}, and sleeps until more arrives or the time that it returned is up.
 */
public final class Worker {
    /** A batch takes no more calls once those that it has are this large. */
    private static final int BATCH_BYTES = 64 << 10;

    /** Filling a batch stops after this many sessions, even if none had anything to run. */
    private static final int MOST_TURNS = 256;

    private static final int MOST_SPARE_CALLS = 4 * CallRunner.CALLS;

    /** Attending to sessions takes at most about a twentieth of the thread, however many need it. */
    private static final long REST_PER_SESSION_NANOS = 5_000;

    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Refusing calls out of turn takes about a tenth of the thread at most. */
    private static final long REST_PER_BYTE_SHED_NANOS = 10;

    final int number;
    final WorkerGroup place;
    final LoopRequests loopRequests;
    final FairQueue<Intake> queue = new FairQueue<>();
    final FrameBuffers frameBuffers = new FrameBuffers();
    final ReplyWriter replies = new ReplyWriter();
    final InteractiveTransactions transactions = new InteractiveTransactions();
    final ParkedCalls parked;
    final CallRunner runner;
    final HeapMeter heap;
    final Tracer tracer;

    /** This object is used to step over calls as they arrive. */
    final EncodedCall screened = new EncodedCall();

    private final Set<Session> sessions = new LinkedHashSet<>();

    /** The sessions that wait for something that sends no word, such as room or a socket that drains. */
    private final Set<Session> unattended = new LinkedHashSet<>();

    /** The sessions whose calls are in the batch. */
    private final List<Intake> inTurn = new ArrayList<>();

    private final ArrayDeque<Call> spareCalls = new ArrayDeque<>();
    private final AtomicInteger viewsToCome = new AtomicInteger();
    private Schema announcedSchema = Schema.EMPTY;
    private long attendAtNanos = Long.MAX_VALUE;
    private long restUntilNanos;
    private long shedAtNanos = Long.MAX_VALUE;
    private long shedRestUntilNanos;
    private long batchBeganNanos;
    private long workBeforeBatch;
    private volatile int parkedCount;

    public Worker(int number, WorkerGroup place, LoopRequests loopRequests) {
        this.number = number;
        this.place = place;
        this.loopRequests = loopRequests;
        this.heap = new HeapMeter(place.heap, place.budget.diskLog()::admittedWeight, place.programs::dropPlans);
        this.tracer = new Tracer(number, place);
        this.parked = new ParkedCalls(this);
        this.runner = new CallRunner(this);
    }

    public WorkerGroup place() {
        return place;
    }

    /** Call this on the worker's thread. */
    public Session open(Outlet outlet, Authenticator authenticator) {
        Session session = new Session(this, outlet, authenticator);
        sessions.add(session);
        place.sessions.incrementAndGet();
        return session;
    }

    /** Call this on the worker's thread. */
    public List<ConnectionView> connections() {
        long now = place.clock.nowNanos();
        return sessions.stream()
                .filter(session -> session.traffic.origin.connection() != 0)
                .map(session -> session.traffic.view(session.heldBytes(), now))
                .toList();
    }

    /** Call this on the worker's thread. Returns whether it had the connection. */
    public boolean close(long connection) {
        Optional<Session> found = sessions.stream()
                .filter(session -> connection != 0 && session.traffic.origin.connection() == connection)
                .findFirst();
        found.ifPresent(session -> session.close(false));
        return found.isPresent();
    }

    /** From any thread. The task runs on this worker's. */
    public void execute(Runnable task) {
        place.threads.onWorker(number, task);
    }

    /** Runs from the loop. */
    public void onSchemaChanged() {
        Schema committed = place.schema();
        execute(() -> {
            announcedSchema = committed;
            List.copyOf(sessions).forEach(Session::offerSchema);
        });
    }

    /** The latest that may be sent unasked. Answers from before any later one may still be among this worker's tasks. */
    Schema announcedSchema() {
        return announcedSchema;
    }

    /** Runs from the loop. */
    public void onViewChanged() {
        viewsToCome.incrementAndGet();
        execute(() -> {
            viewsToCome.decrementAndGet();
            parked.wakeAll();
        });
    }

    /** Whether answers from the node's time as the lock manager may still be among this worker's tasks. */
    boolean isBehindView() {
        return viewsToCome.get() > 0;
    }

    /** Whether its last pass ended before its batch did. */
    public boolean isInBatch() {
        return !runner.isIdle();
    }

    /** All the work that it has done for callers, counted in rows read. */
    public long workDone() {
        return queue.workDone();
    }

    /** From any thread: how many of its calls and transactions wait, for whatever it may be. */
    public int waitingCount() {
        return parkedCount;
    }

    /**
     * Sends the answers that are ready, and runs at most one batch. Returns the nanoseconds until it wants another pass.
     *
     * @param steps it stops after this many, each about one call, even in the middle of a batch
     */
    public long poll(int steps) {
        replies.flush();
        long now = place.clock.nowNanos();
        if (now >= attendAtNanos) {
            attend(now);
        }
        if (now >= shedAtNanos && now >= shedRestUntilNanos) {
            shed(now);
        }
        parked.poll(now);
        if (runner.isIdle()) {
            endTurns(now);
            fillBatch(now);
        }
        long sleep = 0;
        for (int left = steps; left > 0 && sleep == 0 && !runner.isIdle(); left--) {
            sleep = runner.step();
        }
        // The next pass ends a turn with bulk calls, so that their time includes the sending of answers.
        if (runner.isIdle() && !hasBulkInTurn(now)) {
            endTurns(now);
            sleep = queue.isEmpty() ? Long.MAX_VALUE : 0;
        }
        parked.ask();
        sleep = Math.min(sleep, parked.waitNanos(now));
        int waiting = parked.count() + transactions.idle.size();
        if (parkedCount != waiting) {
            parkedCount = waiting;
        }
        replies.flush();
        return Math.min(sleep, Math.max(0, attendAtNanos - now));
    }

    private boolean hasBulkInTurn(long nowNanos) {
        for (int i = 0; i < inTurn.size(); i++) {
            if (inTurn.get(i).bulk.mustPayForTurn(nowNanos)) {
                return true;
            }
        }
        return false;
    }

    private void endTurns(long nowNanos) {
        long nanosPerWork = (nowNanos - batchBeganNanos) / Math.max(1, queue.workDone() - workBeforeBatch);
        for (int i = 0; i < inTurn.size(); i++) {
            inTurn.get(i).endTurn(nanosPerWork, nowNanos);
        }
        inTurn.clear();
    }

    private void fillBatch(long nowNanos) {
        batchBeganNanos = nowNanos;
        workBeforeBatch = queue.workDone();
        long bytes = 0;
        while (!queue.isEmpty() && !runner.calls.isFull() && bytes < BATCH_BYTES && inTurn.size() < MOST_TURNS) {
            Intake intake = Objects.requireNonNull(queue.next());
            inTurn.add(intake);
            for (boolean first = true; !runner.calls.isFull() && bytes < BATCH_BYTES; first = false) {
                Call call = intake.next(first, nowNanos);
                if (call == null) {
                    break;
                }
                runner.calls.add(call);
                // The store's own operations are long, and every later position of the log waits for this batch.
                bytes += call.large || call.operation != null ? BATCH_BYTES : call.encoded.bytes();
                if (call.prepared != null && call.encoded.isRun()) {
                    bytes += intake.takePlain(runner.calls, BATCH_BYTES - bytes, nowNanos);
                }
            }
        }
    }

    Call newCall(Session session) {
        return spareCalls.isEmpty() ? new Call(session) : spareCalls.pop();
    }

    /** The call has ended, as far as this worker is concerned. */
    void recycle(Call call) {
        tracer.onRecycled(call);
        call.release();
        if (spareCalls.size() < MOST_SPARE_CALLS) {
            spareCalls.push(call);
        }
    }

    /** A call in an inbox expires then. That needs no wake-up, since the worker makes passes for as long as any call waits there. */
    void shedBy(long nanos) {
        shedAtNanos = Math.min(shedAtNanos, nanos);
    }

    private void shed(long nowNanos) {
        shedAtNanos = Long.MAX_VALUE;
        long bytes = 0;
        for (Session session : List.copyOf(sessions)) {
            bytes += Long.BYTES + session.expired.refuse(nowNanos);
        }
        shedRestUntilNanos = nowNanos + SOON_NANOS + bytes * REST_PER_BYTE_SHED_NANOS;
    }

    void attendTo(Session session) {
        unattended.add(session);
        attendBy(place.clock.nowNanos() + SOON_NANOS);
    }

    /** A batch has been committed, which may be what stalled sessions wait for. */
    void onRoom() {
        if (!unattended.isEmpty()) {
            attendBy(0);
        }
    }

    private void attendBy(long nanos) {
        attendAtNanos = Math.min(attendAtNanos, Math.max(nanos, restUntilNanos));
    }

    private void attend(long nowNanos) {
        List<Session> due = List.copyOf(unattended);
        unattended.clear();
        attendAtNanos = Long.MAX_VALUE;
        restUntilNanos = nowNanos + due.size() * REST_PER_SESSION_NANOS;
        for (Session session : due) {
            long again = session.attend(nowNanos);
            if (again != Long.MAX_VALUE) {
                unattended.add(session);
                attendBy(nowNanos + again);
            }
        }
    }

    void forget(Session session) {
        if (sessions.remove(session)) {
            place.sessions.decrementAndGet();
        }
        unattended.remove(session);
        parked.reviewSoon();
    }
}
