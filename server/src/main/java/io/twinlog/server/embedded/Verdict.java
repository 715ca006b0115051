package io.twinlog.server.embedded;

import org.jspecify.annotations.Nullable;

/**
 * The word that a node is to end, and how. The first word counts. Giving it allocates nothing and loads no class, so it works
 * with a full heap, which a future does not.
 */
final class Verdict {
    private boolean given;
    private boolean planned;
    private @Nullable Throwable bug;

    synchronized void end(boolean asPlanned) {
        if (!given) {
            given = true;
            planned = asPlanned;
            notifyAll();
        }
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
            try {
                wait();
            } catch (InterruptedException ignored) {
                // An interrupt is ignored, because only a verdict ends a node.
            }
        }
        return planned;
    }
}
