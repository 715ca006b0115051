package io.twinlog.protocol;

import java.util.Locale;

/** Why a request failed. The ordinal is part of the wire format: add new codes at the end. */
public enum ErrorCode {
    BAD_REQUEST(400, false),
    NO_SUCH_TABLE(404, false),
    NO_SUCH_COLUMN(400, false),
    NO_SUCH_INDEX(404, false),
    WRONG_TYPE(400, false),
    TOO_LARGE(413, false),
    /** The table or index exists with another definition. */
    ALREADY_DEFINED(409, false),
    /** An {@code expect} did not hold. */
    CONDITION_FAILED(409, false),
    /** An insert found the row there. */
    ROW_EXISTS(409, false),
    UNIQUE_VIOLATION(409, false),
    /** The program ran an abort step. The message is the caller's reason. */
    ABORTED(409, false),
    /** The request named an epoch other than the current one. */
    WRONG_EPOCH(409, false),
    /** The lease has ended, or never was. */
    LEASE_ENDED(404, false),
    INDEX_NOT_READY(503, true),
    /** An interactive transaction lost its locks: to an older transaction, its time limit or a failover. */
    CONFLICT(503, true),
    /** The request's time ran out while it waited for a lock or a disk. */
    TIMED_OUT(503, true),
    OVERLOADED(503, true),
    MEMORY_FULL(503, true),
    /** There is no lock manager, or this node cannot serve the read. The message says why. */
    UNAVAILABLE(503, true),
    ERASED(503, true),
    /** Not 503, since proxies send such a request again by themselves. */
    UNKNOWN_OUTCOME(500, false),
    UNAUTHENTICATED(401, false),
    FORBIDDEN(403, false),
    /** The other side belongs to another cluster, or speaks no protocol version that this side does. */
    INCOMPATIBLE(400, false),
    INTERNAL(500, false);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Whether sending the same request again is safe and may succeed. */
    public boolean retryable() {
        return retryable;
    }

    public Outcome outcome() {
        return switch (this) {
            case ERASED -> Outcome.ERASED;
            case UNKNOWN_OUTCOME -> Outcome.UNKNOWN;
            default -> Outcome.NOT_APPLIED;
        };
    }

    /** The name in JSON: {@code no_such_table}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Failure failure(String message) {
        return new Failure(this, message);
    }
}
