package io.twinlog.node.leader;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.execute.RecordReserve;
import io.twinlog.transactions.execute.RecordReserve.Part;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Notes who has taken how much of the {@link RecordReserve}, so that the next lock manager gives nobody a second part. */
final class ReserveNotes {
    private static final int ERASED_PER_POLL = 500;

    private final EngineContext context;
    private final ProgressNotes notes;
    private final RecordReserve reserve;
    private final NavigableMap<Part, Long> subjects =
            new TreeMap<>(Comparator.comparingLong(Part::expiryMillis).thenComparing(Part::caller));
    private long lastSubject;

    ReserveNotes(EngineContext context, Sequencer sequencer, RecordReserve reserve) {
        this.context = context;
        this.notes = new ProgressNotes(context, sequencer, ProgressNotes.Topic.RECORD_RESERVE);
        this.reserve = reserve;
        for (long subject : notes.subjects()) {
            ByteSource note = new ByteSource(Objects.requireNonNull(notes.read(subject)));
            Part part = new Part(note.readString(), note.readLong());
            reserve.inherit(part, note.readVarLong());
            subjects.put(part, subject);
            lastSubject = Math.max(lastSubject, subject);
        }
    }

    void poll() {
        reserve.takeChanges().forEach(this::write);
        for (int left = ERASED_PER_POLL; left > 0 && !subjects.isEmpty() && hasExpired(subjects.firstKey()); left--) {
            notes.erase(subjects.pollFirstEntry().getValue());
        }
    }

    private boolean hasExpired(Part part) {
        return part.expiryMillis() < context.memory().expiryClock().nowMillis();
    }

    private void write(Part part, long bytes) {
        ByteSink note = new ByteSink().writeString(part.caller()).writeLong(part.expiryMillis());
        notes.write(
                subjects.computeIfAbsent(part, _ -> ++lastSubject),
                note.writeVarLong(bytes).toByteArray());
    }
}
