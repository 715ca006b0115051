package io.twinlog.protocol;

/** Ends the work on one request with an error for its caller. It is an answer, not a bug, so it has no stack trace. */
public final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int QUOTED_LENGTH = 160;

    private final ErrorCode code;
    private final String message;

    public Failure(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
        this.message = message;
    }

    public ErrorCode code() {
        return code;
    }

    @Override
    public String getMessage() {
        return message;
    }

    /** Fails with {@link ErrorCode#TOO_LARGE} if the amount is past the limit. */
    public static void checkLimit(long amount, long limit, String what) {
        if (amount > limit) {
            throw pastLimit(amount, limit, what);
        }
    }

    private static Failure pastLimit(long amount, long limit, String what) {
        return ErrorCode.TOO_LARGE.failure(amount + " " + what + "; the limit is " + limit);
    }

    /** A caller's text, short and on one line, for a message. */
    public static String quote(String text) {
        String shown = text.length() > QUOTED_LENGTH ? text.substring(0, QUOTED_LENGTH) + "..." : text;
        return '"' + shown.replaceAll("\\p{Cntrl}", "?") + '"';
    }
}
