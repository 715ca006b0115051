package io.twinlog.broker;

import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps each login's {@link Login#provenStamp}. The store gives a user's row a new stamp at each change, so a row that still has
 * that one has lost nothing, even where the change log cannot tell. A read may be ahead of the news of a loss that was undone. So
 * its stamp counts only once all news up to there has been acted on. It lives on the thread of the logins.
 */
final class StampProofs {
    private record Read(Login login, long stamp, Version readBy, boolean isAllThatChanged) {}

    private final Queue<Read> unproven = new ArrayDeque<>();
    private final Set<Object> holds = new HashSet<>();
    private final Set<Login> untold = new LinkedHashSet<>();
    private final Consumer<Runnable> later;
    private Version heardThrough = Version.ZERO;
    private volatile Version actedThrough = Version.ZERO;

    /** @param later runs a task after a pause. A stamp that is all that changed waits for it, since a program may write a row often */
    StampProofs(Consumer<Runnable> later) {
        this.later = later;
    }

    /** Each login that a loss or gap up to here ends has been revoked. Safe on any thread. */
    Version actedThrough() {
        return actedThrough;
    }

    /** A row with another stamp than the last has accepted a login that was open before. If more has changed, its listener is about to hear of that. */
    void onNewStamp(Login login, long stamp, Version readBy, boolean isAllThatChanged) {
        if (unproven.isEmpty() && isProven(readBy)) {
            login.provenStamp = stamp;
            if (isAllThatChanged) {
                renewLater(login);
            }
        } else {
            unproven.add(new Read(login, stamp, readBy, isAllThatChanged));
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
            if (!read.login.hasEnded()) {
                read.login.provenStamp = read.stamp;
                if (read.isAllThatChanged) {
                    renewLater(read.login);
                } else {
                    renewTicket(read.login);
                }
            }
        }
    }

    private void renewLater(Login login) {
        if (untold.isEmpty()) {
            later.accept(() -> {
                List<Login> due = List.copyOf(untold);
                untold.clear();
                due.forEach(StampProofs::renewTicket);
            });
        }
        untold.add(login);
    }

    private static void renewTicket(Login login) {
        Login.Listener listener = login.listener;
        if (listener != null) {
            Callbacks.run(listener::onChanged);
        }
    }
}
