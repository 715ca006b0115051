package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Reply;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** A call that did not succeed. The subclasses are the cases that callers usually handle on their own. */
public class TwinlogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final long epoch;
    private final String detail;

    private TwinlogException(Reply.Failed failed) {
        this.code = failed.code();
        this.epoch = failed.epoch();
        this.detail = failed.message();
    }

    static TwinlogException of(Reply.Failed failed) {
        return switch (failed.code()) {
            case CONDITION_FAILED, ROW_EXISTS, UNIQUE_VIOLATION, ABORTED -> new ConditionFailed(failed);
            case WRONG_EPOCH -> new WrongEpoch(failed);
            case LEASE_ENDED -> new LeaseEnded(failed);
            case ERASED -> new Erased(failed);
            case UNKNOWN_OUTCOME -> new UnknownOutcome(failed);
            case UNAVAILABLE -> failed.equals(ClientCore.CLOSURE) ? new Closed(failed) : new Refused(failed);
            default -> failed.code().retryable() ? new Refused(failed) : new TwinlogException(failed);
        };
    }

    /** An error that the client, or a library on top of it, has found by itself. */
    public static TwinlogException of(ErrorCode code, String message) {
        TwinlogException error = of(new Reply.Failed(0, 0, code, message));
        error.fillInStackTrace();
        return error;
    }

    /** The error of a call on a client, or on something that belongs to one, after it was closed. */
    public static TwinlogException closed() {
        return of(ClientCore.CLOSURE.code(), ClientCore.CLOSURE.message());
    }

    /**
     * Does nothing while the exception is being made. A node's answer becomes one on the event thread, whose trace tells
     * the caller nothing, and under overload taking it cost more than the rest of the call.
     */
    @Override
    public final synchronized Throwable fillInStackTrace() {
        return code == null ? this : super.fillInStackTrace();
    }

    /** Runs a check from the protocol, so that callers see one kind of exception wherever a request is refused. */
    static <T> T translating(Supplier<T> check) {
        try {
            return check.get();
        } catch (Failure failure) {
            throw of(failure.code(), failure.getMessage());
        }
    }

    /** The error without the wrapper that a dependent {@link java.util.concurrent.CompletableFuture} puts on it. */
    public static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    @Override
    public final String getMessage() {
        return code.label() + ": " + detail;
    }

    public ErrorCode code() {
        return code;
    }

    /** Whether the same call may safely be made again, and might then succeed. */
    public boolean retryable() {
        return code.retryable();
    }

    public Outcome outcome() {
        return code.outcome();
    }

    /** The epoch of the node that answered, or zero if the call was refused before it got that far. */
    public long epoch() {
        return epoch;
    }

    /** The message without the code. For an abort step, this is the program's reason. */
    public String detail() {
        return detail;
    }

    /** An expect, an insert, a unique index or an abort step stopped the transaction. Nothing was applied. */
    public static final class ConditionFailed extends TwinlogException {
        private static final long serialVersionUID = 1;

        private ConditionFailed(Reply.Failed failed) {
            super(failed);
        }
    }

    /** The call was tied to an epoch that is not the current one. Nothing was applied. */
    public static final class WrongEpoch extends TwinlogException {
        private static final long serialVersionUID = 1;

        private WrongEpoch(Reply.Failed failed) {
            super(failed);
        }
    }

    /** The call named a lease that has ended. Nothing was applied. */
    public static final class LeaseEnded extends TwinlogException {
        private static final long serialVersionUID = 1;

        private LeaseEnded(Reply.Failed failed) {
            super(failed);
        }
    }

    /** The cluster could not take the call in time. Nothing was applied, and it may be made again. */
    public static final class Refused extends TwinlogException {
        private static final long serialVersionUID = 1;

        private Refused(Reply.Failed failed) {
            super(failed);
        }
    }

    /** The client was closed, or the embedded node that it belongs to has ended. Nothing was applied. */
    public static final class Closed extends TwinlogException {
        private static final long serialVersionUID = 1;

        private Closed(Reply.Failed failed) {
            super(failed);
        }

        /** No call on this client will ever succeed again. */
        @Override
        public boolean retryable() {
            return false;
        }
    }

    /** The call wrote only memory tables, which were then reset. Whether or not it committed, nothing of it is left. */
    public static final class Erased extends TwinlogException {
        private static final long serialVersionUID = 1;

        private Erased(Reply.Failed failed) {
            super(failed);
        }
    }

    /** The call may or may not have committed. Making it again could apply it twice. */
    public static final class UnknownOutcome extends TwinlogException {
        private static final long serialVersionUID = 1;

        private UnknownOutcome(Reply.Failed failed) {
            super(failed);
        }
    }
}
