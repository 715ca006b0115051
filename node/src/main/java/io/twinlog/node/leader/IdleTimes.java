package io.twinlog.node.leader;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Adds up, across failovers, how long a lease or a session has been silent. It concerns only those that this lock manager
 * inherited and has not heard from, so a cluster with no failovers writes nothing. Their silence is noted after one, two,
 * four and more seconds in office. At least half of every term therefore counts, and a long term writes few notes.
 */
final class IdleTimes {
    private static final long FIRST_NOTE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int NOTES_PER_POLL = 500;

    private final ProgressNotes notes;

    /** The leases or sessions that have not been heard from, each with its silence under earlier lock managers. */
    private final Map<Long, Long> inheritedNanos = new LinkedHashMap<>();

    /** Each of these gets its note written if it is still silent, and erased otherwise. */
    private final Deque<Long> due = new ArrayDeque<>();

    private long nextNoteNanos = FIRST_NOTE_NANOS;

    IdleTimes(ProgressNotes notes, Collection<Long> inherited) {
        this.notes = notes;
        for (long subject : inherited) {
            byte[] note = notes.read(subject);
            inheritedNanos.put(subject, note == null ? 0 : new ByteSource(note).readVarLong());
        }
        notes.subjects().stream()
                .filter(subject -> !inheritedNanos.containsKey(subject))
                .forEach(due::add);
    }

    /** How long it had been silent when this lock manager began; zero once it has been heard from. */
    long inheritedNanos(long subject) {
        return inheritedNanos.getOrDefault(subject, 0L);
    }

    /** Erases its note at once, so that no answer given from now on is committed while the note stands. */
    void heard(long subject) {
        inheritedNanos.remove(subject);
        notes.erase(subject);
    }

    void ended(long subject) {
        if (inheritedNanos.remove(subject) != null) {
            due.add(subject);
        }
    }

    boolean hasWork() {
        return !due.isEmpty();
    }

    void poll(long nanosInOffice) {
        if (nanosInOffice >= nextNoteNanos) {
            nextNoteNanos = 2 * nanosInOffice;
            due.addAll(inheritedNanos.keySet());
        }
        for (int left = NOTES_PER_POLL; left > 0 && !due.isEmpty(); left--) {
            long subject = due.removeFirst();
            Long before = inheritedNanos.get(subject);
            if (before == null) {
                notes.erase(subject);
            } else {
                notes.write(
                        subject,
                        new ByteSink().writeVarLong(before + nanosInOffice).toByteArray());
            }
        }
    }
}
