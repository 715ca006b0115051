package io.twinlog.node.activity;

import io.twinlog.ports.Clock;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The notes that a node has yet to get into the audit trail. Administrators' actions, the changes that it has made for others, what those
 * say that they have done, and each kind of refusal have their own room. Of all but the first two, each credential has a ration. What is past that is only
 * counted. Any thread may use it.
 */
public final class AuditQueue {
    public static final int RATION_OF_REFUSALS = 30;

    /** The action of a note that counts the refusals past a ration. */
    public static final String MORE_REFUSALS = "more refusals";

    public static final CompletableFuture<?> NO_WAIT = CompletableFuture.completedFuture(true);

    private static final int MOST_WAITING = 1000;
    private static final int MOST_WAITING_CHARS = 2 << 20;

    /** While the common room is full, each credential still has this much, until the room is taken twice over. */
    private static final int OWN_NOTES = 16;

    private static final int OWN_CHARS = 32 << 10;
    private static final int BATCH_NOTES = 300;
    private static final int BATCH_CHARS = 256 << 10;

    /** A credential's count is noted this often, and whenever it has doubled. */
    static final long COUNT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A wall clock that goes back by less than this makes no two notes equal. */
    private static final long RECENT_MILLIS = 10_000;

    private static final int MOST_CREDENTIALS = 1000;

    /** No credential can have this name. */
    private static final String OTHERS = "(others)";

    /** Each has a ration of its own, so that everyday errors keep no misuse out of the trail. */
    public enum Refusal {
        DENIED,
        FAILED_CHANGE,
        FAILED_READ
    }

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
        long counted;
        long countAtNanos;

        Ration(long nowNanos) {
            wholeAtNanos = nowNanos;
        }
    }

    /** What waits, of one credential or of all. */
    private static final class Backlog {
        int notes;
        int chars;

        void add(AuditNote note, int sign) {
            notes += sign;
            chars += sign * note.target().length();
        }

        boolean isBelow(int mostNotes, int mostChars) {
            return notes < mostNotes && chars < mostChars;
        }
    }

    private final class Line {
        private final Backlog ofAll = new Backlog();
        private final Map<String, Backlog> byCredential = new HashMap<>();
        private final ArrayDeque<AuditNote> notes = new ArrayDeque<>();
        private final Map<String, Ration> rations = new LinkedHashMap<>();
        private final int size;
        private final long periodNanos;
        private final AuditWords ofCount;

        /** @param period in which a ration grows by one */
        Line(int size, Duration period, String actionOfCount) {
            this.size = size;
            this.periodNanos = period.toNanos();
            this.ofCount = new AuditWords(actionOfCount, "");
        }

        boolean hasRoomFor(String credential) {
            Backlog own = byCredential.get(credential);
            return ofAll.isBelow(MOST_WAITING, MOST_WAITING_CHARS)
                    || (ofAll.isBelow(2 * MOST_WAITING, 2 * MOST_WAITING_CHARS)
                            && (own == null || own.isBelow(OWN_NOTES, OWN_CHARS)));
        }

        AuditNote list(AuditNote note) {
            notes.add(note);
            ofAll.add(note, 1);
            byCredential.computeIfAbsent(note.credential(), _ -> new Backlog()).add(note, 1);
            dueAtNanos = Long.MIN_VALUE;
            return note;
        }

        private AuditNote unlistFirst() {
            AuditNote note = notes.remove();
            ofAll.add(note, -1);
            byCredential.computeIfPresent(note.credential(), (_, own) -> {
                own.add(note, -1);
                return own.notes == 0 ? null : own;
            });
            return note;
        }

        /** Returns what it has listed: this note, a count, or nothing. */
        @Nullable
        AuditNote add(AuditNote note) {
            String credential = note.credential();
            String payer = payerFor(credential);
            if (admits(credential)) {
                return list(distinct(note));
            }
            Ration ration = rationOf(payer);
            return ration.unlisted > ration.counted && hasRoomFor(payer) ? list(takeCount(payer, ration)) : null;
        }

        /** Spends the ration on one entry, or else counts it. */
        boolean admits(String credential) {
            Ration ration = rationOf(payerFor(credential));
            long now = clock.nowNanos();
            long spentNanos = Math.max(0, ration.wholeAtNanos - now);
            if (spentNanos <= (size - 1) * periodNanos && hasRoomFor(credential)) {
                ration.wholeAtNanos = now + spentNanos + periodNanos;
                return true;
            } else if (ration.unlisted++ == 0) {
                ration.countAtNanos = now + COUNT_NANOS;
                dueAtNanos = Math.min(dueAtNanos, ration.countAtNanos);
            }
            return false;
        }

        private String payerFor(String credential) {
            return rations.size() < MOST_CREDENTIALS || rations.containsKey(credential) ? credential : OTHERS;
        }

        private Ration rationOf(String payer) {
            return rations.computeIfAbsent(payer, _ -> new Ration(clock.nowNanos()));
        }

        private AuditNote takeCount(String payer, Ration ration) {
            AuditNote count = note(payer, "", ofCount, "", ration.unlisted);
            ration.counted += ration.unlisted;
            ration.unlisted = 0;
            return distinct(count);
        }

        /** Returns when it next has something. */
        long moveTo(Batch taken, long now) {
            while (taken.hasRoom() && !notes.isEmpty()) {
                taken.add(unlistFirst());
            }
            long due = notes.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
            for (Map.Entry<String, Ration> entry : rations.entrySet()) {
                Ration ration = entry.getValue();
                if (ration.unlisted > 0 && now >= ration.countAtNanos && taken.hasRoom()) {
                    taken.add(takeCount(entry.getKey(), ration));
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
    private final Line refusals = lineOfRefusals();
    private final Line failedChanges = lineOfRefusals();
    private final Line failedReads = lineOfRefusals();
    private final Map<Long, Long> lastMillisByContent = new HashMap<>();
    private Function<AuditNote, CompletableFuture<?>> keeper = _ -> NO_WAIT;
    private volatile long dueAtNanos = Long.MAX_VALUE;

    AuditQueue(Clock clock) {
        this.clock = clock;
    }

    private Line lineOfRefusals() {
        return new Line(RATION_OF_REFUSALS, Duration.ofMinutes(1), MORE_REFUSALS);
    }

    /** For an administrator's order. It has no ration, even if it fails. Returns its note. */
    public synchronized AuditNote addAction(String credential, String address, AuditWords words, String failure) {
        AuditNote note = distinct(note(credential, address, words, failure, 1));
        addAction(note);
        return note;
    }

    /** For a note that stays just as it is, since the trail may have it already. */
    public synchronized void addAction(AuditNote note) {
        if (orders.admits(note.credential())) {
            var _ = orders.list(note);
        }
    }

    /** The keeper gets each refusal or count that a refusal lists, and completes once that would outlast this process. It never fails. */
    public synchronized void keepRefusalsWith(Function<AuditNote, CompletableFuture<?>> newKeeper) {
        keeper = newKeeper;
    }

    /**
     * Tell the caller of its refusal only once this has completed. That happens on any thread.
     *
     * @param credential empty if the caller has shown none that is good
     */
    public CompletableFuture<?> addRefusal(String credential, String address, AuditWords words, String why) {
        return addRefusal(Refusal.DENIED, credential, address, words, why);
    }

    public synchronized CompletableFuture<?> addRefusal(
            Refusal kind, String credential, String address, AuditWords words, String why) {
        Line line = switch (kind) {
            case DENIED -> refusals;
            case FAILED_CHANGE -> failedChanges;
            case FAILED_READ -> failedReads;
        };
        AuditNote listed = line.add(note(credential, address, words, why, 1));
        return listed == null ? NO_WAIT : keeper.apply(listed);
    }

    /** Whoever can refuse a change asks this first. */
    public synchronized boolean hasRoomForChangeBy(String credential) {
        return changes.hasRoomFor(credential);
    }

    /**
     * For a change that this node has made, or may have made, for somebody who is no administrator. It has no ration.
     *
     * @param hadRoom whether {@link #hasRoomForChangeBy} has let it run. It is then listed, whatever has come since
     */
    public synchronized void addChange(Origin origin, AuditWords words, String doubt, boolean hadRoom) {
        AuditNote note = note(origin.credential(), origin.address(), words, doubt, 1);
        var _ = hadRoom ? changes.list(distinct(note)) : changes.add(note);
    }

    /** For what a caller says that it has done. That costs it nothing, and is kept until a trim. */
    public synchronized void addStated(Origin origin, boolean isAdmin, AuditWords words, String refusal) {
        if (isAdmin) {
            addAction(origin.credential(), origin.address(), words, refusal);
        } else if (!refusal.isEmpty()) {
            var _ = addRefusal(origin.credential(), origin.address(), words, refusal);
        } else {
            AuditWords brief = new AuditWords(words.action(), AuditNote.cut(words.target()));
            var _ = statements.add(note(origin.credential(), origin.address(), brief, "", 1));
        }
    }

    /** For the same in a commit of somebody who is no administrator. If this says no, it has been counted. */
    public synchronized boolean admitsStatementBy(String credential) {
        return statements.admits(credential);
    }

    /** When {@link #take} will give something, or {@link Long#MAX_VALUE}. */
    long dueAtNanos() {
        return dueAtNanos;
    }

    /** Removes as many as fit, the refusals last. */
    synchronized Batch take() {
        Batch taken = new Batch();
        long due = Long.MAX_VALUE;
        for (Line line : List.of(orders, changes, statements, refusals, failedChanges, failedReads)) {
            due = Math.min(due, line.moveTo(taken, clock.nowNanos()));
        }
        dueAtNanos = due;
        long nowMillis = clock.wallMillis();
        lastMillisByContent.values().removeIf(millis -> Math.abs(nowMillis - millis) > RECENT_MILLIS);
        return taken;
    }

    /** The lock manager takes an equal note for a repeat, so one that would be equal is dated a millisecond later. */
    private AuditNote distinct(AuditNote note) {
        return note.at(lastMillisByContent.merge(
                note.at(0).fingerprint(), note.timeMillis(), (last, now) -> Math.max(last + 1, now)));
    }

    private AuditNote note(String credential, String address, AuditWords words, String refusal, long count) {
        return new AuditNote(
                clock.wallMillis(), "", credential, address, words.action(), words.target(), refusal, count);
    }
}
