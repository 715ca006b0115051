package io.twinlog.node.replica;

import io.twinlog.node.leader.ClientLink;
import io.twinlog.node.sessions.HandedCall;
import io.twinlog.node.watches.WatchService;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.transactions.execute.Workspace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Watches that wait to begin until this node is known to have all that was acknowledged before they were asked for. */
final class WatchStarts {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);

    private record Start(ClientLink link, HandedCall call, Command.Watch command, long giveUpNanos) {
        Name name() {
            return new Name(link, call.request().sequence());
        }
    }

    private record Name(ClientLink link, long sequence) {}

    private final Applier applier;
    private final WatchService watches;
    private final Consumer<Runnable> whenCurrent;

    /** The oldest first. */
    private final SequencedMap<Name, Start> waiting = new LinkedHashMap<>();

    WatchStarts(Applier applier, WatchService watches, Consumer<Runnable> whenCurrent) {
        this.applier = applier;
        this.watches = watches;
        this.whenCurrent = whenCurrent;
    }

    /** @param whole whether this node's tables are fit to be read */
    void add(ClientLink link, HandedCall call, Command.Watch command, boolean whole) {
        Start start = new Start(link, call, command, applier.context().clock().nowNanos() + PATIENCE_NANOS);
        cancel(link, call.request().sequence());
        waiting.put(start.name(), start);
        if (whole) {
            whenCurrent.accept(() -> begin(start));
        } else {
            refuse(start, ErrorCode.UNAVAILABLE.failure("this node is not caught up with a lock manager"));
        }
    }

    private void begin(Start start) {
        if (!start.equals(waiting.get(start.name()))) {
            return;
        }
        try {
            if (!applier.memory().actsAsPrimary()) {
                throw applier.memory().notPrimary();
            }
            Request.Call request = start.call.request();
            Workspace.checkEpoch(request.epoch(), applier.memory().epoch());
            watches.start(start.link.connection(), request.sequence(), start.command);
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
        waiting.remove(start.name());
        start.call.onTaken().run();
    }

    /** Ends a watch, whether or not it has begun. */
    void cancel(ClientLink link, long sequence) {
        Start start = waiting.get(new Name(link, sequence));
        if (start != null) {
            end(start);
        }
        watches.cancel(link.connection(), sequence);
    }

    void forget(ClientLink link) {
        waiting.values().stream()
                .filter(start -> start.link.equals(link))
                .toList()
                .forEach(this::end);
    }

    /** Refuses the watches that are waiting, since they began to wait under other rules. */
    void refuseAll() {
        List.copyOf(waiting.values())
                .forEach(start -> refuse(start, ErrorCode.UNAVAILABLE.failure("this node's role has just changed")));
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        while (!waiting.isEmpty() && nowNanos >= oldest().giveUpNanos) {
            refuse(oldest(), ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state in time"));
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : oldest().giveUpNanos - nowNanos;
    }

    private Start oldest() {
        return waiting.firstEntry().getValue();
    }
}
