package io.twinlog.protocol;

/** Bytes that do not follow the format. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
