package io.twinlog.cluster;

import io.twinlog.protocol.HistoryId;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The engine's state in the memory log. */
public interface MemoryMachine {
    /**
     * Drops everything: for a new epoch, which starts from nothing, or before a copy.
     *
     * @param hashSeed the same on every node of the cluster
     */
    void clear(HistoryId history, long hashSeed);

    /** Applies a committed entry that came from {@link Logs#proposeMemory}; Raft's own entries are left out. */
    void apply(long index, ByteBuffer entry);

    /**
     * The index of the oldest entry, proposed or applied, whose bytes it will read again, or {@link Long#MAX_VALUE}. The bytes
     * of earlier entries may be overwritten.
     */
    long oldestEntryInUse();

    /** False while other seats are known to have the right rows, and this one is not. */
    default boolean mayBeCopied() {
        return true;
    }

    /**
     * Reads the next part of a copy: about 256 KiB of rows. The source keeps nothing between parts, so a joiner may
     * change source half way. The answer comes soon on a follower, and on a leader once what was read is
     * committed, or never if it is not.
     *
     * @param cursor empty for the first part, which also holds all state other than rows. Any other may be
     *     followed by two bytes, n and k, to ask only for the nth of k shares of the rows. All nodes divide them alike.
     */
    void readCopy(byte[] cursor, Consumer<CopyPart> done);

    /** For how long no further part should be read, so that calls and the log get their time. */
    default long copyRestNanos() {
        return 0;
    }

    /**
     * Takes a part of a copy. The first follows a {@link #clear}. Before each later one, the caller applies exactly the
     * entries up to its {@link CopyPart#index}.
     */
    void installCopy(CopyPart part);

    /** A message from the engine of another node. */
    void onMessage(String fromAddress, byte[] message);

    /**
     * @param index the part shows the state after this entry; it is at least the index of the last entry applied
     * @param next the cursor of the next part; null after the last
     */
    record CopyPart(long index, byte[] content, byte @Nullable [] next) {}
}
