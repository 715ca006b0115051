package io.twinlog.node.leader;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a lock manager notes about work that takes long, so that the next need not start it over. Otherwise, work that
 * outlasts the time between failovers would never end.
 *
 * <p>The notes are rows of {@link TableRef#NOTES}. No transaction uses that table, so they are written without locks,
 * and even when the memory tables are full. There is at most one for each lease, client and index, and a dozen for each credential.
 */
final class ProgressNotes {
    /** The ordinal is part of each note's key. */
    enum Topic {
        LEASE_SILENCE,
        SESSION_SILENCE,
        INDEX_BUILD,
        ORPHAN_SILENCE,
        RECORD_RESERVE
    }

    private final Sequencer sequencer;
    private final Value topic;
    private final Map<Long, byte[]> bySubject = new LinkedHashMap<>();

    ProgressNotes(EngineContext context, Sequencer sequencer, Topic topic) {

        this.sequencer = sequencer;
        this.topic = Value.of(topic.ordinal());
        byte[] prefix = Keys.encode(List.of(this.topic));
        context.memory()
                .tables()
                .owned(TableRef.NOTES.id())
                .scan(prefix, Keys.endOfPrefix(prefix), null, (row, keyLength, valueLength) -> {
                    Value subject = Keys.decode(Arrays.copyOf(row, keyLength)).getLast();
                    bySubject.put(
                            ((Value.Int64) subject).value(),
                            Arrays.copyOfRange(row, keyLength + 1, keyLength + valueLength));
                    return true;
                });
    }

    List<Long> subjects() {
        return List.copyOf(bySubject.keySet());
    }

    byte @Nullable [] read(long subject) {
        return bySubject.get(subject);
    }

    void write(long subject, byte[] note) {
        bySubject.put(subject, note);
        // A memory row begins with the number of its lease, which is zero for a note.
        commit(
                subject,
                new ByteSink(1 + note.length).writeByte(0).writeRaw(note).toByteArray());
    }

    void erase(long subject) {
        if (bySubject.remove(subject) != null) {
            commit(subject, null);
        }
    }

    private void commit(long subject, byte @Nullable [] row) {
        ByteSink write = new ByteSink();
        Writes.append(write, TableRef.NOTES, Keys.encode(List.of(topic, Value.of(subject))), row, null);
        sequencer.commit(write.toByteArray());
    }
}
