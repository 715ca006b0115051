package io.twinlog.protocol;

/**
 * Names the history that begins at a reset. The disks may have gone back then without anybody's knowing, so counters such as a
 * schema's revision can be compared only within one history.
 *
 * @param random tells it from any other history with the same epoch. Only that of {@link #UNKNOWN} is zero
 */
public record HistoryId(long epoch, long random) {
    /** Nodes name no history below feature level 5. */
    public static final HistoryId UNKNOWN = new HistoryId(0, 0);

    /** False if either is unknown. */
    public boolean differsFrom(HistoryId other) {
        return differ(random, other.random);
    }

    /** The same for the random parts alone. */
    public static boolean differ(long one, long other) {
        return one != other && one != 0 && other != 0;
    }

    void write(ByteSink out) {
        out.writeVarLong(epoch).writeLong(random);
    }

    static HistoryId read(ByteSource in) {
        return new HistoryId(in.readVarLong(), in.readLong());
    }
}
