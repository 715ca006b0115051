package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Checks, for all lanes, that an admission is denied exactly when its version lies between a user's being disabled and
 * enabled again. An admission's answer can overtake the answer to the change, so it waits here until both ends are known.
 */
final class Suspensions {
    /** The user of an admission that must be denied. */
    static final int STRANGER = -2;

    private static final int MARK_WORDS = 1 << 10;

    private record Admission(Version version, boolean allowed) {}

    private final Map<Integer, History> histories = new ConcurrentHashMap<>();
    private final Findings wrong;

    /** A bit for each user who may have a history. It is set first, and spares the others a look into the map. */
    private final AtomicLongArray marks = new AtomicLongArray(MARK_WORDS);

    Suspensions(Findings wrong) {
        this.wrong = wrong;
    }

    /** Called before the user is disabled. */
    void opening(int user) {
        historyOf(user).open();
    }

    /** With the versions that disabled and enabled the user. */
    void closed(int user, Version from, Version to) {
        historyOf(user).close(from, to);
    }

    /** One of the two changes has an unknown outcome, so this user's admissions can no longer be judged. */
    void lost(int user) {
        historyOf(user).lose();
    }

    private History historyOf(int user) {
        marks.accumulateAndGet(markWord(user), 1L << user, (word, bit) -> word | bit);
        return histories.computeIfAbsent(user, History::new);
    }

    private static int markWord(int user) {
        return (user >> 6) & (MARK_WORDS - 1);
    }

    void admission(int user, Version version, boolean allowed) {
        History history = (marks.get(markWord(user)) & 1L << user) == 0 ? null : histories.get(user);
        if (history != null) {
            history.observe(version, allowed);
        } else if (allowed == (user == STRANGER)) {
            report(user, version, allowed);
        }
    }

    private void report(int user, Version version, boolean allowed) {
        wrong.add("user " + user + " was wrongly " + (allowed ? "admitted" : "denied") + " at version " + version);
    }

    private final class History {
        private final int user;
        private final NavigableMap<Version, Version> suspensions = new TreeMap<>();
        private final List<Admission> waiting = new ArrayList<>();
        private boolean lost;

        /** Null during a suspension. It lets the lanes pass a busy user without taking the lock. */
        private volatile @Nullable Version enabledSince = Version.ZERO;

        History(int user) {
            this.user = user;
        }

        synchronized void open() {
            enabledSince = null;
        }

        synchronized void close(Version from, Version to) {
            suspensions.put(from, to);
            enabledSince = to;
            waiting.forEach(this::judge);
            waiting.clear();
        }

        synchronized void lose() {
            lost = true;
            waiting.clear();
        }

        void observe(Version version, boolean allowed) {
            Version since = enabledSince;
            if (!allowed || since == null || version.compareTo(since) < 0) {
                observeSlowly(new Admission(version, allowed));
            }
        }

        private synchronized void observeSlowly(Admission admission) {
            if (lost) {
                return;
            }
            if (enabledSince == null) {
                waiting.add(admission);
            } else {
                judge(admission);
            }
        }

        private void judge(Admission admission) {
            Map.Entry<Version, Version> last = suspensions.floorEntry(admission.version());
            boolean disabled = last != null && admission.version().compareTo(last.getValue()) < 0;
            if (admission.allowed() == disabled) {
                report(user, admission.version(), admission.allowed());
            }
        }
    }
}
