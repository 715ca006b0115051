package io.twinlog.broker;

import org.slf4j.LoggerFactory;

/** Keeps one listener's or task's failure from the work that is done for others. */
final class Callbacks {
    private Callbacks() {}

    /** Logs whatever it throws. */
    static void run(Runnable callback) {
        try {
            callback.run();
        } catch (Throwable error) {
            LoggerFactory.getLogger(Callbacks.class).error("A listener or task of the broker has failed", error);
        }
    }
}
