package io.twinlog.cluster;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.util.List;

/** The engine's state in the disk log. It is held on the heap, and its changes go to the table store in order. */
public interface DiskMachine {
    /** The table store is about to be replaced or set aside. Reads of it are worthless until the next load. */
    void unload();

    /** Throws a {@link io.twinlog.protocol.MalformedException} if a state is damaged. */
    default void check(List<StoredRow> state) {}

    /** Replaces the state with the keys under {@link StoreKeys#ENGINE}: at start-up and after a checkpoint. */
    void load(List<StoredRow> state);

    /** Whether the effects of all earlier entries must have gone to the table store before such a command is applied. */
    default boolean beginsBatch(byte firstByte) {
        return false;
    }

    /** Applies a committed command. The effects are written in one batch with the applied position. */
    void apply(long index, byte[] command, WriteBatch effects);

    /** Applies the entry that starts an epoch, the first one and that of a restored cluster included. */
    void reset(long index, long epoch, WriteBatch effects);

    /**
     * Follows the {@link #reset} that starts an era. Whatever clients compare must rise to the number, since they may
     * have seen later values in the history before.
     */
    default void beginEra(long index, long number, WriteBatch effects) {}

    /** The cluster of this ID must reset until it has at least this epoch, as for a change of its site's role. */
    default long lowestEpoch(long clusterId) {
        return 0;
    }

    /** Whether a reset now would move commits, so that no watcher could get them under their own versions. */
    default boolean hasUnsettledCommits() {
        return false;
    }

    /** See {@link io.twinlog.cluster.messages.Epoch#sharedId}. */
    default long sharedId(long clusterId) {
        return 0;
    }

    /** Gives the changes to a state that is not loaded, and is about to start a new cluster as its old one's only survivor. */
    default void survive(List<StoredRow> state, long applied, WriteBatch effects) {}

    /** The keys of the rows that a command may write, at once or later. Apart from these, it only drops whole tables. */
    default List<byte[]> rowsWrittenBy(byte[] command) {
        return List.of();
    }

    /** The first entry whose rows a table store with this state still holds back, if there is one. */
    default long firstHeldBack(List<StoredRow> state) {
        return Long.MAX_VALUE;
    }

    /** False if no table or index was ever dropped. */
    default boolean mayHaveDropped() {
        return false;
    }

    /** False while other seats are known to have the right rows, and this one is not. */
    default boolean mayBeCopied() {
        return true;
    }

    /** Reads of the table store now see the effects of every entry up to this one. */
    void written(long index);
}
