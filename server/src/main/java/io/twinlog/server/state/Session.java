package io.twinlog.server.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One client's record in the memory log: the outcomes of its memory commits, until it confirms them. */
public final class Session {
    /** What the heap spends on an outcome beside its result. */
    private static final int OUTCOME_OVERHEAD = 64;

    public record Committed(long position, byte[] result) {}

    private final long openedAt;
    private final String principal;
    private final Long2ObjectHashMap<Committed> outcomes = new Long2ObjectHashMap<>();
    private long confirmedBelow;
    private long[] unconfirmed = {};
    private long bytes;

    Session(long openedAt, String principal) {
        this.openedAt = openedAt;
        this.principal = principal;
    }

    public long openedAt() {
        return openedAt;
    }

    public String principal() {
        return principal;
    }

    public long unconfirmedBytes() {
        return bytes;
    }

    public @Nullable Committed outcome(long sequence) {
        return outcomes.get(sequence);
    }

    public boolean isConfirmed(long sequence) {
        return sequence < confirmedBelow && Arrays.binarySearch(unconfirmed, sequence) < 0;
    }

    void record(long sequence, Committed outcome) {
        if (!isConfirmed(sequence)) {
            outcomes.put(sequence, outcome);
            bytes += outcome.result.length + OUTCOME_OVERHEAD;
        }
    }

    /** The exceptions are sorted. */
    void confirm(long below, long[] except) {
        if (below < confirmedBelow) {
            return;
        }
        long from = confirmedBelow;
        long[] earlierExceptions = unconfirmed;
        confirmedBelow = below;
        unconfirmed = except;
        // Numbers that wrote nothing leave no outcome, so the newly confirmed span can be far longer than the map.
        if (below - from > outcomes.capacity()) {
            for (long sequence : List.copyOf(outcomes.keySet())) {
                dropIfConfirmed(sequence);
            }
            return;
        }
        for (long sequence : earlierExceptions) {
            dropIfConfirmed(sequence);
        }
        for (long sequence = from; sequence < below; sequence++) {
            dropIfConfirmed(sequence);
        }
    }

    private void dropIfConfirmed(long sequence) {
        Committed dropped = isConfirmed(sequence) ? outcomes.remove(sequence) : null;
        if (dropped != null) {
            bytes -= dropped.result.length + OUTCOME_OVERHEAD;
        }
    }

    void write(ByteSink out) {
        out.writeVarLong(openedAt).writeString(principal).writeVarLong(confirmedBelow);
        out.writeList(Arrays.stream(unconfirmed).boxed().toList(), (sequence, to) -> to.writeVarLong(sequence));
        out.writeVarLong(outcomes.size());
        outcomes.forEachLong((sequence, outcome) ->
                out.writeVarLong(sequence).writeVarLong(outcome.position).writeBytes(outcome.result));
    }

    static Session read(ByteSource in) {
        Session session = new Session(in.readVarLong(), in.readString());
        session.confirmedBelow = in.readVarLong();
        session.unconfirmed = in.readList(ByteSource::readVarLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
        for (int left = in.readVarInt(); left > 0; left--) {
            session.record(in.readVarLong(), new Session.Committed(in.readVarLong(), in.readBytes()));
        }
        return session;
    }
}
