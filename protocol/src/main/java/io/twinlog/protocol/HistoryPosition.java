package io.twinlog.protocol;

/**
 * The disk commits of one epoch that a watcher may know of. If the cluster's history lacks any of them, its disks have gone back.
 *
 * @param diskIndex of the last one in the disk log
 */
public record HistoryPosition(HistoryId history, long diskIndex) {
    public static final HistoryPosition UNKNOWN = new HistoryPosition(HistoryId.UNKNOWN, 0);

    public ByteSink write(ByteSink out) {
        history.write(out);
        return out.writeVarLong(diskIndex);
    }

    public static HistoryPosition read(ByteSource in) {
        return new HistoryPosition(HistoryId.read(in), in.readVarLong());
    }
}
