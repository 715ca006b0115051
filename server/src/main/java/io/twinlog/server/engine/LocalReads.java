package io.twinlog.server.engine;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.server.disk.Fetched;
import io.twinlog.server.manager.Context;
import io.twinlog.server.manager.Link;
import io.twinlog.server.manager.LockManager;
import io.twinlog.server.state.MemoryState;
import io.twinlog.server.transactions.Frame;
import io.twinlog.server.transactions.Operation;
import io.twinlog.server.transactions.Workspace;
import io.twinlog.server.watches.Watches;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
    private static final int PATIENCE_MS = 500;

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_WAITING = 100_000;

    private static final class Read {
        final Link link;
        final Request.Call request;
        final long deadlineNanos;
        boolean confirmed;

        @Nullable
        Fetched fetched;

        Read(Link link, Request.Call request, long deadlineNanos) {
            this.link = link;
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.confirmed = request.command() instanceof Command.Read read && read.stale();
        }
    }

    private final Context context;
    private final ReadBarrier barrier;
    private final Watches watches;
    private final Workspace workspace;
    private final Frame frame = new Frame();
    private final ByteSink result = new ByteSink();
    private final Set<Read> waiting = new LinkedHashSet<>();
    private @Nullable LockManager manager;
    private long nextExpiryNanos;

    LocalReads(Context context, ReadBarrier barrier, Watches watches) {
        this.context = context;
        this.barrier = barrier;
        this.watches = watches;
        this.workspace = new Workspace(context.memory(), context.diskRows());
    }

    /** Whatever waits was waiting under other rules, and is refused. */
    void setManager(@Nullable LockManager newManager) {
        manager = newManager;
        refuseAll();
    }

    void refuseAll() {
        List.copyOf(waiting)
                .forEach(read -> refuse(read, ErrorCode.UNAVAILABLE.failure("this node's role has just changed")));
        barrier.clear();
    }

    /** @param whole whether this node's tables are fit to be read */
    void start(Link link, Request.Call request, boolean whole, long nowNanos) {
        int timeoutMs = Math.min(request.timeoutMs(), manager == null ? PATIENCE_MS : Limits.CALL_TIMEOUT_MS);
        Read read = new Read(link, request, nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs));
        waiting.add(read);
        if (!whole) {
            refuse(read, ErrorCode.UNAVAILABLE.failure("this node is not caught up with a lock manager"));
        } else if (waiting.size() > MAX_WAITING) {
            refuse(read, ErrorCode.OVERLOADED.failure("too many reads are waiting on this node"));
        } else if (manager == null && !read.confirmed) {
            barrier.await(() -> run(read));
        } else {
            run(read);
        }
    }

    private void run(Read read) {
        if (!waiting.contains(read)) {
            return;
        }
        if (!(read.request.command() instanceof Command.Read command)) {
            whenCommitted(() -> startWatch(read));
            return;
        }
        Failure failure;
        try {
            failure = workspace.run(operation(read, command), read.fetched, result);
        } catch (RuntimeException bug) {
            LOG.error("A read failed unexpectedly", bug);
            failure = ErrorCode.INTERNAL.failure("the read failed unexpectedly: " + bug);
        }
        if (!workspace.missed().isEmpty()) {
            read.fetched = read.fetched != null ? read.fetched : new Fetched();
            context.fetcher().fetch(workspace.missed(), read.fetched, () -> run(read));
        } else if (failure != null) {
            Failure seen = failure;
            whenCommitted(() -> refuse(read, seen));
        } else {
            MemoryState memory = context.memory();
            Reply done =
                    new Reply.Done(read.request.sequence(), memory.epoch(), memory.position(), result.toByteArray());
            context.counters().countRead();
            whenCommitted(() -> answer(read, done));
        }
    }

    private Operation operation(Read read, Command.Read command) {
        return (readOnly, out) -> {
            LockManager.checkEpoch(read.request, context.memory().epoch());
            read.link
                    .program(command.program())
                    .bind(command.arguments(), read.link.connection().principal(), frame)
                    .run(readOnly, out);
        };
    }

    private void startWatch(Read read) {
        try {
            if (waiting.contains(read) && read.request.command() instanceof Command.Watch watch) {
                watches.start(
                        read.link.connection(),
                        read.request.sequence(),
                        watch,
                        context.memory().committed().schema());
                waiting.remove(read);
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
        if (waiting.remove(read)) {
            read.link.accept(reply);
        }
    }

    void forget(Link link) {
        waiting.removeIf(read -> read.link == link);
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        long wait = barrier.poll(nowNanos, context.memory().committed().position());
        if (waiting.isEmpty()) {
            return wait;
        }
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_PERIOD_NANOS;
            Failure late = ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state in time");
            waiting.stream()
                    .filter(read -> nowNanos >= read.deadlineNanos)
                    .toList()
                    .forEach(read -> refuse(read, late));
        }
        return Math.min(wait, nextExpiryNanos - nowNanos);
    }
}
