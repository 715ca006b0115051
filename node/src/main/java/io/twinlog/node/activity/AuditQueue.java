package io.twinlog.node.activity;

import io.twinlog.ports.Clock;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The notes that a node has yet to get into the audit trail. Administrators' actions, the changes that it has made for others, what those
 * say that they have done, and refusals each have their own room. Of the last two, each credential has a ration. What is past that is only
 * counted. Any thread may use it.
 */
public final class AuditQueue {
    public static final int RATION_OF_REFUSALS = 30;

    private static final int MOST_WAITING = 1000;
    private static final int MOST_WAITING_CHARS = 2 << 20;
    private static final int BATCH_NOTES = 300;
    private static final int BATCH_CHARS = 256 << 10;

    /** A credential's count is noted this often. */
    static final long COUNT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int MOST_CREDENTIALS = 1000;

    /** No credential can have this name. */
    private static final String OTHERS = "(others)";

    /** The notes for one commit. */
    static final class Batch {
        final List<AuditNote> notes = new ArrayList<>();
        private int chars;

        /** If it has none, more may be waiting. */
        boolean hasRoom() {
            return notes.size() < BATCH_NOTES && chars < BATCH_CHARS;
        }

        private void add(AuditNote note) {
            notes.add(note);
            chars += note.target().length();
        }
    }

    private static final class Ration {
        /** It is whole again from this time on. */
        long wholeAtNanos;

        long unlisted;
        long countAtNanos;

        Ration(long nowNanos) {
            wholeAtNanos = nowNanos;
        }
    }

    private final class Line {
        private final ArrayDeque<AuditNote> notes = new ArrayDeque<>();
        private final Map<String, Ration> rations = new LinkedHashMap<>();
        private final int size;
        private final long periodNanos;
        private final AuditWords ofCount;
        private int chars;

        /** @param period in which a ration grows by one */
        Line(int size, Duration period, String actionOfCount) {
            this.size = size;
            this.periodNanos = period.toNanos();
            this.ofCount = new AuditWords(actionOfCount, "");
        }

        void add(String credential, String address, AuditWords words, String refusal) {
            long now = clock.nowNanos();
            boolean hasPlace = rations.size() < MOST_CREDENTIALS || rations.containsKey(credential);
            Ration ration = rations.computeIfAbsent(hasPlace ? credential : OTHERS, _ -> new Ration(now));
            long spentNanos = Math.max(0, ration.wholeAtNanos - now);
            if (spentNanos <= (size - 1) * periodNanos && notes.size() < MOST_WAITING && chars < MOST_WAITING_CHARS) {
                ration.wholeAtNanos = now + spentNanos + periodNanos;
                notes.add(note(credential, address, words, refusal, 1));
                chars += notes.getLast().target().length();
                dueAtNanos = Long.MIN_VALUE;
            } else if (ration.unlisted++ == 0) {
                ration.countAtNanos = now + COUNT_NANOS;
                dueAtNanos = Math.min(dueAtNanos, ration.countAtNanos);
            }
        }

        /** Returns when it next has something. */
        long moveTo(Batch taken, long now) {
            while (taken.hasRoom() && !notes.isEmpty()) {
                chars -= notes.getFirst().target().length();
                taken.add(notes.remove());
            }
            long due = notes.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
            for (Map.Entry<String, Ration> entry : rations.entrySet()) {
                Ration ration = entry.getValue();
                if (ration.unlisted > 0 && now >= ration.countAtNanos && taken.hasRoom()) {
                    taken.add(note(entry.getKey(), "", ofCount, "", ration.unlisted));
                    ration.unlisted = 0;
                }
                due = ration.unlisted > 0 ? Math.min(due, ration.countAtNanos) : due;
            }
            rations.values().removeIf(ration -> ration.unlisted == 0 && now >= ration.wholeAtNanos);
            return due;
        }
    }

    private final Clock clock;
    private final Line orders = new Line(1, Duration.ZERO, "more actions");
    private final Line changes = new Line(1, Duration.ZERO, "more actions");
    private final Line statements = new Line(10_000, Duration.ofSeconds(1), "more actions");
    private final Line refusals = new Line(RATION_OF_REFUSALS, Duration.ofMinutes(1), "more refusals");
    private volatile long dueAtNanos = Long.MAX_VALUE;

    AuditQueue(Clock clock) {
        this.clock = clock;
    }

    /** For an administrator's order. It has no ration, even if it fails. */
    public synchronized void addAction(String credential, String address, AuditWords words, String failure) {
        orders.add(credential, address, words, failure);
    }

    /** @param credential empty if the caller has shown none that is good */
    public synchronized void addRefusal(String credential, String address, AuditWords words, String why) {
        refusals.add(credential, address, words, why);
    }

    /**
     * For what this node has done or refused. A change has no ration, since each took a commit.
     *
     * @param refusal empty for an action that was allowed
     */
    public synchronized void add(Origin origin, boolean isAdmin, AuditWords words, String refusal) {
        (!refusal.isEmpty() ? refusals : isAdmin ? orders : changes)
                .add(origin.credential(), origin.address(), words, refusal);
    }

    /** For what a caller says that it has done. That costs it nothing, and is kept for good. */
    public synchronized void addStated(Origin origin, boolean isAdmin, AuditWords words, String refusal) {
        if (isAdmin || !refusal.isEmpty()) {
            add(origin, isAdmin, words, refusal);
        } else {
            AuditWords brief = new AuditWords(words.action(), AuditNote.cut(words.target()));
            statements.add(origin.credential(), origin.address(), brief, "");
        }
    }

    /** When {@link #take} will give something, or {@link Long#MAX_VALUE}. */
    long dueAtNanos() {
        return dueAtNanos;
    }

    /** Removes as many as fit, the refusals last. */
    synchronized Batch take() {
        Batch taken = new Batch();
        long due = Long.MAX_VALUE;
        for (Line line : List.of(orders, changes, statements, refusals)) {
            due = Math.min(due, line.moveTo(taken, clock.nowNanos()));
        }
        dueAtNanos = due;
        return taken;
    }

    private AuditNote note(String credential, String address, AuditWords words, String refusal, long count) {
        return new AuditNote(
                clock.wallMillis(), "", credential, address, words.action(), words.target(), refusal, count);
    }
}
