package io.twinlog.registry;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One connection's hold on a client ID, until its release or loss. Safe on any thread.
 *
 * <p>It has one of the registry's calls in flight at a time, so that a release is never overtaken by the write that it is
 * to undo.
 */
public final class Registration {
    private enum State {
        ADMITTING,
        LIVE,
        /** It is over for its user, but a row may still name it. */
        LEAVING,
        GONE
    }

    /** How long a broker that is back has to notice that a connection has closed, before that displaces a later one. */
    private static final long OVERRULE_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Registry registry;
    private final String clientId;
    /** Whether it wanted its ID only if that was free. */
    private final boolean yields;

    // Its claimant, if it has one.
    private final @Nullable String user;
    private final boolean isEntitled;

    private final Listener listener;
    /** The caller's, if putting its rows back needs them. */
    private final byte @Nullable [] kept;

    // Connections sets these before the admission is sent.
    long number;
    int place;

    // Those of its arrival, which are set before anybody can find it.
    long turn;
    long cameAt;

    /** Whether its ID has the {@link Programs#MARK}. It is set before anybody has that ID. */
    boolean isMarked;

    /** The ID that its admission gave it, if it was resumed. */
    @Nullable
    String resumedId;

    /** Set if its rows may have been put back without its listener hearing of it, or if it must be vouched for. */
    private volatile boolean mustWrite;

    // The rest is guarded by this object. Futures and listeners run elsewhere.
    private State state = State.ADMITTING;
    /** Whether a call is in flight or waits its turn. Whoever ends that looks at what is to be done next. */
    private boolean busy = true;

    /** The one in which its rows were last written. */
    private Term term;

    // A version kept whole would be one more object for each connection.
    private long admittedInEpoch;
    private long admittedAtPosition;
    private boolean handedOver;
    /** It is set if the news came before the user had the registration. */
    private @Nullable Loss earlyLoss;
    /** Set if its displacement may leave rows: they were put back since, or the takeover did not clean up. */
    private boolean mayOutliveTakeover;
    /** Set if its takeover of another connection was too large with that one's clean-up. */
    private boolean leavesCleanUp;
    /** Set once a write of its rows has had an unknown outcome, and so may still be on its way to the disk. */
    private boolean inDoubt;

    /** Set once it has waited to displace a connection that found its ID free. */
    private boolean overrules;

    /** Set while its rows cannot be put back for want of room or of a lease. */
    private boolean cannotWrite;
    /** The connection that had its ID at the last audit, if it could not write from then on. */
    private @Nullable String rival;

    private boolean rowsAreGone;
    private @Nullable CompletableFuture<Boolean> gone;

    Registration(
            Registry registry,
            String clientId,
            boolean yields,
            @Nullable Claimant claimant,
            Listener listener,
            byte[] arguments) {
        this.registry = registry;
        this.clientId = clientId;
        this.yields = yields;
        this.user = claimant == null ? null : claimant.user();
        this.isEntitled = claimant != null && claimant.isEntitled();
        this.listener = listener;
        this.kept = registry.keepsArguments ? arguments : null;
        this.term = registry.term();
    }

    public String clientId() {
        return clientId;
    }

    /** An ID that no other connection of this cluster has ever had. */
    public String connection() {
        return registry.connections.idOf(this);
    }

    public synchronized Standing standing() {
        Claimant claimant = user == null ? null : new Claimant(user, isEntitled);
        return new Standing(clientId, connection(), new Version(admittedInEpoch, admittedAtPosition), yields, claimant);
    }

    /** False once it was released, or the registry has heard of its loss. */
    public synchronized boolean isLive() {
        return state == State.LIVE;
    }

    /**
     * Gives the client ID up, unless a later connection has taken it. Call it when the connection has closed. It returns at once,
     * and the registry repeats it until it is done. It may be called again, and after a loss.
     */
    public synchronized void release() {
        if (state == State.LIVE) {
            state = State.LEAVING;
            next();
        }
    }

    /**
     * Completes after a release or a loss: with true when no row names the connection any more, or with false if the registry closed
     * first or your clean-up failed. Leased rows are then left to the end of the broker's lease.
     */
    public synchronized CompletionStage<Boolean> gone() {
        if (state == State.GONE) {
            return CompletableFuture.completedFuture(rowsAreGone);
        } else if (gone == null) {
            gone = registry.threads.newFuture();
        }
        return gone;
    }

    /**
     * Runs an operation if this connection has its client ID, and otherwise fails with {@link
     * TwinlogException.ConditionFailed}. It also fails between a reset, or the expiry of the lease, and {@link
     * Listener#onRestored}.
     */
    public CompletableFuture<Result> runAsync(Operation operation, Arguments arguments) {
        Term during = term();
        return during.db.runAsync(
                operation.program, arguments(during, Value.NULL, Value.NULL).addAll(arguments));
    }

    /** Waits for {@link #runAsync}. */
    public Result run(Operation operation, Arguments arguments) {
        return registry.threads.await(() -> runAsync(operation, arguments));
    }

    synchronized Term term() {
        return term;
    }

    /** The arguments are in the order in which {@link Claim} numbers them. */
    synchronized Arguments arguments(Term during, Value seen, Value beganByOrAdmittedAt) {
        return new Arguments()
                .add(clientId)
                .add(connection())
                .add(during.lease)
                .add(number % Programs.SLOTS + (leavesCleanUp ? Programs.SLOTS : 0))
                .add(seen)
                .add(beganByOrAdmittedAt)
                .add(user == null ? Value.NULL : Value.of(user))
                .add(user == null ? Value.NULL : rank(yields || !isEntitled));
    }

    private Value rank(boolean yielding) {
        return state == State.ADMITTING
                ? Rank.ofAdmission(yielding)
                : Rank.of(new Version(admittedInEpoch, admittedAtPosition), yielding);
    }

    /** From now on a connection that it displaces must clean up after itself. Returns whether that is a change. */
    synchronized boolean leaveCleanUp() {
        boolean isChange = !leavesCleanUp;
        leavesCleanUp = true;
        return isChange;
    }

    synchronized void onAdmitted(Version version) {
        admittedInEpoch = version.epoch();
        admittedAtPosition = version.position();
        state = State.LIVE;
    }

    /** Its row may be gone, or be under the lease of an earlier registry, so it is put back as after a reset. */
    synchronized void onResumed() {
        handedOver = true;
        mustWrite = true;
        mayOutliveTakeover = true;
        if (earlyLoss != null) {
            lose(earlyLoss);
        } else if (registry.restoresFail) {
            registry.tell(listener::onDelayed);
        }
        registry.repairs.add(this);
    }

    /** The user now has the registration, and may hear what has happened since the admission. */
    synchronized void onHandedOver() {
        handedOver = true;
        busy = false;
        if (earlyLoss != null) {
            lose(earlyLoss);
        }
        next();
    }

    synchronized void onNotAdmitted(boolean mayHaveRows) {
        busy = false;
        if (mayHaveRows) {
            inDoubt = true;
            state = State.LEAVING;
            next();
        } else {
            forget(true);
        }
    }

    synchronized void onDisplaced(boolean cleanedUp) {
        mayOutliveTakeover |= !cleanedUp;
        lose(Loss.DISPLACED);
    }

    synchronized void lose(Loss why) {
        if (!handedOver) {
            earlyLoss = earlyLoss == null ? why : earlyLoss;
        } else if (state == State.LIVE) {
            registry.tell(() -> listener.onLost(why));
            if (why == Loss.DISPLACED && !mayOutliveTakeover) {
                forget(true);
            } else {
                release();
            }
        }
    }

    /** Puts its row back, which then says when it was admitted. If it is busy, whoever asked will ask again. */
    synchronized void vouch() {
        mustWrite |= isAtRest();
        recheck();
    }

    /** @param owner the connection that the ID's row names, or null if there is no row */
    synchronized void onAudit(@Nullable String owner) {
        boolean isOwn = connection().equals(owner);
        if (owner != null && owner.equals(rival)) {
            // It can neither ask nor displace the other, and one of them must go.
            lose(Loss.DISPLACED);
        } else if (!isOwn) {
            recheck();
        }
        rival = cannotWrite && !isOwn ? owner : null;
    }

    /** Puts its row back if that is gone, or learns that it has lost its ID. Returns false if it cannot now. */
    synchronized boolean recheck() {
        if (!isAtRest()) {
            return false;
        }
        busy = true;
        registry.repairs.add(this);
        return true;
    }

    synchronized boolean wantsItsRow() {
        return state == State.ADMITTING || state == State.LIVE;
    }

    private boolean isAtRest() {
        return state == State.LIVE && !busy;
    }

    /** Starts what is to be done, unless something is under way. */
    synchronized void next() {
        if (busy) {
            return;
        }
        if (state == State.LEAVING && registry.isClosed()) {
            forget(false);
        } else if (state == State.LEAVING) {
            busy = true;
            sendRelease(false);
        } else if (state == State.LIVE && term != registry.term()) {
            busy = true;
            registry.repairs.add(this);
        }
    }

    /** The registry has closed, and waits for no call. */
    synchronized void abandon(Loss why) {
        lose(why);
        if (state == State.LEAVING) {
            forget(false);
        }
    }

    /** Its turn among the repairs has come. Returns whether it has sent a call, whose end it then reports to them. */
    synchronized boolean repair() {
        if (state == State.LEAVING) {
            sendRelease(true);
        } else if (state == State.LIVE) {
            sendRestore();
        }
        return state != State.GONE;
    }

    private void sendRelease(boolean isRepair) {
        new Release(registry, clientId, connection(), end -> {
                    boolean again = end == Release.End.AGAIN;
                    if (!again) {
                        forget(end == Release.End.CLEAN);
                    }
                    if (isRepair) {
                        endRepair(again);
                    } else if (again) {
                        registry.repairs.add(this);
                    }
                })
                .start(inDoubt);
    }

    private void sendRestore() {
        mayOutliveTakeover = true;
        Term during = registry.term();
        Value position = Value.of(admittedInEpoch == during.lease.epoch() ? admittedAtPosition : 0);
        Arguments arguments = arguments(during, position, rank(yields));
        Programs.Restoration restoration = restorationIn(during);
        during.db.run(restoration.program, kept == null ? arguments : arguments.addEncoded(kept), (result, error) -> {
            noteWritable(error);
            if (error != null && Trouble.isAbort(error, Programs.YIELDS)) {
                overruleLater();
                endRepair(false);
                return;
            }
            boolean again = result != null ? restoration.asked(result) : error != null && mayYetRestore(error);
            mustWrite = again && (mustWrite || error instanceof TwinlogException.UnknownOutcome);
            registry.restoresFail = again && error != null;
            if (!again) {
                onRestoreSettled(during, result != null && restoration.wrote(result), error);
            } else if (error != null && resumedId != null) {
                registry.tell(listener::onDelayed);
            }
            endRepair(again);
        });
    }

    private Programs.Restoration restorationIn(Term during) {
        if (overrules) {
            return registry.programs.overrule;
        }
        // Writing every row again after missed notices could make the watch miss more, and so on for ever.
        boolean checkOnly = !mustWrite && during.lease.id().equals(term.lease.id());
        return checkOnly ? registry.programs.recheck : registry.programs.restore;
    }

    /** The later connection may be this one's device, which has given it up. */
    private synchronized void overruleLater() {
        overrules = true;
        registry.threads.after(OVERRULE_PAUSE_NANOS, () -> registry.tell(this::overruleIfOpen));
    }

    private void overruleIfOpen() {
        var unused = CompletableFuture.completedFuture(listener)
                .thenCompose(Listener::isStillOpen)
                .whenComplete((isOpen, error) -> {
                    if (error != null || !isOpen) {
                        lose(Loss.DISPLACED);
                    }
                    registry.repairs.add(this);
                });
    }

    private synchronized void noteWritable(@Nullable TwinlogException error) {
        cannotWrite = error != null && (error.code() == ErrorCode.MEMORY_FULL || Trouble.endsTerm(error));
        rival = cannotWrite ? rival : null;
    }

    private synchronized boolean mayYetRestore(TwinlogException error) {
        inDoubt |= error instanceof TwinlogException.UnknownOutcome;
        return registry.outlasts(error) || (error.code() == ErrorCode.TOO_LARGE && leaveCleanUp());
    }

    private void endRepair(boolean again) {
        if (again) {
            registry.repairs.onFailed(this);
        } else {
            registry.repairs.onSettled();
        }
    }

    private synchronized void onRestoreSettled(Term during, boolean written, @Nullable TwinlogException error) {
        if (error == null) {
            term = during;
            if (state == State.LIVE && written) {
                registry.tell(listener::onRestored);
            }
        } else if (Trouble.isAbort(error, Programs.TAKEN)) {
            lose(Loss.DISPLACED);
        } else {
            lose(Registry.lossBy(error));
        }
        overrules = false;
        busy = false;
        next();
    }

    private synchronized void forget(boolean noRowIsLeft) {
        state = State.GONE;
        rowsAreGone = noRowIsLeft;
        registry.connections.remove(this);
        CompletableFuture<Boolean> waiting = gone;
        if (waiting != null) {
            // An old object keeps what it refers to alive through young collections, even once it is garbage itself.
            gone = null;
            registry.threads.execute(() -> waiting.complete(noRowIsLeft));
        }
    }

    @Override
    public String toString() {
        return "Registration[" + clientId + ", " + connection() + "]";
    }
}
