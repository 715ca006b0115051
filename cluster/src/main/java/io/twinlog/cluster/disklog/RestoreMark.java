package io.twinlog.cluster.disklog;

import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Optional;

/**
 * Tells a node that its folder is to start a new cluster. Written, with sync, to the log store of a stopped node.
 *
 * <p>Beside a table store that came from a backup, it makes a restored folder. In the folder of the one surviving node
 * of a cluster, it also makes the node apply all of its own log first. Either way the node then founds a cluster, at a
 * higher epoch, with those seats of its list that hold the very same tables: a survivor must be listed alone.
 */
public final class RestoreMark {
    private RestoreMark() {}

    /** @param level the feature level of the tables */
    public static WriteBatch batch(int level) {
        return new WriteBatch().put(LogKeys.RESTORE_MARK, new byte[] {(byte) level});
    }

    /** Adds the operator's bound on the epochs that have been used, or zero, to a batch for the log store. */
    public static WriteBatch withEpochAbove(WriteBatch batch, long bound) {
        return batch.put(LogKeys.EPOCH_ABOVE, new ByteSink().writeLong(bound).toByteArray());
    }

    /** Where a table store says how much of the log it holds. */
    public static byte[] appliedKey() {
        return DiskTables.APPLIED.clone();
    }

    /** Reads the value under {@link #appliedKey}. */
    public static long appliedIndex(byte[] value) {
        return LogMark.read(new ByteSource(value)).index();
    }

    /** Where a table store says which cluster it is of. */
    public static byte[] headerKey() {
        return DiskTables.HEADER.clone();
    }

    /** The value under {@link #headerKey} for tables that a restore has changed, so that they pass for no others. The mask tells one change from another. */
    public static byte[] headerOfChanged(byte[] header, long mask) {
        return new ByteSink()
                .writeLong(clusterIdIn(header) ^ mask)
                .writeRaw(header, Long.BYTES, header.length - Long.BYTES)
                .toByteArray();
    }

    /** Reads the value under {@link #headerKey}. */
    public static long clusterIdIn(byte[] header) {
        return new ByteSource(header).readLong();
    }

    /** Where a log store holds an entry. */
    public static byte[] entryKey(long index) {
        return LogKeys.entry(index);
    }

    /** Reads the value under {@link #entryKey}. Empty if the entry is not the engine's. */
    public static Optional<byte[]> engineCommandIn(byte[] stored) {
        return DiskTables.engineCommandOf(RaftCodec.readEntry(new ByteSource(stored)));
    }

    /** Where a table store says that it was found to differ from a majority's. */
    public static byte[] tablesVerdictKey() {
        return DiskTables.CONDEMNED.clone();
    }

    /** Where a log store says so of this disk's tables, or of an earlier one's. */
    public static byte[] logVerdictKey() {
        return LogKeys.CONDEMNED.clone();
    }

    public static byte[] identityKey() {
        return LogKeys.IDENTITY.clone();
    }

    /** Whether the value under {@link #logVerdictKey} is about the disk under {@link #identityKey}. */
    public static boolean condemns(Optional<byte[]> verdict, Optional<byte[]> identity) {
        return verdict.isPresent()
                && identity.isPresent()
                && new ByteSource(verdict.get()).readLong()
                        == DiskIdentity.read(new ByteSource(identity.get())).diskId();
    }
}
