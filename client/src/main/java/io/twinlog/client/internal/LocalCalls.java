package io.twinlog.client.internal;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.NewInVersion6;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that any node can answer: reads, and an operator's requests. */
final class LocalCalls {
    /** A read that has waited this long for room on its best node goes to any that has some. */
    private static final long SPILL_AFTER = 50 * Timing.MS;

    private final Timing timing;
    private final NodeDirectory nodes;
    private final LeaderLocator locator;
    private final Catalog catalog;
    private final LongSupplier sequences;
    private final LeaderSession session;
    private final BiConsumer<Call, Reply.Failed> onRefused;
    private final SentCalls inFlight = new SentCalls();
    private final ReadShare share = new ReadShare();
    /** By kind, so that reads which wait for a disk hold up no others. */
    private final Map<String, ReadQueue> queues = new LinkedHashMap<>();

    // Two samples of what the lock manager has answered.
    private Version longAnswered = Version.ZERO;
    private Version latelyAnswered = Version.ZERO;
    private long nextSampleAt;

    LocalCalls(
            Timing timing,
            NodeDirectory nodes,
            LeaderLocator locator,
            Catalog catalog,
            LongSupplier sequences,
            LeaderSession session,
            BiConsumer<Call, Reply.Failed> onRefused) {
        this.timing = timing;
        this.nodes = nodes;
        this.locator = locator;
        this.catalog = catalog;
        this.sequences = sequences;
        this.session = session;
        this.onRefused = onRefused;
    }

    boolean waiting() {
        return !inFlight.isEmpty() || !queues.values().stream().allMatch(ReadQueue::isEmpty);
    }

    /** The reads of interactive transactions never do, since the transactions wait before they begin. */
    private static boolean waitsForRoom(Call call) {
        return call.command instanceof Command.Read && call.node == null && !call.prefersFollower;
    }

    void submit(Call call) {
        if (waitsForRoom(call)) {
            ReadQueue queue = queues.computeIfAbsent(call.kind(), kind -> new ReadQueue());
            queue.add(call, timing.recent());
            sendWhatFits(queue);
        } else {
            send(call);
        }
    }

    void tick() {
        if (!queues.isEmpty()) {
            List.copyOf(queues.values()).forEach(this::sendWhatFits);
            queues.values().removeIf(queue -> queue.isUnused(timing.recent()));
        }
    }

    private void sendWhatFits(ReadQueue queue) {
        long now = timing.recent();
        for (Call first = queue.firstInTime(now); first != null; first = queue.firstInTime(now)) {
            if (mayReachWrongCluster(first, now)) {
                return;
            }
            Connection connection = anyNodeFor(first, now);
            for (Tried full = first.tried;
                    connection != null && queue.windowOf(connection.node).isFull(); ) {
                full = full.and(connection.node);
                connection = now - first.joinedAt < SPILL_AFTER ? null : nodes.reader(now, full);
                if (connection == null) {
                    return;
                }
            }
            queue.removeFirst();
            first.window = connection == null ? null : queue.windowOf(connection.node);
            sendOn(connection, first, now);
        }
    }

    /** A stale read needs no lock manager, and its answer binds the client. */
    private boolean mayReachWrongCluster(Call call, long now) {
        return call.command instanceof Command.Read read
                && read.stale()
                && call.deadline - now > call.timeout / 2
                && nodes.isUnsureOfCluster(now);
    }

    private void send(Call call) {
        long now = timing.recent();
        if (now >= call.runBy()) {
            call.drop();
            return;
        } else if (call.asksLateNames()) {
            session.holdConfirmations();
        }
        String chosen = call.node;
        sendOn(chosen != null ? nodes.connect(nodes.at(chosen)) : anyNodeFor(call, now), call, now);
    }

    private void sendOn(@Nullable Connection connection, Call call, long now) {
        if (connection == null) {
            Reply.Rejected rejection = nodes.finalRejection();
            goElsewhere(
                    call,
                    rejection != null
                            ? new Reply.Failed(0, 0, rejection.code(), rejection.message())
                            : unavailable("no node is answering" + nodes.problems()));
        } else if (connection.localCalls >= LeaderSession.MOST_CALLS) {
            onRefused.accept(call, new Reply.Failed(0, 0, ErrorCode.OVERLOADED, "too many reads are in flight"));
        } else {
            call.sequence = sequences.getAsLong();
            call.connection = connection;
            call.sentUnder = catalog.newest();
            call.sentAt = now;
            call.sendOn(
                    connection,
                    Version.ZERO,
                    canMove(call) ? Math.min(call.runBy(), now + Timing.READ_PATIENCE) : call.runBy());
            inFlight.add(call);
            countInFlight(call, 1);
            connection.lastUsed = now;
        }
    }

    private static void countInFlight(Call call, int change) {
        connectionOf(call).countLocalCalls(change);
        if (call.window != null) {
            call.window.addInFlight(change);
        }
    }

    private @Nullable Connection sharedReader(long now) {
        Connection manager = locator.manager();
        KnownNode successor = locator.likelySuccessor();
        boolean shares = manager != null && share.isSmallWithAnother(manager.clientCount, now);
        return shares && successor != null ? nodes.readerIfAllowed(successor, now) : null;
    }

    private @Nullable Connection anyNodeFor(Call call, long now) {
        Connection shared = call.prefersFollower ? sharedReader(now) : null;
        if (shared != null) {
            return shared;
        }
        Connection best = (call.command instanceof Command.Read read && read.stale()) || call.asksLateNames()
                ? nodes.staleReader(now, call.tried)
                : nodes.reader(now, call.tried);
        return call.prefersFollower && best != null && best == locator.manager()
                ? nodes.readerBesides(best, now)
                : best;
    }

    private static boolean canMove(Call call) {
        return call.node == null
                && (call.command instanceof Command.Read
                        || call.command instanceof Command.ReadChanges
                        || call.command instanceof Command.ReadPastTables);
    }

    private void goElsewhere(Call call, Reply.Failed why) {
        if (call.node != null || timing.recent() - Timing.LATE_NAMES >= call.namesForgottenAt) {
            call.failed(why);
        } else if (call.command instanceof Command.Read read
                && (!read.stale() || call.prefersFollower || why.code() == ErrorCode.TIMED_OUT)) {
            call.command = new Command.Run(read.program(), read.arguments());
            call.lastRefusal = why.code() == ErrorCode.TIMED_OUT ? why : call.lastRefusal;
            session.submit(call);
        } else if (canMove(call) && hasNodeLeft(call)) {
            call.lastRefusal = why;
            submit(call);
        } else {
            call.tried = Tried.NONE;
            call.connection = null;
            onRefused.accept(call, why);
        }
    }

    /** A stale read must work without a lock manager, so it goes round the nodes instead. */
    private boolean hasNodeLeft(Call staleRead) {
        if (staleRead.connection == null || staleRead.tried.has(staleRead.connection.node)) {
            return false;
        }
        staleRead.tried = staleRead.tried.and(staleRead.connection.node);
        return nodes.staleReader(timing.recent(), staleRead.tried) != null;
    }

    /** Returns whether the answer was to one of these calls. */
    boolean onDone(Reply.Done done) {
        Call sent = settle(done.sequence());
        if (sent != null) {
            if (sent.window != null) {
                sent.window.onAnswered(sent, connectionOf(sent), timing.recent());
                sendWhatFits(sent.window.queue());
            }
            if (sent.prefersFollower) {
                avoidIfFarBehind(connectionOf(sent).node, new Version(done.epoch(), done.position()));
            }
            sent.done(done, sent.namesOf(done, connectionOf(sent).schema(), catalog));
        }
        return sent != null;
    }

    /** A node that is cut off still serves stale reads, and every attempt that rests on them would fail its checks. */
    private void avoidIfFarBehind(KnownNode node, Version served) {
        long now = timing.recent();
        if (now >= nextSampleAt) {
            nextSampleAt = now + Timing.FAR_BEHIND;
            longAnswered = latelyAnswered;
            latelyAnswered = session.lastAnswered();
        }
        if (served.compareTo(longAnswered) < 0) {
            node.avoidForReadsUntil = now + Timing.AVOID_READER;
        }
    }

    boolean onFailed(Reply.Failed failed) {
        Call sent = settle(failed.sequence());
        if (sent == null) {
            return false;
        }
        ErrorCode code = failed.code();
        ReadQueue.Window window = sent.window;
        if (window != null && code.retryable()) {
            window.shrink();
        }
        if (sent.command instanceof Command.Admin) {
            sent.failed(failed);
        } else if (code == ErrorCode.UNAVAILABLE && sent.asksLateNames()) {
            if (connectionOf(sent) == locator.manager()) {
                sent.namesForgottenAt = Math.min(sent.namesForgottenAt, timing.recent());
            }
            goElsewhere(sent, failed);
        } else if (code == ErrorCode.INCOMPATIBLE
                && NewInVersion6.in(sent.command).isEmpty()) {
            goElsewhere(sent, unavailable("the node has yet to learn the cluster's feature level"));
        } else if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMED_OUT) {
            connectionOf(sent).doubtClock();
            if (code == ErrorCode.UNAVAILABLE || window == null || !window.isServing(timing.recent())) {
                connectionOf(sent).node.avoidForReadsUntil = timing.now() + Timing.AVOID_READER;
            }
            goElsewhere(sent, failed);
        } else {
            onRefused.accept(sent, failed);
        }
        if (window != null) {
            sendWhatFits(window.queue());
        }
        return true;
    }

    private @Nullable Call settle(long sequence) {
        Call sent = inFlight.remove(sequence);
        if (sent != null) {
            countInFlight(sent, -1);
        }
        return sent;
    }

    void onSuspect(Connection connection) {
        for (Call sent : take(each -> each.connection == connection && canMove(each))) {
            onLost(sent, connection.node.address + " is not answering");
        }
    }

    /** Current look-ups cost little, so they go to the lock manager long before their node is suspect. Its ping may be late for a scan. */
    void onLate(Connection connection, long now) {
        Connection manager = locator.manager();
        if (manager != null && connection.localCalls > 0 && manager.isWell(now) && !manager.falters(now)) {
            for (Call sent : take(each -> each.connection == connection && canMove(each) && isCurrentLookUp(each))) {
                onLost(sent, connection.node.address + " is late");
            }
        }
    }

    private static boolean isCurrentLookUp(Call call) {
        Statement statement = call.statement();
        return call.command instanceof Command.Read read
                && !read.stale()
                && statement != null
                && statement.program().allSteps().stream()
                        .allMatch(step -> step instanceof Step.Row || !(step instanceof Step.OnTable));
    }

    void onClosed(Connection connection, String problem, Reply.@Nullable Rejected rejection) {
        String why = connection.node.address + ": " + problem;
        for (Call sent : take(each -> each.connection == connection)) {
            if (connection.released() && sent.hasEffect) {
                sent.abandon(true, why);
            } else if (rejection != null && sent.node != null) {
                sent.fail(rejection.code(), why);
            } else if (sent.node != null && !connection.welcomed() && connection.openedAt < sent.sentAt) {
                // The attempt to connect is older than the call, and may have met a cut that has since healed.
                submit(sent);
            } else {
                onLost(sent, why);
            }
        }
    }

    private void onLost(Call sent, String why) {
        if (sent.command instanceof Command.Read && connectionOf(sent).released()) {
            sent.onLost(Request.FirstSent.LOST_READ);
        }
        goElsewhere(sent, unavailable(why));
    }

    void abandon(Predicate<Call> which, String why) {
        for (Call sent : take(which)) {
            if (sent.window != null) {
                sent.window.shrink();
            }
            Connection connection = connectionOf(sent);
            String asked = connection.node.address + (connection.welcomed() ? "" : ": " + Connection.NO_WELCOME);
            sent.abandon(connection.released(), why + " (asked " + asked + ")");
        }
        for (ReadQueue queue : List.copyOf(queues.values())) {
            queue.take(which).forEach(call -> call.abandon(false, why));
        }
    }

    private List<Call> take(Predicate<Call> which) {
        List<Call> taken = inFlight.matching(which);
        taken.forEach(call -> settle(call.sequence));
        return taken;
    }

    private static Connection connectionOf(Call sent) {
        return Objects.requireNonNull(sent.connection);
    }

    private static Reply.Failed unavailable(String why) {
        return new Reply.Failed(0, 0, ErrorCode.UNAVAILABLE, why);
    }

    @Nullable
    Call sent(long sequence) {
        return inFlight.get(sequence);
    }
}
