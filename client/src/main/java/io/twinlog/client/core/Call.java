package io.twinlog.client.core;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Footprint;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One command, from its submission to its one answer, through any number of sends. */
public final class Call {
    private static final long LONGEST_MARGIN = 100 * Timing.MS;

    /** Gets exactly one of the two, on the event thread, and must not throw. */
    public interface Answer {
        void done(Reply.Done done);

        void failed(Reply.Failed failed);
    }

    /**
     * What a caller may choose for each call.
     *
     * @param deadline on the clock of {@link Timing}
     * @param epoch zero for any
     * @param node the one node that may answer a local command, or null
     * @param wanted asked before each send to a lock manager
     */
    public record Terms(long deadline, long epoch, @Nullable String node, BooleanSupplier wanted) {
        public static final BooleanSupplier ALWAYS = () -> true;
    }

    final Terms terms;
    final Answer answer;
    final int bytes;
    /** False if running it twice, or not knowing whether it ran, does no harm. */
    final boolean hasEffect;

    private final @Nullable Statement statement;
    Command command;
    /** Set while a lock manager may have it. */
    Request.@Nullable FirstSent firstSent;

    /** The schema that the client knew when it sent the call. */
    Schema sentUnder = Schema.EMPTY;

    Reply.@Nullable Failed lastRefusal;
    /** In the queue for the lock manager, lowest first. Zero until it has joined. */
    long place;

    int retries;
    long retryAt;

    /** The statement is that of the command's program, if it has one. */
    public Call(Command command, @Nullable Statement statement, boolean hasEffect, Terms terms, Answer answer) {
        this.command = command;
        this.statement = statement;
        this.hasEffect = hasEffect;
        this.terms = terms;
        this.answer = answer;
        this.bytes = (statement == null ? 0 : statement.bytes()) + argumentBytes(command);
    }

    public int bytes() {
        return bytes;
    }

    private static int argumentBytes(Command command) {
        if (command instanceof Command.Run run) {
            return run.arguments().length;
        } else if (command instanceof Command.Part part) {
            return part.arguments().length;
        }
        return command instanceof Command.Read read ? read.arguments().length : 0;
    }

    /** The node's timeout is a little short, so that its clean refusal arrives before the client gives up. */
    void sendOn(Connection connection, long sequence, long now, long patience) {
        long left = terms.deadline() - now;
        long allowed = Math.min(patience, left - Math.min(left / 10, LONGEST_MARGIN));
        int timeoutMs = (int) Math.max(1, Math.min(allowed / Timing.MS, Limits.CALL_TIMEOUT_MS));
        connection.send(new Request.Call(sequence, timeoutMs, terms.epoch(), firstSent, commandFor(connection)));
    }

    private Command commandFor(Connection connection) {
        if (statement == null || !statement.reused()) {
            return command;
        }
        Command.ProgramRef program = connection.prepare(statement);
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

    void fail(ErrorCode code, String message) {
        answer.failed(new Reply.Failed(0, 0, code, message));
    }

    /** Ends a call that no node has answered, saying no more of its outcome than is known. */
    void abandon(boolean sent, String why) {
        if (sent && hasEffect) {
            fail(ErrorCode.UNKNOWN_OUTCOME, "it was sent and may have taken effect, but " + why);
        } else if (lastRefusal != null) {
            answer.failed(lastRefusal);
        } else {
            fail(ErrorCode.UNAVAILABLE, why);
        }
    }
}
