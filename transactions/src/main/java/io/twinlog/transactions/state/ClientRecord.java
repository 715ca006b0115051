package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.offheap.Touches;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * One client's record in the memory log: the outcomes of its memory commits, until it confirms them. Every node stores
 * one for each commit and almost none is ever read, so they are only appended to a byte log, and indexed when asked for.
 */
public final class ClientRecord {

    private static final int TOUCH_STRIDE_BYTES = 64;

    public record Committed(long position, byte[] result) {}

    private final long openedAt;
    private final String principal;
    /** For each outcome: its sequence number, its length, then its position and result. */
    private ByteSink log = new ByteSink(0);

    /** The unconfirmed bytes of all the records of its credential, which share this. */
    MutableLong ofCredential = new MutableLong();

    private int count;
    private long highestSequence;
    private long confirmedBelow;
    private long[] unconfirmed = {};
    private long confirmedSinceCompaction;
    /** The offset of each sequence number in the log, up to {@link #indexedBytes}. */
    private @Nullable Map<Long, Integer> index;

    private int indexedBytes;

    public ClientRecord(long openedAt, String principal) {
        this.openedAt = openedAt;
        this.principal = principal;
    }

    public long openedAt() {
        return openedAt;
    }

    public String principal() {
        return principal;
    }

    /** It may count some confirmed outcomes too, but never more of them than of unconfirmed ones. */
    public long unconfirmedBytes() {
        return log.size() + (long) Long.BYTES * unconfirmed.length;
    }

    public long bytesOfCredential() {
        return ofCredential.value;
    }

    /** No call with a higher number has left an outcome here. */
    public long highestSequence() {
        return highestSequence;
    }

    public boolean isConfirmed(long sequence) {
        // The exceptions are calls that are slower than the rest, so most numbers lie above all of them.
        return sequence < confirmedBelow
                && (unconfirmed.length == 0
                        || sequence > unconfirmed[unconfirmed.length - 1]
                        || Arrays.binarySearch(unconfirmed, sequence) < 0);
    }

    /** The sequence number must not have been confirmed. */
    public @Nullable Committed outcome(long sequence) {
        if (sequence > highestSequence) {
            return null;
        }
        index = index != null ? index : new HashMap<>();
        for (ByteSource in = from(indexedBytes); in.hasRemaining(); in.skip(in.readInt())) {
            index.put(in.readLong(), in.position());
        }
        indexedBytes = log.size();
        Integer offset = index.get(sequence);
        if (offset == null) {
            return null;
        }
        ByteSource in = from(offset);
        ByteSource outcome = in.readSlice(in.readInt());
        return new Committed(outcome.readLong(), outcome.readRaw(outcome.remaining()));
    }

    void record(long sequence, long position, byte[] result, int offset, int length) {
        if (!isConfirmed(sequence)) {
            log.writeLong(sequence)
                    .writeInt(Long.BYTES + length)
                    .writeLong(position)
                    .writeRaw(result, offset, length);
            highestSequence = Math.max(highestSequence, sequence);
            count++;
        }
    }

    /** The exceptions are sorted. */
    void confirm(long below, long[] except) {
        if (below < confirmedBelow) {
            return;
        }
        confirmedSinceCompaction += Math.min(below - confirmedBelow, count) + unconfirmed.length;
        confirmedBelow = below;
        unconfirmed = except;
        if (2 * confirmedSinceCompaction >= count) {
            compact();
        }
    }

    private void compact() {
        byte[] array = log.array();
        // Load the whole log into the processor's cache first. The outcomes must be read one after another, so each
        // would otherwise be a separate miss.
        int sum = 0;
        for (int at = 0; at < log.size(); at += TOUCH_STRIDE_BYTES) {
            sum += array[at];
        }
        Touches.keep(sum);
        int kept = 0;
        count = 0;
        for (ByteSource in = from(0); in.hasRemaining(); ) {
            int start = in.position();
            long sequence = in.readLong();
            in.skip(in.readInt());
            if (!isConfirmed(sequence)) {
                System.arraycopy(array, start, array, kept, in.position() - start);
                kept += in.position() - start;
                count++;
            }
        }
        log.truncate(kept);

        confirmedSinceCompaction = 0;
        index = null;
        indexedBytes = 0;
    }

    /** The room that its log keeps for further outcomes. */
    long spareBytes() {
        return (long) log.array().length - log.size();
    }

    void dropSpareRoom() {
        log = new ByteSink(log.size()).writeRaw(log.array(), 0, log.size());
    }

    private ByteSource from(int offset) {
        return new ByteSource(log.array(), offset, log.size() - offset);
    }

    void write(ByteSink out) {
        out.writeVarLong(openedAt)
                .writeString(principal)
                .writeVarLong(highestSequence)
                .writeVarLong(confirmedBelow);
        out.writeList(Arrays.stream(unconfirmed).boxed().toList(), (sequence, to) -> to.writeVarLong(sequence));
        out.writeVarLong(confirmedSinceCompaction).writeVarLong(count).writeBytes(log.array(), 0, log.size());
    }

    static ClientRecord read(ByteSource in) {
        ClientRecord session = new ClientRecord(in.readVarLong(), in.readString());
        session.highestSequence = in.readVarLong();
        session.confirmedBelow = in.readVarLong();
        session.unconfirmed = in.readList(ByteSource::readVarLong).stream()
                .mapToLong(Long::longValue)
                .toArray();
        session.confirmedSinceCompaction = in.readVarLong();
        session.count = in.readVarInt();
        session.log.writeRaw(in.readBytes());
        return session;
    }
}
