package io.twinlog.broker;

import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Keeps each login's {@link Login#provenStamp}. The store gives a user's row a new stamp at each change, so a row that still has
 * that one has lost nothing, even where the change log cannot tell. A read may be ahead of the news of a loss that was undone. So
 * its stamp counts only once all news up to there has been acted on. It lives on the thread of the logins.
 */
final class StampProofs {
    private record Read(Login login, long stamp, Version readBy) {}

    private final Queue<Read> unproven = new ArrayDeque<>();
    private final Set<Object> holds = new HashSet<>();
    private Version heardThrough = Version.ZERO;
    private volatile Version actedThrough = Version.ZERO;

    /** Each login that a loss or gap up to here ends has been revoked. Safe on any thread. */
    Version actedThrough() {
        return actedThrough;
    }

    /** A row with another stamp than the last has accepted a login that was open before. Its listener is about to hear of that. */
    void onNewStamp(Login login, long stamp, Version readBy) {
        if (unproven.isEmpty() && isProven(readBy)) {
            login.provenStamp = stamp;
        } else {
            unproven.add(new Read(login, stamp, readBy));
        }
    }

    /** Each loss and gap up to here has its {@link #hold}. */
    void onHeardThrough(Version version) {
        heardThrough = version;
        prove();
    }

    /** For news that may end logins. Run the result once it has. */
    Runnable hold() {
        Object hold = new Object();
        holds.add(hold);
        return () -> {
            holds.remove(hold);
            prove();
        };
    }

    /** The versions of another cluster say nothing about this one's. */
    void forget() {
        unproven.clear();
        holds.clear();
        actedThrough = Version.ZERO;
        heardThrough = Version.ZERO;
    }

    private boolean isProven(Version readBy) {
        return holds.isEmpty() && readBy.compareTo(heardThrough) <= 0;
    }

    private void prove() {
        if (holds.isEmpty()) {
            actedThrough = heardThrough;
        }
        while (!unproven.isEmpty() && isProven(unproven.element().readBy)) {
            Read read = unproven.remove();
            Login.Listener listener = read.login.listener;
            if (listener != null) {
                read.login.provenStamp = read.stamp;
                // That renews its ticket.
                Callbacks.run(listener::onChanged);
            }
        }
    }
}
