package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Routes calls and replies between the parts of a client. Only the getters may be used off the event thread. */
public final class ClientCore {
    private static final String CLOSED = "the client was closed";

    /** The answer to whatever a closed client leaves undone. No node sends it. */
    public static final Reply.Failed CLOSURE = new Reply.Failed(0, 0, ErrorCode.UNAVAILABLE, CLOSED);

    private static final Reply.Failed NO_ROOM =
            new Reply.Failed(0, 0, ErrorCode.OVERLOADED, "this node has no room for another large answer");

    /** A look for that room costs no node anything, and others wait behind the call, so its pauses stay short. */
    private static final int ROOM_DOUBLINGS = 3;

    /** Hears of what affects more than one call. */
    public interface Observer {
        /** Reports each change of epoch, but not the first epoch that the client sees. */
        void onNewEpoch(long epoch);

        default void onClientClosed() {}
    }

    private final Driver driver;
    private final Timing timing;
    private final boolean retryRefusals;
    private final Catalog catalog;
    private final PageQuota pages;
    private final NodeDirectory nodes;
    private final LeaderLocator locator;
    private final LeaderSession session;
    private final LocalCalls localCalls;
    private final WatchRouter watches;
    private final OpenTransactions transactions;
    private final DroppedAnswers dropped;
    private final Alarm ticker;
    private final Alarm retryAlarm;
    private final PriorityQueue<Call> backingOff = new PriorityQueue<>(Comparator.comparingLong(call -> call.retryAt));
    private final List<Observer> observers = new ArrayList<>();

    private long lastSequence;
    /** No call's deadline is earlier, so calls need no timers of their own. */
    private long earliestDeadline = Timing.NEVER;

    /** When a tick last came late. */
    private long awakeSince;

    private boolean idle = true;
    private volatile boolean closed;
    private volatile long epoch;

    public ClientCore(Driver driver, Settings settings) {
        this.driver = driver;
        this.retryRefusals = settings.retryRefusals();
        catalog = settings.holdings().catalog();
        pages = settings.holdings().pages();
        timing = new Timing(driver);
        nodes = new NodeDirectory(driver, timing, settings, new Replies());
        locator = new LeaderLocator(
                nodes,
                timing,
                driver.allowsStandby() ? new StandbyConnections(nodes, timing) : null,
                driver.randomLong() | 1);
        session = new LeaderSession(timing, locator, catalog, this::nextSequence, this::onRefused);
        localCalls = new LocalCalls(timing, nodes, locator, catalog, this::nextSequence, session, this::onRefused);
        watches = new WatchRouter(
                timing,
                nodes,
                locator,
                catalog,
                this::nextSequence,
                settings.holdings().changes());
        transactions = new OpenTransactions(driver, timing);
        dropped = new DroppedAnswers(catalog);
        ticker = new Alarm(driver, timing, this::tick);
        retryAlarm = new Alarm(driver, timing, this::retryDue);
        driver.execute(this::tick);
    }

    public Timing timing() {
        return timing;
    }

    public PageQuota pages() {
        return pages;
    }

    public Catalog catalog() {
        return catalog;
    }

    public OpenTransactions transactions() {
        return transactions;
    }

    public WatchRouter watches() {
        return watches;
    }

    public long epoch() {
        return epoch;
    }

    public boolean isClosed() {
        return closed;
    }

    public List<String> seats() {
        return nodes.seats();
    }

    private long nextSequence() {
        return ++lastSequence;
    }

    public void submit(Call call) {
        if (closed) {
            call.abandon(false, CLOSED);
            return;
        } else if (!call.hasRoomForResults()) {
            retryOrFail(call, NO_ROOM, true, ROOM_DOUBLINGS);
            return;
        }
        earliestDeadline = Math.min(earliestDeadline, call.deadline);
        wake();
        ticker.ringBy(call.deadline + Timing.TICK_BUSY);
        if (call.command instanceof Command.Local) {
            localCalls.submit(call);
            ticker.ringBy(timing.recent() + Timing.TICK_READING + timing.crowdDelay() / 4);
        } else {
            session.submit(call);
        }
    }

    /** A call was refused because the client holds too many. */
    public void onOverflow() {
        session.onOverflow();
    }

    public void watch(Subscription watch) {
        watches.add(watch);
        if (closed) {
            close();
        }
        wake();
    }

    public void observe(Observer observer) {
        if (closed) {
            observer.onClientClosed();
        } else {
            observers.add(observer);
        }
    }

    public void forget(Observer observer) {
        observers.remove(observer);
    }

    private void wake() {
        if (idle) {
            idle = false;
            ticker.ringBy(timing.now() + Timing.TICK_BUSY);
        } else {
            // A tick that met a full heap has not set the next.
            ticker.ringBy(timing.recent() + Timing.TICK_IDLE);
        }
    }

    private void onRefused(Call call, Reply.Failed failed) {
        ErrorCode code = failed.code();
        boolean passing = code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
        // A node finds a call out of time this early only if the client had a poor reading of its clock.
        passing |= code == ErrorCode.TIMED_OUT && call.runBy() - timing.recent() > call.margin() + Timing.MS;
        if (code == ErrorCode.OVERLOADED && retryRefusals && call.place > 0) {
            session.slowDown(call);
        }
        retryOrFail(call, failed, passing, Integer.MAX_VALUE);
    }

    private void retryOrFail(Call call, Reply.Failed failed, boolean passing, int mostDoublings) {
        Reply.Failed cause = call.causeOf(failed);
        // A failed part has ended its transaction, which must start again from the top.
        if (passing && (retryRefusals || call.asksLateNames()) && !closed && !(call.command instanceof Command.Part)) {
            call.retryAt = timing.now() + timing.backoff(Math.min(call.retries++, mostDoublings));
            if (call.retryAt < call.runBy()) {
                call.lastRefusal = cause;
                backingOff.add(call);
                retryAlarm.ringBy(call.retryAt);
                return;
            }
        }
        call.failed(cause);
    }

    private void retryDue() {
        long now = timing.now();
        while (!backingOff.isEmpty() && backingOff.element().retryAt <= now) {
            submit(backingOff.remove());
        }
        if (!backingOff.isEmpty()) {
            retryAlarm.ringBy(backingOff.element().retryAt);
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        // Looking at it often tells a wall clock that was set back from a suspension that follows.
        var unused = timing.wary();
        long now = timing.now();
        awakeSince = now - ticker.dueAt() > Timing.TICK_READING ? now : awakeSince;
        boolean busy = false;
        for (Connection connection : nodes.connections()) {
            busy |= tend(connection, now);
        }
        nodes.connections().forEach(connection -> nodes.releaseIfSure(connection, now));
        busy |= nodes.lookForPrimary(now);
        locator.tick(now);
        nodes.countStrangers(locator.manager() != null, now);
        if (nodes.abandonIfOutnumbered(now)) {
            catalog.clear();
            epoch = 0;
            nodes.connections().forEach(connection -> disconnect(connection, "its cluster has lost most seats", null));
        }
        busy |= watches.tick(now);
        if (now >= earliestDeadline) {
            expire(now);
        }
        dropped.tick(now);
        refuseIfRejected();
        session.tick(now);
        localCalls.tick();
        transactions.tick(now);
        idle = !(busy || session.waiting() || localCalls.waiting() || locator.searching());
        long usual = idle ? Timing.TICK_IDLE : localCalls.waiting() ? Timing.TICK_READING : Timing.TICK_BUSY;
        long period = locator.searchingEagerly(now) ? Timing.TICK_SEARCHING : usual;
        long stretched = now + period + timing.crowdDelay() / 4;
        ticker.ringBy(Math.max(now + period, Math.min(stretched, earliestDeadline)));
    }

    /** Returns whether the connection needs another look soon. */
    private boolean tend(Connection connection, long now) {
        boolean isManager = connection == locator.manager();
        boolean unused = !isManager && connection.localCalls == 0 && connection.watches == 0;
        boolean longUnused = unused && now - connection.lastUsed >= Timing.CLOSE_UNUSED;
        if (connection.isHopeless(now)) {
            disconnect(connection, connection.welcomed() ? "it did not answer" : Connection.NO_WELCOME, null);
        } else if (connection.welcomed() && !connection.founded() && connection.localCalls == 0) {
            disconnect(connection, connection.node.problem, null);
        } else if ((longUnused && !locator.isStandby(connection))
                || (!connection.welcomed() && locator.isNeedless(connection, now))) {
            disconnect(connection, null, null);
        } else {
            if (connection.hasBecomeLate(awakeSince, now) && connection.localCalls > 0) {
                nodes.onLate(connection, now);
            }
            if (connection.suspect(now)) {
                localCalls.onSuspect(connection);
                watches.onSuspect(connection, now);
            } else if (connection.isLate() && !isManager) {
                localCalls.onLate(connection, now);
            }
            if (!longUnused || now - connection.lastHeard() >= Timing.PING_STANDBY + 10 * timing.crowdDelay()) {
                connection.pingIfDue(now, isManager && session.waiting());
            }
            return !unused && connection.pingUnanswered();
        }
        return false;
    }

    private void expire(long now) {
        earliestDeadline = Timing.NEVER;
        Predicate<Call> late = call -> {
            long deadline = call.deadline;
            if (deadline > now) {
                earliestDeadline = Math.min(earliestDeadline, deadline);
            }
            return deadline <= now;
        };
        localCalls.abandon(late, "the node did not answer in time");
        session.abandon(late, locator.trouble());
    }

    /** A standby takes a token until the link brings its revocation, and waiting for the primary is of no use then. */
    private Reply.Failed withPrimarysReason(Reply.Failed failed) {
        Reply.Rejected reason = failed.code() == ErrorCode.UNAVAILABLE ? nodes.rejectionByPrimary() : null;
        return reason == null
                ? failed
                : new Reply.Failed(failed.sequence(), failed.epoch(), reason.code(), reason.message());
    }

    private void refuseIfRejected() {
        Reply.Rejected rejection = locator.manager() == null ? nodes.finalRejection() : null;
        if (rejection != null) {
            session.refuseUnsent(rejection);
        }
    }

    /** The problem is null when the connection was merely not needed. */
    private void disconnect(Connection connection, @Nullable String problem, Reply.@Nullable Rejected rejection) {
        connection.close();
        nodes.onClosed(connection, problem, rejection);
        if (problem != null) {
            long now = timing.now();
            locator.onClosed(connection, now);
            localCalls.onClosed(connection, problem, rejection);
            watches.onClosed(connection);
            ticker.ringBy(now + Timing.TICK_SEARCHING);
        }
    }

    private void leaveSite(Connection toNewSite) {
        locator.onOtherSite();
        for (Connection connection : nodes.connections()) {
            if (connection != toNewSite && connection.welcomed()) {
                disconnect(connection, "its site is not the primary", null);
            }
        }
        locator.tick(timing.now());
    }

    private void sawEpoch(long seen) {
        nodes.onEpoch(seen);
        long before = epoch;
        // A standby's epoch is above that of its primary, and no lease or memory row ever lives in it.
        if (seen > before && !Generations.isStandby(seen)) {
            epoch = seen;
            if (before != 0) {
                List.copyOf(observers).forEach(observer -> observer.onNewEpoch(seen));
            }
        }
    }

    public void close() {
        boolean first = !closed;
        closed = true;
        watches.endAll(CLOSURE);
        transactions.close();
        localCalls.abandon(call -> true, CLOSED);
        LeaderSession.take(backingOff, call -> true).forEach(call -> call.abandon(false, CLOSED));
        session.abandon(call -> true, CLOSED);
        session.confirm();
        for (Connection connection : nodes.connections()) {
            connection.sayGoodbye();
            disconnect(connection, null, null);
        }
        List.copyOf(observers).forEach(Observer::onClientClosed);
        observers.clear();
        if (first) {
            driver.release();
        }
    }

    private final class Replies implements Connection.Listener {
        @Override
        public void onReply(Connection connection, Reply reply) {
            long sequence = reply instanceof Reply.Done done
                    ? done.sequence()
                    : reply instanceof Reply.Failed failed ? failed.sequence() : 0;
            Call call = connection == locator.manager() ? session.sent(sequence) : null;
            call = call != null ? call : localCalls.sent(sequence);
            try {
                take(connection, reply, call);
            } catch (OutOfMemoryError full) {
                dropped.add(call, reply, connection.schema());
                throw full;
            }
        }

        private void take(Connection connection, Reply reply, @Nullable Call answered) {
            if (reply instanceof Reply.Done done) {
                // An operator's request is about one node, and gives no rows.
                if (answered == null || !(answered.command instanceof Command.Admin)) {
                    nodes.bind();
                }
                sawEpoch(done.epoch());
                if (!localCalls.onDone(done) && !watches.onDone(done) && connection == locator.manager()) {
                    session.onDone(done, connection);
                }
            } else if (reply instanceof Reply.Failed refusal) {
                Reply.Failed failed = withPrimarysReason(refusal);
                if (!failed.code().retryable()) {
                    nodes.bind();
                } else if (failed.code() == ErrorCode.UNAVAILABLE) {
                    nodes.onUnavailable(timing.recent());
                }
                sawEpoch(failed.epoch());
                if (!localCalls.onFailed(failed) && !watches.onFailed(failed) && connection == locator.manager()) {
                    if (failed.code() == ErrorCode.TIMED_OUT) {
                        connection.doubtClock();
                    }
                    session.onFailed(failed);
                }
            } else if (reply instanceof Reply.Changes changes) {
                watches.onChanges(changes);
                wake();
            } else if (reply instanceof Reply.SharedChanges shared) {
                watches.onChanges(shared);
                wake();
            } else if (reply instanceof Reply.WatchProgress progress) {
                watches.onProgress(connection, progress);
                wake();
            } else if (reply instanceof Reply.AnswerTables tables) {
                session.onTables(tables);
            } else if (reply instanceof Reply.DiskCredit credit) {
                session.onDiskCredit(credit, connection);
            } else if (reply instanceof Reply.Outgrown outgrown) {
                Call call = connection == locator.manager() ? session.onOutgrown(outgrown) : null;
                if (call != null) {
                    submit(call);
                }
            } else if (reply instanceof Reply.WatchedTable watched) {
                watches.onTable(watched);
            } else if (reply instanceof Reply.WatchEnded ended) {
                sawEpoch(ended.version().epoch());
                watches.onEnded(ended);
                wake();
            } else if (reply instanceof Reply.SchemaChanged changed) {
                catalog.learn(changed.schema());
            } else {
                onConnectionState(connection, reply, timing.now());
            }
        }

        private void onConnectionState(Connection connection, Reply reply, long now) {
            if (reply instanceof Reply.Pong pong) {
                sawEpoch(connection.founded() ? pong.epoch() : 0);
                nodes.onPong(connection);
                if (connection == locator.manager()) {
                    session.onPong(pong);
                }
            } else if (reply instanceof Reply.Probation probation) {
                nodes.onProbation(connection, probation.lasts());
            } else if (reply instanceof Reply.Welcome welcome) {
                long siteBefore = nodes.siteId();
                Reply.Rejected rejection = nodes.onWelcome(connection, welcome);
                if (siteBefore != 0 && nodes.siteId() != siteBefore) {
                    leaveSite(connection);
                }
                if (rejection != null) {
                    disconnect(connection, rejection.message(), rejection);
                } else if (locator.isNeedless(connection, now)) {
                    disconnect(connection, null, null);
                } else {
                    locator.onWelcome(connection, now);
                }
            } else if (reply instanceof Reply.Rejected rejected) {
                Reply.Rejected rejection = OldNodes.explain(rejected);
                disconnect(connection, rejection.message(), rejection);
            } else if (reply instanceof Reply.Attached attached) {
                nodes.bind();
                sawEpoch(attached.session().epoch());
                if (locator.onAttached(connection, attached)) {
                    transactions.onFailover();
                    session.onAttached(connection, attached);
                }
                localCalls.tick();
            } else if (reply instanceof Reply.Detached detached && connection.founded()) {
                sawEpoch(detached.epoch());
                locator.onDetached(connection, detached, now);
                if (connection.node.isDetour) {
                    disconnect(connection, null, null);
                }
                ticker.ringBy(now + Timing.TICK_SEARCHING);
            }
        }

        @Override
        public void onRoom(Connection connection) {
            session.sendWhatFits();
        }

        @Override
        public void onBroken(Connection connection, String reason) {
            disconnect(connection, reason, null);
        }
    }
}
