package io.twinlog.faults.recorders;

import io.twinlog.client.TwinlogException;

/** Calls to a cluster that may be in trouble. */
final class Calls {
    private Calls() {}

    /** Returns whether it succeeded. An error that no fault explains is thrown. */
    static boolean attempt(Runnable call) {
        try {
            call.run();
            return true;
        } catch (TwinlogException.Refused
                | TwinlogException.UnknownOutcome
                | TwinlogException.Erased
                | TwinlogException.WrongEpoch e) {
            return false;
        }
    }
}
