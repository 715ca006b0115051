package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.ProgramRef;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.wire.NewInVersion6;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One connection: its hello, its prepared programs, and whether the node at its end is still answering. */
final class Connection implements Link.Listener {
    static final String NO_WELCOME =
            "it does not answer a hello, so it is frozen, out of reach, or an HTTP address and not a seat's";

    /** With less time left than this, a call gets a stamp of its own, so that it loses nothing to rounding. */
    private static final long LITTLE_TIME = 20 * Timing.MS;

    private static final long PAGE_BYTES_PER_MS = 64 << 10;

    /** A full queue drops packets, and may drop their copies too. */
    private static final int PASSAGES_TO_MEND_A_LOSS = 4;

    interface Listener {
        void onRoom(Connection connection);

        void onReply(Connection connection, Reply reply);

        void onBroken(Connection connection, String reason);
    }

    final KnownNode node;
    final long openedAt;
    /** The latest attach sent here. An answer to an earlier one is out of date. */
    long attachAttempt;

    /** Whether that attach has not been granted. A node of 0.6 then grants it unasked if it becomes the lock manager. */
    boolean attachStands;

    /** Whether it was sent only for that, and its refusal has yet to come. */
    boolean expectsRefusal;

    long attachSentAt;
    long attachAllowedAt;
    int localCalls;
    int watches;
    long lastUsed;
    /** About how many clients the node has. */
    int clientCount;
    /** Whether the node has asked for its readers to go elsewhere, and the application has not named it. */
    boolean isOnProbation;
    /** The version of the protocol that the node speaks; zero before its welcome. */
    int version;

    private final Driver driver;
    private final Timing timing;
    private final Catalog catalog;
    private final Listener listener;
    private final Link link;
    private final IdentityHashMap<Statement, ProgramRef> prepared = new IdentityHashMap<>();
    /** Nothing follows the hello until the node is known to be of the right cluster and site. */
    private final List<Runnable> held = new ArrayList<>();

    /** The calls that were held too long. They end last, since that sends others, which may need a program that is still held. */
    private final List<Long> expired = new ArrayList<>();

    private final NodeClock clock = new NodeClock();
    /** The moment from which the node counts the timeouts of the next calls. */
    private long stampedAt = -Timing.MS;

    private boolean wantsClock;
    /** The last that this node has sent, to which its next edit applies. */
    private Schema schema = Schema.EMPTY;

    private int resultLimit;
    private int preparedBytes;
    private int preparedSteps;
    private boolean welcomed;
    private boolean founded;
    private boolean released;
    private long lastHeard;
    private long lastPinged;
    private long lastCalled;

    /** The calls for the lock manager that were sent here, and how many the node allows. */
    private long creditUsed;

    private long credit = Long.MAX_VALUE;
    private boolean pingUnanswered = true;
    private long leastRoundTrip = Timing.NEVER;
    private long readingSince;

    /** Whether this client has been running, and has seen that the last ping's answer is late. */
    private boolean late;

    /**
     * The node reads its clock for the hello and for each ping, and never unasked. Any other frame shows that it lives,
     * but may have left before the ping did, and so says nothing of its distance.
     */
    private final Queue<Long> readingsAskedAt = new ArrayDeque<>();

    Connection(KnownNode node, Driver driver, Timing timing, Catalog catalog, Request.Hello hello, Listener listener) {
        this.node = node;
        this.driver = driver;
        this.timing = timing;
        this.catalog = catalog;
        this.listener = listener;
        openedAt = timing.now();
        lastUsed = openedAt;
        lastPinged = lastUsed;
        readingsAskedAt.add(openedAt);
        link = node.isDetour ? driver.detour(node.address, this) : driver.connect(node.address, this);
        link.send(hello);
    }

    void welcome(boolean inCluster) {
        wantsClock |= !welcomed;
        welcomed = true;
        founded = inCluster;
    }

    /** Sends what was held, if the node has welcomed this client. */
    void release() {
        if (welcomed && !released) {
            released = true;
            held.forEach(Runnable::run);
            held.clear();
            expired.forEach(sequence -> listener.onReply(this, Call.tooLate(sequence)));
            expired.clear();
        }
    }

    /** Until then no call has left. */
    boolean released() {
        return released;
    }

    Schema schema() {
        return schema;
    }

    boolean welcomed() {
        return welcomed;
    }

    /** The node has said which cluster it is in. One that had none then must be asked again, on a new connection. */
    boolean founded() {
        return founded;
    }

    void send(Request request) {
        if (released || (welcomed && request instanceof Request.Ping)) {
            link.send(request);
        } else {
            held.add(() -> link.send(request));
        }
    }

    /** Sends a call that must not begin to run once {@code runBy} has come. One that is held until then is not sent. */
    void call(long sequence, long runBy, long epoch, Request.@Nullable FirstSent firstSent, Command command) {
        Optional<String> tooNew =
                released && mayBeOld(command instanceof Command.Local) ? NewInVersion6.in(command) : Optional.empty();
        if (tooNew.isPresent()) {
            boolean mayPass = catalog.protocolVersion() >= Wire.RELEASE_0_8_VERSION
                    || schema.history().equals(HistoryId.UNKNOWN);
            driver.execute(
                    () -> listener.onReply(this, OldNodes.refuse(sequence, tooNew.get(), node.address, mayPass)));
        } else if (released) {
            lastCalled = timing.recent();
            creditUsed += command instanceof Command.Local || command instanceof Command.RenewLease ? 0 : 1;
            link.send(new Request.Call(sequence, stampAndTimeoutMs(runBy), epoch, firstSent, command));
        } else {
            held.add(() -> {
                if (timing.now() < runBy) {
                    call(sequence, runBy, epoch, firstSent, command);
                } else {
                    expired.add(sequence);
                }
            });
        }
    }

    /** Once any node has named version 6, every seat reads it. A local call may also go to a read replica. */
    private boolean mayBeOld(boolean mayBeReplica) {
        return version < Wire.RELEASE_0_8_VERSION
                && (mayBeReplica || catalog.protocolVersion() < Wire.RELEASE_0_8_VERSION);
    }

    /** For the one-shot calls that follow. Zero sets no limit. */
    void limitResults(int bytes) {
        if (bytes != resultLimit) {
            resultLimit = bytes;
            send(new Request.ResultLimit(bytes));
        }
    }

    /** A node that has not yet told its time counts from when it takes the call. */
    private int stampAndTimeoutMs(long runBy) {
        long now = timing.recent();
        long left = runBy - now;
        if (left <= 0) {
            return 0;
        } else if (!clock.isKnown()) {
            return (int) Math.max(1, left / Timing.MS);
        } else if (left < LITTLE_TIME) {
            stamp(runBy - (left / Timing.MS + 1) * Timing.MS);
        } else if (now - stampedAt >= Timing.MS) {
            stamp(now);
        }
        return (int) ((runBy - stampedAt) / Timing.MS);
    }

    private void stamp(long time) {
        stampedAt = time;
        link.send(new Request.SentAt(clock.microsAt(time)));
    }

    /** The last reading of the node's clock may have been delayed, which makes calls seem older than they are. */
    void doubtClock() {
        wantsClock = true;
    }

    boolean hasCredit() {
        return creditUsed < credit;
    }

    boolean hasRoom() {
        return link.hasRoom();
    }

    /** Any node that was asked to attach this client may be keeping a record of it. */
    void sayGoodbye() {
        if (attachAttempt != 0) {
            send(new Request.Goodbye());
        }
    }

    /** Once the connection has no room for more, programs travel whole with each call. */
    ProgramRef prepare(Statement statement) {
        ProgramRef program = prepared.get(statement);
        if (program != null) {
            return program;
        }
        int id = prepared.size() + 1;
        if (id >= Limits.PREPARED_PROGRAMS_PER_CONNECTION
                || statement.steps() > Limits.PREPARED_STEPS_PER_CONNECTION - preparedSteps
                || statement.bytes() > Wire.PREPARED_BYTES_PER_CONNECTION - preparedBytes
                || (version < Wire.RELEASE_0_8_VERSION
                        && NewInVersion6.in(statement.program()).isPresent())) {
            return statement.inline();
        }
        program = new ProgramRef(id, null);
        prepared.put(statement, program);
        preparedBytes += statement.bytes();
        preparedSteps += statement.steps();
        send(new Request.Prepare(id, statement.program()));
        return program;
    }

    /** Even a busy connection pings now and then, because the answer brings the disk log's position. */
    void pingIfDue(long now, boolean awaitsLockManager) {
        long always = Timing.PING_ALWAYS + 5 * timing.crowdDelay();
        long quiet = always;
        if (localCalls > 0 || watches > 0) {
            quiet = timing.crowdDelay() / 2 + (localCalls > 0 ? pauseWhileReading() : Timing.PING_WHEN_WATCHING);
        }
        if (awaitsLockManager) {
            // A crowd is told of a successor unasked, and its pings would be most of that one's work.
            quiet = Math.min(quiet, pauseWhileWaiting() + 2 * timing.crowdDelay());
        }
        boolean due = now - lastHeard >= quiet || now - lastPinged >= always;
        if (due || (wantsClock && clock.isKnown())) {
            pingNow(now);
        }
    }

    void pingNow(long now) {
        if (!pingUnanswered) {
            wantsClock = false;
            clock.onAsked(now);
            pingUnanswered = true;
            lastPinged = now;
            readingsAskedAt.add(now);
            send(new Request.Ping());
        }
    }

    /** It doubles with each pong, so that clients whose calls wait in a queue do not add to the node's load. */
    private long pauseWhileWaiting() {
        return Math.max(Timing.PING_WHEN_WAITING, Math.min(lastPinged - lastCalled, Timing.PING_WHEN_WATCHING));
    }

    /** It counts from the last frame, but the node has owed nothing before the first of these reads. */
    private long pauseWhileReading() {
        long pause = Math.max(node.link.patience() / 2, Math.min(lastPinged - lastCalled, Timing.PING_WHEN_WATCHING));
        return pause + Math.max(0, readingSince - lastHeard);
    }

    void countLocalCalls(int change) {
        readingSince = localCalls == 0 ? timing.recent() : readingSince;
        localCalls += change;
    }

    /**
     * Says so once for each ping.
     *
     * @param awakeSince this client's own pauses say nothing about the node
     */
    boolean hasBecomeLate(long awakeSince, long now) {
        boolean becomes = !late
                && welcomed
                && pingUnanswered
                && now - Math.max(lastPinged, awakeSince) > node.link.patience() + timing.crowdDelay();
        late |= becomes;
        return becomes;
    }

    /** Whether a ping is overdue, and the node has said nothing since. */
    boolean isLate() {
        return late && pingUnanswered;
    }

    /** Whether the node is stalled, or has been too lately or too often. */
    boolean falters(long now) {
        return late || isOnProbation || node.link.falters(now);
    }

    long lastHeard() {
        return lastHeard;
    }

    boolean pingUnanswered() {
        return pingUnanswered;
    }

    /** How long the node has owed an answer, beyond what its distance and the queue on its link explain. */
    long silence(long now) {
        return pingUnanswered ? lessDistance(now - lastPinged) - queueAllowance() : 0;
    }

    /**
     * A node that answers late is within reach. Detours and new connections would share its link, and their handshakes would keep
     * that full. See journal/bugs/overfull-links-keep-no-lock-manager.md.
     */
    private long queueAllowance() {
        long queued = lessDistance(node.link.delayNanos()) - Timing.SUSPECT;
        return Math.max(0, Math.min(PASSAGES_TO_MEND_A_LOSS * queued, Timing.GIVE_UP));
    }

    /** The largest page of the change log that its distance calls for. Watchers of one size share their reads. */
    int mostPageBytes() {
        long bytes = version < Wire.RELEASE_0_8_VERSION || leastRoundTrip == Timing.NEVER
                ? 0
                : leastRoundTrip / Timing.MS * PAGE_BYTES_PER_MS;
        return Integer.highestOneBit((int) Math.min(bytes, Command.ReadChanges.MOST_CREDIT_BYTES));
    }

    long lessDistance(long roundTrip) {
        return roundTrip - (leastRoundTrip == Timing.NEVER ? 0 : leastRoundTrip);
    }

    /** Whether a new connection would do better. */
    boolean isHopeless(long now) {
        return silence(now)
                >= (!welcomed && link.mayBeQueued()
                        ? Timing.GIVE_UP_HANDSHAKE
                        : Timing.GIVE_UP + 3 * timing.crowdDelay());
    }

    boolean isWell(long now) {
        return founded && !suspect(now);
    }

    boolean suspect(long now) {
        return silence(now) >= Timing.SUSPECT;
    }

    void close() {
        link.close();
    }

    @Override
    public void onReply(Reply reply) {
        lastHeard = timing.recent();
        pingUnanswered = false;
        version = reply instanceof Reply.Welcome welcome ? welcome.version() : version;
        if (reply instanceof Reply.Clock reading) {
            Long askedAt = readingsAskedAt.poll();
            if (askedAt != null) {
                noteRoundTrip(askedAt, timing.now());
            }
            clock.onReading(reading.nodeMicros(), timing.now());
        } else if (reply instanceof Reply.Credit granted) {
            credit = granted.calls();
            listener.onRoom(this);
        } else if (reply instanceof Reply.ClientCount count) {
            clientCount = count.clients();
        } else if (reply instanceof Reply.Unprepared refused) {
            prepared.replaceAll(
                    (statement, program) -> program.preparedId() == refused.id() ? statement.inline() : program);
        } else {
            listener.onReply(this, withWholeSchema(reply));
        }
    }

    /** The hello's includes a handshake, so it is only a first guess. */
    private void noteRoundTrip(long askedAt, long now) {
        long nanos = now - askedAt;
        leastRoundTrip = Math.min(leastRoundTrip, nanos);
        if (late || !node.link.isKnown() || nanos <= node.link.patience()) {
            node.link.onAnswer(askedAt, nanos, now);
        }
        late &= node.link.isInDoubt();
        wantsClock |= late;
    }

    private Reply withWholeSchema(Reply reply) {
        if (reply instanceof Reply.SchemaChanged changed) {
            schema = catalog.share(changed.schema());
        } else if (reply instanceof Reply.SchemaEdited edited) {
            schema = catalog.share(edited.edit().applyTo(schema));
        } else {
            return reply;
        }
        return new Reply.SchemaChanged(schema);
    }

    @Override
    public void onRoom() {
        listener.onRoom(this);
    }

    @Override
    public void onProgress() {
        if (welcomed) {
            lastHeard = timing.now();
            pingUnanswered = false;
        }
    }

    @Override
    public void onClosed(String reason) {
        listener.onBroken(this, reason);
    }
}
