package io.twinlog.core.engine;

import io.twinlog.core.disk.Fetched;
import io.twinlog.core.manager.EngineContext;
import io.twinlog.core.manager.ExpressLane;
import io.twinlog.core.manager.Link;
import io.twinlog.core.manager.LockManager;
import io.twinlog.core.manager.RunQueue;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.HeapGauge;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.transactions.Frame;
import io.twinlog.core.transactions.Lookahead;
import io.twinlog.core.transactions.Operation;
import io.twinlog.core.transactions.Workspace;
import io.twinlog.core.watches.Watches;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Read-only transactions and the start of watches, on whichever node gets them. A follower first passes the
 * {@link ReadBarrier} and then reads one cut; the lock manager reads its tail and then waits for it to commit.
 */
final class LocalReads {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReads.class);
    /** After this long a read is better off at the lock manager. */
    static final int PATIENCE_MS = 500;

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_WAITING = 100_000;

    private static final class Read {
        final Link link;
        final Request.Call request;
        final long deadlineNanos;
        /** Null for a watch. */
        @Nullable
        Operation operation;

        long chargedBytes;
        boolean stale;

        @Nullable
        Fetched fetched;

        Read(Link link, Request.Call request, long deadlineNanos) {
            this.link = link;
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.stale = request.command() instanceof Command.Read read && read.stale();
        }
    }

    private final EngineContext context;
    private final ReadBarrier barrier;
    private final Watches watches;
    private final Lookahead lookahead;
    private final Workspace workspace;
    private final Frame frame = new Frame();
    private final ByteSink result = new ByteSink();
    private final Set<Read> waiting = new LinkedHashSet<>();
    private final RunQueue queue;
    private final ExpressLane lane;
    /** Connections that have closed since the last expiry. */
    private final Set<Link> gone = new HashSet<>();

    private @Nullable LockManager manager;
    private long waitingBytes;
    private long heldResultBytes;

    private long nextExpiryNanos;

    LocalReads(EngineContext context, ReadBarrier barrier, Watches watches) {
        this.context = context;
        this.barrier = barrier;
        this.watches = watches;
        this.queue = new RunQueue(context.effort(), this::hasRoomForResults);
        this.lane = new ExpressLane(queue, context.clock());
        this.lookahead = new Lookahead(context.memory(), context.diskRows());
        this.workspace = new Workspace(context.memory(), context.diskRows());
    }

    /** Whatever waits was waiting under other rules. A stale read starts over, and the others are refused. */
    void setManager(@Nullable LockManager newManager) {
        manager = newManager;
        refuseAllBut(read -> read.stale);
        waiting.forEach(read -> queue.wake(() -> run(read)));
    }

    void refuseAll() {
        refuseAllBut(_ -> false);
    }

    private void refuseAllBut(Predicate<Read> spared) {
        waiting.stream()
                .filter(spared.negate())
                .toList()
                .forEach(read -> refuse(read, ErrorCode.UNAVAILABLE.failure("this node's role has just changed")));
        barrier.clear();
        heldResultBytes = 0;
    }

    /** Runs the action once this node has applied all that was acknowledged until now, or never. */
    void whenCurrent(Runnable action) {
        if (manager == null) {
            barrier.await(action);
        } else {
            manager.afterCommit(action);
        }
    }

    /** Warms the processor's cache for these requests. Reads run soon enough for it to last. */
    void lookAhead(List<Arrival> arrivals) {
        lookahead.warm(arrivals);
    }

    /** @param whole whether this node's tables are fit to be read */
    void start(Link link, Request.Call request, Arrival arrival, boolean whole, long nowNanos) {
        int timeoutMs = Math.min(request.timeoutMs(), manager == null ? PATIENCE_MS : Limits.CALL_TIMEOUT_MS);
        Read read = new Read(link, request, nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs));
        waiting.add(read);
        try {
            if (!whole) {
                throw ErrorCode.UNAVAILABLE.failure("this node is not caught up with a lock manager");
            }
            if (request.command() instanceof Command.Read command) {
                read.operation = link.operation(command, arrival, frame);
            }
            charge(read);
        } catch (Failure failure) {
            refuse(read, failure);
            return;
        }
        if (manager != null || read.stale) {
            run(read);
        } else {
            barrier.await(() -> run(read));
        }
    }

    /** Throws a {@link Failure} if there is no room for the read to wait. */
    private void charge(Read read) {
        waitingBytes -= read.chargedBytes;
        boolean room = waiting.size() <= MAX_WAITING
                && waitingBytes <= context.settings().pendingBytes();
        read.chargedBytes = (read.operation == null ? 0 : read.operation.heapBytes())
                + (read.fetched == null ? 0 : read.fetched.bytes());
        waitingBytes += read.chargedBytes;
        if (!room) {
            throw ErrorCode.OVERLOADED.failure("too many reads are waiting on this node");
        }
        checkHeap(read, read.chargedBytes);
    }

    private void checkHeap(Read read, long bytes) {
        if (!read.link.connection().isInternal() && !context.settings().heap().hasRoomFor(bytes)) {
            throw ErrorCode.OVERLOADED.failure("this node's heap has no room for the read");
        }
    }

    private boolean hasRoomForResults() {
        return heldResultBytes <= context.settings().pendingBytes();
    }

    private void run(Read read) {
        if (!waiting.contains(read)) {
            return;
        }
        if (read.operation == null) {
            whenCommitted(() -> startWatch(read));
            return;
        }
        ClientConnection connection = read.link.connection();
        try {
            if (context.effort().isTurnOver()
                    || (!hasRoomForResults() && !lane.admits(connection))
                    || connection.congested()) {
                defer(read);
            } else {
                execute(read, read.operation);
            }
        } catch (Failure failure) {
            fail(read, failure);
        } catch (RuntimeException bug) {
            LOG.error("A read failed unexpectedly", bug);
            refuse(read, ErrorCode.INTERNAL.failure("the read failed unexpectedly: " + bug));
        }
    }

    private void defer(Read read) {
        charge(read);
        lane.defer(read.link.connection(), () -> run(read));
    }

    /** An error has no version to say how old it is, and one about the schema is never retried. So it may not be stale. */
    private void fail(Read read, Failure failure) {
        boolean aboutSchema = switch (failure.code()) {
            case NO_SUCH_TABLE, NO_SUCH_INDEX, NO_SUCH_COLUMN, WRONG_TYPE -> true;
            default -> false;
        };
        if (aboutSchema && read.stale && manager == null) {
            read.stale = false;
            barrier.await(() -> run(read));
        } else {
            whenCommitted(() -> refuse(read, failure));
        }
    }

    private void execute(Read read, Operation operation) {
        MemoryState memory = context.memory();
        LockManager.checkEpoch(read.request, memory.epoch());
        Failure failure = workspace.run(operation, read.fetched, result);
        context.effort().countRun(workspace);
        boolean largeResult = result.size() > HeapGauge.SMALL_BYTES;
        if (largeResult || ExpressLane.isLong(workspace)) {
            lane.bar(read.link.connection());
        }
        if (!workspace.missed().isEmpty()) {
            Fetched fetched = read.fetched != null ? read.fetched : new Fetched();
            read.fetched = fetched;
            charge(read);
            context.fetcher().fetch(workspace.missed(), fetched, () -> queue.wake(() -> run(read)));
            return;
        }
        if (largeResult && !hasRoomForResults()) {
            defer(read);
            return;
        }
        read.fetched = null;
        if (failure != null) {
            throw failure;
        }
        checkHeap(read, result.size());
        Reply.Done done =
                new Reply.Done(read.request.sequence(), memory.epoch(), memory.position(), result.toByteArray());
        context.counters().countRead();
        heldResultBytes += done.result().length;
        whenCommitted(() -> {
            heldResultBytes -= done.result().length;
            answer(read, done);
        });
    }

    private void startWatch(Read read) {
        try {
            if (waiting.contains(read)
                    && !gone.contains(read.link)
                    && read.request.command() instanceof Command.Watch watch) {
                LockManager.checkEpoch(read.request, context.memory().epoch());
                watches.start(
                        read.link.connection(),
                        read.link.protocolVersion(),
                        read.request.sequence(),
                        watch,
                        context.memory().committed().schema());
                stopWaiting(read);
            }
        } catch (Failure failure) {
            refuse(read, failure);
        }
    }

    private void whenCommitted(Runnable action) {
        if (manager == null) {
            action.run();
        } else {
            manager.afterCommit(action);
        }
    }

    private void refuse(Read read, Failure failure) {
        context.counters().countFailure(failure.code());
        answer(
                read,
                new Reply.Failed(
                        read.request.sequence(), context.memory().epoch(), failure.code(), failure.getMessage()));
    }

    private void answer(Read read, Reply reply) {
        if (stopWaiting(read)) {
            read.link.accept(reply);
        }
    }

    /** A barrier that never answers keeps the read itself, so it lets go of all that is large. */
    private boolean stopWaiting(Read read) {
        waitingBytes -= read.chargedBytes;
        read.chargedBytes = 0;
        read.operation = null;
        if (read.fetched != null) {
            read.fetched.abandon();
        }
        return waiting.remove(read);
    }

    void forget(Link link) {
        if (!waiting.isEmpty()) {
            gone.add(link);
        }
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        long wait = barrier.poll(nowNanos, context.memory().committed().position());
        queue.runSome();
        if (waiting.isEmpty()) {
            gone.clear();
            return wait;
        }
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_PERIOD_NANOS;
            Failure late =
                    ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state, or its disk, in time");
            waiting.stream()
                    .filter(read -> nowNanos >= read.deadlineNanos || gone.contains(read.link))
                    .toList()
                    .forEach(read -> refuse(read, late));
            gone.clear();
        }
        return Math.min(wait, nextExpiryNanos - nowNanos);
    }

    RunQueue queue() {
        return queue;
    }
}
