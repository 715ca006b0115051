package io.twinlog.client.core;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that any node can answer: reads, and an operator's requests. */
final class LocalCalls {
    private record Sent(Call call, Connection connection) {}

    private final Timing timing;
    private final Nodes nodes;
    private final LongSupplier sequences;
    private final Consumer<Call> toLockManager;
    private final BiConsumer<Call, Reply.Failed> onRefused;
    private final Map<Long, Sent> inFlight = new LinkedHashMap<>();

    LocalCalls(
            Timing timing,
            Nodes nodes,
            LongSupplier sequences,
            Consumer<Call> toLockManager,
            BiConsumer<Call, Reply.Failed> onRefused) {
        this.timing = timing;
        this.nodes = nodes;
        this.sequences = sequences;
        this.toLockManager = toLockManager;
        this.onRefused = onRefused;
    }

    boolean waiting() {
        return !inFlight.isEmpty();
    }

    void submit(Call call) {
        long now = timing.now();
        String chosen = call.terms.node();
        Connection connection = chosen != null ? nodes.connect(nodes.at(chosen)) : anyNodeFor(call, now);
        if (connection == null) {
            Reply.Rejected rejection = nodes.finalRejection();
            goElsewhere(
                    call,
                    rejection != null
                            ? new Reply.Failed(0, 0, rejection.code(), rejection.message())
                            : unavailable("no node is answering" + nodes.problems()));
        } else if (connection.localCalls >= Session.WINDOW_CALLS) {
            onRefused.accept(call, new Reply.Failed(0, 0, ErrorCode.OVERLOADED, "too many reads are in flight"));
        } else {
            long sequence = sequences.getAsLong();
            call.sendOn(connection, sequence, now, canMove(call) ? Timing.READ_PATIENCE : Timing.NEVER);
            inFlight.put(sequence, new Sent(call, connection));
            connection.localCalls++;
            connection.lastUsed = now;
        }
    }

    private @Nullable Connection anyNodeFor(Call call, long now) {
        return call.command instanceof Command.Read read && read.stale() ? nodes.staleReader(now) : nodes.reader(now);
    }

    private static boolean canMove(Call call) {
        return call.terms.node() == null && call.command instanceof Command.Read;
    }

    private void goElsewhere(Call call, Reply.Failed why) {
        if (call.terms.node() != null) {
            call.answer.failed(why);
        } else if (call.command instanceof Command.Read read && (!read.stale() || why.code() == ErrorCode.TIMED_OUT)) {
            call.command = new Command.Run(read.program(), read.arguments());
            toLockManager.accept(call);
        } else {
            onRefused.accept(call, why);
        }
    }

    /** Returns whether the answer was to one of these calls. */
    boolean onDone(Reply.Done done) {
        Sent sent = settle(done.sequence());
        if (sent != null) {
            sent.call.answer.done(done);
        }
        return sent != null;
    }

    boolean onFailed(Reply.Failed failed) {
        Sent sent = settle(failed.sequence());
        if (sent == null) {
            return false;
        }
        ErrorCode code = failed.code();
        if (sent.call.command instanceof Command.Admin) {
            sent.call.answer.failed(failed);
        } else if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMED_OUT) {
            sent.connection.node.avoidForReadsUntil = timing.now() + Timing.AVOID_READER;
            goElsewhere(sent.call, failed);
        } else {
            onRefused.accept(sent.call, failed);
        }
        return true;
    }

    private @Nullable Sent settle(long sequence) {
        Sent sent = inFlight.isEmpty() ? null : inFlight.remove(sequence);
        if (sent != null) {
            sent.connection.localCalls--;
        }
        return sent;
    }

    void onSuspect(Connection connection) {
        for (Sent sent : take(each -> each.connection == connection && canMove(each.call))) {
            goElsewhere(sent.call, unavailable(connection.node.address + " is not answering"));
        }
    }

    void onClosed(Connection connection, String problem, Reply.@Nullable Rejected rejection) {
        String why = connection.node.address + ": " + problem;
        for (Sent sent : take(each -> each.connection == connection)) {
            if (connection.welcomed() && sent.call.hasEffect) {
                sent.call.abandon(true, why);
            } else if (rejection != null && sent.call.terms.node() != null) {
                sent.call.fail(rejection.code(), why);
            } else {
                goElsewhere(sent.call, unavailable(why));
            }
        }
    }

    void abandon(Predicate<Call> which, String why) {
        for (Sent sent : take(each -> which.test(each.call))) {
            boolean hasLeft = sent.connection.welcomed();
            String asked = sent.connection.node.address + (hasLeft ? "" : ": " + Connection.NO_WELCOME);
            sent.call.abandon(hasLeft, why + " (asked " + asked + ")");
        }
    }

    private List<Sent> take(Predicate<Sent> which) {
        List<Sent> taken = new ArrayList<>();
        inFlight.values().removeIf(sent -> which.test(sent) && taken.add(sent));
        taken.forEach(sent -> sent.connection.localCalls--);
        return taken;
    }

    private static Reply.Failed unavailable(String why) {
        return new Reply.Failed(0, 0, ErrorCode.UNAVAILABLE, why);
    }
}
