package io.twinlog.registry;

import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;

/** Sorts a call's errors by what the registry does about them. */
final class Trouble {
    private Trouble() {}

    /** The call's lease or epoch is over, and nothing of it is left. It can be made again in the next term. */
    static boolean endsTerm(TwinlogException error) {
        return error instanceof TwinlogException.LeaseEnded
                || error instanceof TwinlogException.WrongEpoch
                || error instanceof TwinlogException.Erased;
    }

    static boolean isAbort(TwinlogException error, String reason) {
        return error.code() == ErrorCode.ABORTED && error.detail().equals(reason);
    }

    /** Whether a call that is safe to repeat may yet succeed. */
    static boolean passes(TwinlogException error) {
        return error.retryable() || endsTerm(error) || error instanceof TwinlogException.UnknownOutcome;
    }

    /** Whether the token may be about to change. If it does not, {@link Presence} ends the registry. */
    static boolean isAboutToken(TwinlogException error) {
        return error.code() == ErrorCode.UNAUTHENTICATED;
    }
}
