package io.twinlog.core.engine;

import io.twinlog.core.manager.Link;
import io.twinlog.core.transactions.Workspace;
import io.twinlog.core.watches.Watches;
import io.twinlog.core.worker.HandedCall;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Watches that wait to begin until this node is known to have all that was acknowledged before they were asked for. */
final class WatchStarts {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);

    private record Start(Link link, HandedCall call, Command.Watch command, long giveUpNanos) {}

    private final Applier applier;
    private final Watches watches;
    private final Consumer<Runnable> whenCurrent;

    /** The oldest first. */
    private final SequencedSet<Start> waiting = new LinkedHashSet<>();

    WatchStarts(Applier applier, Watches watches, Consumer<Runnable> whenCurrent) {
        this.applier = applier;
        this.watches = watches;
        this.whenCurrent = whenCurrent;
    }

    /** @param whole whether this node's tables are fit to be read */
    void add(Link link, HandedCall call, Command.Watch command, boolean whole) {
        Start start = new Start(link, call, command, applier.context().clock().nowNanos() + PATIENCE_NANOS);
        waiting.add(start);
        if (whole) {
            whenCurrent.accept(() -> begin(start));
        } else {
            refuse(start, ErrorCode.UNAVAILABLE.failure("this node is not caught up with a lock manager"));
        }
    }

    private void begin(Start start) {
        if (!waiting.contains(start)) {
            return;
        }
        try {
            Request.Call request = start.call.request();
            Workspace.checkEpoch(request.epoch(), applier.memory().epoch());
            watches.start(
                    start.link.connection(),
                    request.sequence(),
                    start.command,
                    applier.memory().committed().schema());
            end(start);
        } catch (Failure failure) {
            refuse(start, failure);
        }
    }

    private void refuse(Start start, Failure failure) {
        end(start);

        start.link.accept(new Reply.Failed(
                start.call.request().sequence(), applier.memory().epoch(), failure.code(), failure.getMessage()));
    }

    private void end(Start start) {
        waiting.remove(start);
        start.call.onTaken().run();
    }

    void forget(Link link) {
        waiting.stream().filter(start -> start.link.equals(link)).toList().forEach(this::end);
    }

    /** They were waiting under other rules. */
    void refuseAll() {
        List.copyOf(waiting)
                .forEach(start -> refuse(start, ErrorCode.UNAVAILABLE.failure("this node's role has just changed")));
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        while (!waiting.isEmpty() && nowNanos >= waiting.getFirst().giveUpNanos) {
            refuse(
                    waiting.getFirst(),
                    ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state in time"));
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().giveUpNanos - nowNanos;
    }
}
