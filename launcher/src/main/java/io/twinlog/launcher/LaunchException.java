package io.twinlog.launcher;

/** A process could not be started, signalled or waited for. The message is meant for the user. */
public final class LaunchException extends IllegalStateException {
    public LaunchException(String message) {
        super(message);
    }

    public LaunchException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
