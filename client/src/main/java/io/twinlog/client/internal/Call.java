package io.twinlog.client.internal;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Footprint;
import io.twinlog.protocol.wire.Wire;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One command, from its submission to its one answer, through any number of sends. */
public abstract class Call extends Flight {
    private static final long LONGEST_MARGIN = 100 * Timing.MS;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int WARMED_BYTES = 512;
    private static final byte[] NO_ARGUMENTS = {};

    /**
     * What a caller may choose for each call.
     *
     * @param deadline on the clock of {@link Timing}
     * @param timeout how long before the deadline the caller began
     * @param epoch zero for any
     * @param node the one node that may answer a local command, or null
     * @param wanted asked before each send to a lock manager
     * @param suspicion that of the call's transaction, if it has one
     */
    public record Terms(
            long deadline,
            long timeout,
            long epoch,
            @Nullable String node,
            BooleanSupplier wanted,
            @Nullable Suspicion suspicion) {
        public static final BooleanSupplier ALWAYS = () -> true;

        public Terms(long deadline, long timeout, long epoch, @Nullable String node, BooleanSupplier wanted) {
            this(deadline, timeout, epoch, node, wanted, null);
        }

        public Terms ofTransaction() {
            return new Terms(deadline, timeout, epoch, node, wanted, new Suspicion());
        }
    }

    final long epoch;
    final @Nullable String node;
    final BooleanSupplier wanted;
    final int bytes;
    /** False if running it twice, or not knowing whether it ran, does no harm. */
    final boolean hasEffect;

    private final @Nullable Statement statement;
    Command command;
    /** It is set while a lock manager may have the call. */
    Request.@Nullable FirstSent firstSent;

    /** The schema that the client knew when it sent the call. */
    Schema sentUnder = Schema.EMPTY;

    /** Whether it has been sent again, so that its answer may be that of an earlier lock manager. */
    boolean resent;

    /** Whether a lock manager has said that it has committed on disk. */
    boolean isOnDisk;

    /** Whether it was last sent only to learn its outcome, since its caller no longer wants it to run. */
    boolean isOnlyAskedAbout;

    /** Whether it was last sent with the id of a prepared program. */
    private boolean sentPrepared;

    private @Nullable Suspicion suspicion;

    Reply.@Nullable Failed lastRefusal;

    /** Null if its caller takes results of any size. */
    protected @Nullable ResultRoom room;

    /** The size of the results that last outgrew that room. */
    int outgrownBytes;
    /**
     * Its place in the queue for the lock manager, where the lowest goes first. It is zero until the call has joined.
     */
    long place;

    boolean prefersFollower;

    int retries;
    long retryAt;

    long sequence;
    /** Where a local command was last sent. */
    @Nullable
    Connection connection;

    /** The one that it last counted in, if it is a read that waits for room. */
    ReadQueue.@Nullable Window window;

    Tried tried = Tried.NONE;

    /** When a lock manager first said that it does not know the former names which this call asks for. */
    long namesForgottenAt = Timing.NEVER;

    // For DroppedAnswers.
    @Nullable
    Reply droppedAnswer;

    Schema droppedUnder = Schema.EMPTY;

    @Nullable
    Call nextDropped;

    /** The statement is that of the command's program, if it has one. */
    protected Call(Command command, @Nullable Statement statement, boolean hasEffect, Terms terms) {
        super(terms);
        this.command = command;
        this.statement = statement;
        this.hasEffect = hasEffect;
        this.epoch = terms.epoch();
        this.node = terms.node();
        this.wanted = terms.wanted();
        this.suspicion = terms.suspicion();
        this.bytes = (statement == null ? 0 : statement.bytes()) + argumentsOf(command).length;
    }

    /** This or {@link #failed} is called once, on the event thread. After a full heap, one may be called again. */
    protected abstract void done(Reply.Done done, ColumnNames names);

    protected abstract void failed(Reply.Failed failed);

    /** The lock manager holds each answer for a round of the log, which adds up over several reads in a row. */
    public final void preferFollower() {
        prefersFollower = true;
    }

    /** Loads what its answer will need. See {@link io.twinlog.client.port.Warmable}. */
    protected int warmForAnswer() {
        return bytes
                + (int) (deadline + sentAt)
                + (firstSent == null ? 0 : 1)
                + (command instanceof Command.Run ? 1 : 0);
    }

    protected final int warmForSending() {
        int sum = bytes + (int) (deadline + sequence) + (firstSent == null ? 0 : 1);
        byte[] arguments = argumentsOf(command);
        for (int at = 0; at < Math.min(arguments.length, WARMED_BYTES); at += CACHE_LINE_BYTES) {
            sum += arguments[at];
        }
        return sum;
    }

    protected final boolean isRenewal() {
        return command instanceof Command.RenewLease;
    }

    /** Whether it is a later part of an interactive transaction, which other calls may be waiting for. */
    final boolean holdsLocks() {
        return command instanceof Command.Part part && !part.first();
    }

    /** Whether it asks for a row that its client's transactions take turns at. */
    final boolean holdsATurn() {
        return command instanceof Command.Part part && part.ending() == Command.Ending.CONTINUE_WITH_ONE_STEP_LOCKED;
    }

    /** Whether it asks how the tables of a lost answer were. */
    final boolean asksLateNames() {
        return command instanceof Command.ReadPastTables read
                && !read.tableIds().isEmpty();
    }

    final String kind() {
        return statement == null ? "" : statement.kind();
    }

    protected final @Nullable Statement statement() {
        return statement;
    }

    protected final long deadline() {
        return deadline;
    }

    protected final int bytes() {
        return bytes;
    }

    private static byte[] argumentsOf(Command command) {
        if (command instanceof Command.Run run) {
            return run.arguments();
        } else if (command instanceof Command.Part part) {
            return part.arguments();
        }
        return command instanceof Command.Read read ? read.arguments() : NO_ARGUMENTS;
    }

    /** The end of its time is kept for the answer, or for the node's clean refusal, to arrive. */
    final long margin() {
        return Math.min(timeout / 10, LONGEST_MARGIN);
    }

    /** The call must not begin to run from this moment on. */
    final long runBy() {
        return deadline - margin();
    }

    /** @param session the present one, or zero for a local command */
    final void sendOn(Connection to, Version session, long runBy) {
        Request.FirstSent mark =
                suspicion != null && (firstSent == null || firstSent.session().equals(session))
                        ? suspicion.markIn(session)
                        : null;
        if (command instanceof Command.Run) {
            to.limitResults(room == null ? 0 : room.bytes());
        }
        to.call(sequence, runBy, epoch, mark != null ? mark : firstSent, commandFor(to));
    }

    final boolean hasRoomForResults() {
        return room == null || room.widenTo(outgrownBytes);
    }

    /** Its node may have ended under it. A write by itself is sent again as it was, and so needs no note. */
    final void onLost(long sentAtDiskPosition) {
        suspicion = suspicion == null && !hasEffect && statement != null ? new Suspicion() : suspicion;
        if (suspicion != null) {
            suspicion.onLost(sentAtDiskPosition);
        }
    }

    /** Whether the node has since said that it had no room for the program that this call named. */
    final boolean lackedItsProgramOn(Connection to) {
        return sentPrepared && statement != null && to.prepare(statement).inline() != null;
    }

    private Command commandFor(Connection to) {
        if (command instanceof Command.ReadChanges read) {
            return read.withCredit(Math.min(read.creditBytes(), to.mostPageBytes()))
                    .asReplay(read.isReplay() && to.version >= Wire.RELEASE_0_9_VERSION);
        } else if (statement == null || !statement.reused()) {
            return command;
        }
        Command.ProgramRef program = to.prepare(statement);
        sentPrepared = program.inline() == null;
        if (command instanceof Command.Run run) {
            return new Command.Run(program, run.arguments());
        } else if (command instanceof Command.Read read) {
            return new Command.Read(program, read.arguments(), read.stale());
        }
        Command.Part part = (Command.Part) command;
        return new Command.Part(
                part.transactionId(), part.age(), part.first(), part.ending(), program, part.arguments());
    }

    /**
     * Whether a one-shot call that left no record on disk cannot have committed at all. After any memory table is dropped a
     * node no longer knows which tables were on disk when the call ran, but a table that has kept its id has kept its kind.
     */
    boolean commitsOnlyOnDisk(Schema now) {
        return command instanceof Command.Run
                && statement != null
                && !new Footprint().add(statement.program()).mayCommitInMemory(name -> isOnDiskThroughout(name, now));
    }

    private boolean isOnDiskThroughout(String name, Schema now) {
        Optional<Integer> idThen = sentUnder.find(name).map(Table::id);
        return now.find(name)
                .filter(table -> table.definition().storage() == Storage.DISK && idThen.equals(Optional.of(table.id())))
                .isPresent();
    }

    /** @param served the schema that came before the answer */
    final ColumnNames namesOf(Reply.Done done, Schema served, Catalog catalog) {
        if (command instanceof Command.Local && !(command instanceof Command.Read read && !read.stale())) {
            return catalog.namesOf(takesLaterNames(served) ? sentUnder : served, served);
        }
        catalog.confirm(served, sentUnder.history());
        Version version = new Version(done.epoch(), done.position());
        boolean isLate = served.identities().hasRevisions()
                ? served.identities().lastChange().compareTo(version) > 0
                : resent && served.revision() > sentUnder.revision();
        ColumnNames names = catalog.namesOf(served);
        return isLate ? names.ofLateAnswer(version) : names;
    }

    /**
     * A node that is behind the schema which the caller knew gives old values, but under the names that the caller means, if it
     * has not taken one of the program's for another column's.
     */
    private boolean takesLaterNames(Schema served) {
        return served.revision() < sentUnder.revision()
                && !served.history().differsFrom(sentUnder.history())
                && statement != null
                && !MovedNames.areUsedBy(statement.program(), served, sentUnder);
    }

    void fail(ErrorCode code, String message) {
        failed(new Reply.Failed(0, 0, code, message));
    }

    /** A repeat that began late and ran out of time must not hide why the call had to wait. */
    Reply.Failed causeOf(Reply.Failed failed) {
        boolean beganLate = retries > 0 && deadline - retryAt < timeout / 2;
        return failed.code() == ErrorCode.TIMED_OUT && beganLate && lastRefusal != null ? lastRefusal : failed;
    }

    /** Ends a call that no node has, and that it is too late to send. */
    void drop() {
        failed(lastRefusal != null ? lastRefusal : tooLate(0));
    }

    public static Reply.Failed tooLate(long sequence) {
        return new Reply.Failed(
                sequence, 0, ErrorCode.TIMED_OUT, "it was not sent, since it could not have been answered in time");
    }

    /** Ends a call that no node has answered, saying no more of its outcome than is known. */
    void abandon(boolean sent, String why) {
        if (sent && isOnDisk) {
            fail(ErrorCode.UNKNOWN_OUTCOME, "it has committed, but " + why);
        } else if (sent && hasEffect) {
            fail(ErrorCode.UNKNOWN_OUTCOME, "it was sent and may have taken effect, but " + why);
        } else if (lastRefusal != null) {
            failed(lastRefusal);
        } else {
            fail(ErrorCode.UNAVAILABLE, why);
        }
    }
}
