package io.twinlog.protocol;

/**
 * The table that a node has started a watch on, as the result of {@link Command.Watch}.
 *
 * @param madeIn as in {@link TableIdentity}
 * @param isSuccessor the watch resumes from before another table of this name was dropped, which the node no longer knows
 * @param published how far the node had got
 */
public record WatchTarget(int tableId, long madeIn, boolean isSuccessor, HistoryPosition published) {
    public static final WatchTarget UNKNOWN = new WatchTarget(0, 0, false, HistoryPosition.UNKNOWN);

    /** False if either is unknown. */
    public boolean differsFrom(WatchTarget other) {
        return HistoryId.differ(madeIn, other.madeIn)
                || (tableId != other.tableId && tableId != 0 && other.tableId != 0);
    }

    public byte[] encode() {
        ByteSink out = new ByteSink(48).writeVarLong(tableId).writeLong(madeIn).writeBoolean(isSuccessor);
        return published.write(out).toByteArray();
    }

    /** The result is empty if it comes from a node of release 0.5. */
    public static WatchTarget decode(byte[] result) {
        ByteSource in = new ByteSource(result);
        return in.hasRemaining()
                ? new WatchTarget(in.readVarInt(), in.readLong(), in.readBoolean(), HistoryPosition.read(in))
                : UNKNOWN;
    }
}
