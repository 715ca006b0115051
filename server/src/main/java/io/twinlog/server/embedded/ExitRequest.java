package io.twinlog.server.embedded;

import org.jspecify.annotations.Nullable;

/**
 * The word that a node is to end, and how. A planned end waits for its turn, and any other overrules it. Giving the word allocates nothing and loads no class, so it works
 * with a full heap, which a future does not.
 */
final class ExitRequest {
    private boolean given;
    private boolean sudden;
    private boolean spare;
    private @Nullable Throwable bug;

    synchronized void end(boolean asPlanned) {
        given = true;
        sudden |= !asPlanned;
        notifyAll();
    }

    /** The cluster can do without the node. */
    synchronized void noteSpare() {
        spare = true;
        notifyAll();
    }

    synchronized void halt(Throwable cause) {
        if (bug == null) {
            bug = cause;
        }
        end(false);
    }

    synchronized boolean isGiven() {
        return given;
    }

    synchronized @Nullable Throwable bug() {
        return bug;
    }

    synchronized boolean awaitWhetherPlanned() {
        while (!given) {
            pause(0);
        }
        return !sudden;
    }

    /** Waits for the node's turn, for at most this long. */
    synchronized boolean stillWaitsAfter(long millis) {
        if (waits()) {
            pause(millis);
        }
        return waits();
    }

    synchronized boolean waits() {
        return !spare && !sudden;
    }

    @SuppressWarnings("WaitNotInLoop")
    private synchronized void pause(long millis) {
        try {
            wait(millis);
        } catch (InterruptedException ignored) {
            // An interrupt is ignored, because only a verdict ends a node.
        }
    }
}
