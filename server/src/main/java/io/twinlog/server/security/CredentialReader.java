package io.twinlog.server.security;

import io.twinlog.cluster.Seat;
import io.twinlog.node.HolderRecord;
import io.twinlog.node.Node;
import io.twinlog.node.sessions.LocalCaller;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Clock;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.MemoryState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the table of credentials from the node's own copy, as a client inside the process. It lives on a worker's thread. A node that
 * cannot read them goes on with those that it has, unless it knows that they have changed or has long been out of touch. One that has been away may
 * learn of a change long after it was made, together with newer rows, and so gives that change no time at all.
 */
public final class CredentialReader {
    /** How often to call {@link #refresh}, and so about how soon a change takes effect. */
    public static final int REFRESH_MILLIS = 250;

    /** A change may stay unread for this long, since a busy disk must not cost every client its connection. */
    public static final int GRACE_MILLIS = 3_000;

    /** No node calls a token unknown that was committed this long ago. */
    public static final int SPREAD_MILLIS = 3 * REFRESH_MILLIS;

    /** A node that has been out of touch for this long takes only root. It cannot tell a revocation from an outage. */
    public static final Duration LONGEST_OUT_OF_TOUCH = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(CredentialReader.class);
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final int MOST_WITHHELD = 256;
    private static final int MOST_TRACKED = 32_768;
    private static final String NO_SEAT = "this node has no seat in the cluster";
    private static final String OUT_OF_TOUCH = "this node has been out of touch for " + LONGEST_OUT_OF_TOUCH.toMinutes()
            + " minutes, so it takes only the root token until it is back";
    private static final String UNRECORDED =
            "the lock manager has yet to record on disk that this node holds the credentials";

    /** A longer gap between two refreshes means that the process was paused. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * REFRESH_MILLIS);

    /** For this long after a node is back, what it applies may be old. */
    private static final long RETURN_NANOS = TimeUnit.MILLISECONDS.toNanos(GRACE_MILLIS);

    /**
     * How the node stands at one moment.
     *
     * @param change see {@link CredentialChanges#latest}
     * @param lateChanges how many changes it has learned of late
     * @param mayHold see {@link HolderRecord#keep}
     * @param provedAt it has applied all that was acknowledged by then
     * @param tracking stays the same while a slow seat withholds each credential that changes. Otherwise it is empty
     */
    private record Standing(
            Version applied,
            Object change,
            long lateChanges,
            boolean follows,
            boolean removed,
            boolean mayHold,
            long provedAt,
            List<Object> tracking) {
        /** Whether every credential that has changed since then has been withheld. */
        boolean hasTrackedSince(Standing earlier) {
            return !tracking.isEmpty() && tracking.equals(earlier.tracking);
        }
    }

    private final Node running;
    private final Clock clock;
    private final Worker worker;
    private final Credentials credentials;
    private final boolean isReplica;
    private final long startedAt;
    private CredentialRows found;
    private @Nullable LocalCaller node;
    private long sequence;
    private int refreshesWaited;
    private boolean reading;
    private Standing standing =
            new Standing(new Version(0, 0), new Object(), 0, false, false, false, Long.MIN_VALUE, List.of());
    private Standing beingRead = standing;
    private Standing lastRead = standing;
    private @Nullable Object changeRead;
    private int unreadMillis;
    /** How long the present read has taken, with all its pages. */
    private int readMillis;

    private volatile boolean isSlow;
    private volatile Version safeThrough = new Version(0, 0);

    /** The credentials that are in effect include all that were acknowledged by then. */
    private volatile long completeAt = Long.MIN_VALUE;

    // Only the loop writes these.
    private long provedAt = Long.MIN_VALUE;
    private long refreshedAt;
    private long awayAt;
    private long lateChanges;
    private boolean joining = true;
    private boolean mayHold;
    private boolean leaving;
    private @Nullable Object slowSpell;

    public CredentialReader(Node running, Clock clock, Credentials credentials, boolean isReplica) {
        this.running = running;
        this.clock = clock;
        startedAt = refreshedAt = awayAt = clock.nowNanos();
        this.worker = running.workers().getFirst();
        this.credentials = credentials;
        this.isReplica = isReplica;
        found = new CredentialRows(credentials::shared);
        credentials.refuseForGoodOnlyIf(
                () -> clock.nowNanos() < completeAt + TimeUnit.MILLISECONDS.toNanos(SPREAD_MILLIS));
        running.engine().memory().credentialChanges().listen(this::onChange);
        running.engine()
                .memory()
                .credentialChanges()
                .listenForRows(this::onRows, isReplica ? this::barUntilRead : () -> {});
    }

    /** Returns true once this node takes no token of that credential as it was before the version. Any thread may call it. */
    public boolean obey(String name, Version change) {
        return safeThrough.compareTo(change) >= 0 || credentials.withhold(Set.of(name), change, MOST_WITHHELD);
    }

    private synchronized void onChange() {
        long now = clock.nowNanos();
        if (now - refreshedAt > PAUSE_NANOS || now - awayAt < RETURN_NANOS) {
            barUntilRead();
        }
    }

    /** No command tells a replica of a change, and it cannot know how late its feed is. A slow seat cannot read a change in time. */
    private void onRows(List<byte[]> keys, Version change) {
        if (!isReplica && slowSpell == null) {
            return;
        }
        Set<String> names = new HashSet<>();
        for (byte[] key : keys) {
            if (Keys.decode(key).getFirst() instanceof Value.Text(String row)) {
                int mark = row.indexOf(CredentialRows.OLD_TOKEN_MARK);
                names.add(mark < 0 ? row : row.substring(0, mark));
            }
        }
        if (!credentials.withhold(names, change, MOST_TRACKED)) {
            barUntilRead();
        }
    }

    private synchronized void barUntilRead() {
        lateChanges++;
        credentials.bar(Credentials.UNREAD);
    }

    /**
     * Why a node that has caught up must not yet be called ready, or empty. A later change is no reason, or each could make
     * every node unready at once. Runs on the loop.
     */
    public String obstacleToReadiness() {
        noteWhetherJoining();
        if (!joining) {
            return "";
        }
        return mayHold ? Credentials.UNREAD : UNRECORDED;
    }

    public boolean awaitConfirmation() {
        return credentials.areBarredFor(CredentialRows.AWAITING_CONFIRMATION);
    }

    /** What the operator must do before a ready node takes tokens, or empty. */
    public String notice() {
        return awaitConfirmation() ? "only the root token works, because " + CredentialRows.AWAITING_CONFIRMATION : "";
    }

    private void noteWhetherJoining() {
        joining = !running.ready() || (joining && credentials.areBarredFor(Credentials.UNREAD, NO_SEAT, OUT_OF_TOUCH));
    }

    /** Runs on the loop. */
    public void refresh() {
        noteWhetherJoining();
        long time = clock.nowNanos();
        if (time - refreshedAt > PAUSE_NANOS || !running.cluster().ready()) {
            awayAt = time;
        }
        refreshedAt = time;
        MemoryState memory = running.engine().memory();
        boolean removed = isRemoved();
        if (removed || leaving) {
            var _ = stopHolding();
        } else {
            mayHold = running.holderRecord().keep();
        }
        slowSpell = isSlow ? Objects.requireNonNullElseGet(slowSpell, Object::new) : null;
        Standing now = new Standing(
                new Version(memory.epoch(), memory.committed().position()),
                memory.credentialChanges().latest(),
                lateChanges,
                running.engine().isWhole(),
                removed,
                mayHold,
                provedAt,
                slowSpell == null
                        ? List.of()
                        : List.of(slowSpell, memory.credentialChanges().latestOfAllRows()));
        worker.execute(() -> refresh(now));
        if (now.follows) {
            running.engine().whenCurrent(memory, () -> onProved(time));
        }
    }

    /** Runs on the loop. */
    private void onProved(long time) {
        provedAt = Math.max(provedAt, time);
        Object change = running.engine().memory().credentialChanges().latest();
        worker.execute(() -> completeAt = change.equals(changeRead) ? Math.max(completeAt, time) : completeAt);
    }

    private boolean isRemoved() {
        List<String> seats = Seat.names(running.cluster().seats());
        return !isReplica
                && !seats.isEmpty()
                && !seats.contains(running.cluster().name());
    }

    /** Before a planned stop, on the loop. Returns true once no revocation will wait for this node, unless it has a seat. */
    public boolean leave() {
        leaving |= isReplica || isRemoved();
        return !leaving || stopHolding();
    }

    private boolean stopHolding() {
        if (mayHold) {
            mayHold = false;
            barUntilRead();
        }
        return running.holderRecord().giveUp();
    }

    private void refresh(Standing now) {
        standing = now;
        readMillis = reading ? Math.min(readMillis, GRACE_MILLIS) + REFRESH_MILLIS : 0;
        if (now.change.equals(changeRead)) {
            safeThrough = now.applied;
            credentials.onReadThrough(now.applied);
        } else if ((now.follows || unreadMillis > 0) && !now.hasTrackedSince(lastRead)) {
            unreadMillis = Math.min(unreadMillis, GRACE_MILLIS) + REFRESH_MILLIS;
        }
        if (isBarred()) {
            credentials.bar(now.removed ? NO_SEAT : isOutOfTouch() ? OUT_OF_TOUCH : Credentials.UNREAD);
            // A read that is in time ends the bar, and may lack a change that came after it began.
            if (!reading || isReadLate()) {
                safeThrough = now.applied;
            }
            // They must be read again even if nothing changes, for the case that the node gets a seat.
            changeRead = null;
        }
        if (reading ? ++refreshesWaited * REFRESH_MILLIS > TIMEOUT_MILLIS : !now.change.equals(changeRead)) {
            found = new CredentialRows(credentials::shared);
            beingRead = now;
            readMillis = 0;
            readPage(Map.of());
        }
    }

    private boolean isBarred() {
        return !standing.mayHold || unreadMillis > GRACE_MILLIS || isOutOfTouch();
    }

    private boolean isOutOfTouch() {
        return clock.nowNanos() - Math.max(startedAt, standing.provedAt) > LONGEST_OUT_OF_TOUCH.toNanos();
    }

    private boolean isReadLate() {
        return readMillis > GRACE_MILLIS;
    }

    private void onRead(CredentialRows rows) {
        // Each change has the whole grace, or a stream of them would bar a node that keeps up.
        if (unreadMillis <= GRACE_MILLIS
                || !isReadLate()
                || standing.change.equals(beingRead.change)
                || standing.hasTrackedSince(beingRead)) {
            unreadMillis = 0;
        }
        isSlow = isReadLate();
        lastRead = beingRead;
        // What a barred node reads takes no effect, so it must be read again.
        boolean takesEffect = beingRead.mayHold && !isBarred();
        changeRead = takesEffect ? beingRead.change : null;
        if (rows.isOverfull()) {
            LOG.error("Some tokens are refused: {}", rows.whySomeAreLeftOut());
        }
        if (rows.awaitConfirmation()) {
            if (!awaitConfirmation()) {
                LOG.warn("This node takes only the root token, because {}", CredentialRows.AWAITING_CONFIRMATION);
            }
            credentials.bar(CredentialRows.AWAITING_CONFIRMATION);
        } else if (takesEffect) {
            replaceUnlessOvertaken(rows);
        }
        credentials.onReadThrough(beingRead.applied);
    }

    private synchronized void replaceUnlessOvertaken(CredentialRows rows) {
        if (beingRead.lateChanges == lateChanges) {
            credentials.replace(rows.accepted(), rows.whySomeAreLeftOut());
            completeAt = Math.max(completeAt, beingRead.provedAt);
            safeThrough = beingRead.applied;
        }
    }

    private void readPage(Map<String, Expression> after) {
        reading = true;
        refreshesWaited = 0;
        Map<String, Expression> none = Map.of();
        Step scan = new Step.Scan(Credential.TABLE.name(), null, none, none, none, after, Limits.SCAN_ROWS, false);
        Command read = new Command.Read(new Command.ProgramRef(0, new Program(List.of(scan))), new byte[0], true);
        node = node != null ? node : new LocalCaller(worker, this::receive);
        node.send(new Request.Call(++sequence, TIMEOUT_MILLIS, 0, null, read));
    }

    private void receive(Reply reply) {

        if (reply instanceof Reply.Failed failed && failed.sequence() == sequence) {
            reading = false;
            if (failed.code() == ErrorCode.NO_SUCH_TABLE) {
                onRead(new CredentialRows(credentials::shared));
            }
        } else if (reply instanceof Reply.Done done
                && done.sequence() == sequence
                && Results.read(done.result()).getFirst() instanceof StepResult.Rows page) {
            page.rows().forEach(found::add);
            if (page.more() && !found.isOverfull()) {
                readPage(Map.of(
                        "name",
                        new Expression.Literal(page.rows().getLast().columns().getFirst())));
            } else {
                reading = false;
                onRead(found);
            }
        }
    }
}
