package io.twinlog.protocol;

/**
 * The table that a node has started a watch on, as the result of {@link Command.Watch}.
 *
 * @param madeIn as in {@link TableIdentity}
 * @param isSuccessor the watch resumes from before another table of this name was dropped, which the node no longer knows
 * @param published how far the node had got
 * @param gapThrough {@link Version#ZERO}, unless the watch's version is too old to say which table it means. A watch that has
 *     nothing else to go by must then skip to this one
 */
public record WatchTarget(
        int tableId, long madeIn, boolean isSuccessor, HistoryPosition published, Version gapThrough) {
    public static final WatchTarget UNKNOWN = new WatchTarget(0, 0, false, HistoryPosition.UNKNOWN, Version.ZERO);

    /** The same, once it is taken to be the table that the watch is meant for. */
    public WatchTarget asMeant() {
        return new WatchTarget(tableId, madeIn, false, published, gapThrough);
    }

    /** False if either is unknown. */
    public boolean differsFrom(WatchTarget other) {
        return HistoryId.differ(madeIn, other.madeIn)
                || (tableId != other.tableId && tableId != 0 && other.tableId != 0);
    }

    public byte[] encode() {
        ByteSink out = new ByteSink(48).writeVarLong(tableId).writeLong(madeIn).writeBoolean(isSuccessor);
        gapThrough.write(published.write(out));
        return out.toByteArray();
    }

    /** A node of release 0.7 leaves out the last field, and a client of that release passes over it. */
    public static WatchTarget decode(byte[] result) {
        ByteSource in = new ByteSource(result);
        return new WatchTarget(
                in.readVarInt(),
                in.readLong(),
                in.readBoolean(),
                HistoryPosition.read(in),
                in.hasRemaining() ? Version.read(in) : Version.ZERO);
    }
}
