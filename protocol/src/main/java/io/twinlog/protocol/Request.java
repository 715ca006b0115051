package io.twinlog.protocol;

import io.twinlog.protocol.program.Program;
import org.jspecify.annotations.Nullable;

/** What a client sends. A connection is ordered, and repeats and drops nothing until it closes. */
public sealed interface Request {
    /**
     * Opens a connection.
     *
     * @param clusterId the cluster that the client has met before, or zero
     * @param token the client's credential, or empty
     */
    record Hello(int lowestVersion, int highestVersion, long clusterId, String token) implements Request {}

    /**
     * Binds the client's session to this connection and to the current registration, and unbinds it from any other
     * connection. Answered by {@link Reply.Attached} or {@link Reply.Detached}.
     *
     * @param clientId random and not zero, fixed for the life of the client
     * @param attempt grows with each attach of this client, so that a delayed one cannot undo a later one
     */
    record Attach(long clientId, long attempt) implements Request {}

    /** Names a program for the life of this connection. Errors in it are reported when it is run. */
    record Prepare(int id, Program program) implements Request {}

    /**
     * A command. Unless it is {@link Command.Local}, it is ignored on a connection that is not attached, and sequence
     * numbers must rise from one attach to the next: after attaching, a client first sends its unanswered calls again,
     * in order. A retry after a refusal takes a new number.
     *
     * @param sequence from one, never reused by this client
     * @param timeoutMs how long the node may keep it waiting before it is refused
     * @param epoch the epoch that it is meant for, or zero for any
     * @param firstSent null unless it may have reached a lock manager before, or repeats work under which a node was lost
     */
    record Call(
            long sequence,
            int timeoutMs,
            long epoch,
            @Nullable FirstSent firstSent,
            Command command) implements Request {}

    /**
     * What the client knew when it first sent a call, from which a later lock manager tells "no record" from "record
     * dropped".
     *
     * @param session from {@link Reply.Attached}
     * @param diskPosition the latest from {@link Reply.Attached} or {@link Reply.Pong}
     */
    record FirstSent(Version session, long diskPosition) {
        /** In place of a disk position, it says that a node ended or fell silent under a read. */
        public static final long LOST_READ = 0;
    }

    /** The client will never again ask about a sequence number below this one, but for the exceptions. */
    record Confirm(long below, long[] except) implements Request {}

    /** Keeps an attached session alive, and shows whether the node is. */
    record Ping() implements Request {}

    record Unwatch(long sequence) implements Request {}

    /**
     * From version 2. The timeouts of the calls that follow count from this moment of the node's own steady clock, so the
     * time that they spend in sockets and queues counts too.
     *
     * @param nodeMicros no later than what that clock showed when the timeouts were worked out; see {@link Reply.Clock}
     */
    record SentAt(long nodeMicros) implements Request {}

    /**
     * Only nodes send it. A {@link Command.Run} that follows is undone if its results are larger, and gets
     * {@link Reply.Outgrown}. Zero ends that.
     */
    record ResultLimit(int bytes) implements Request {}

    /** From version 2. The client is closing and will never ask about a call again, so its record can go at once. */
    record Goodbye() implements Request {}
}
