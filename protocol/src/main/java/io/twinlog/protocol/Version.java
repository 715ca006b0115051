package io.twinlog.protocol;

import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** A place in the one serial order of all transactions, written {@code 3.48211}. Versions only grow. */
public record Version(long epoch, long position) implements Comparable<Version> {
    public static final Version ZERO = new Version(0, 0);

    /**
     * A disk commit that a reset overtook has this position plus its place in the disk log, which puts it after all
     * else in its epoch.
     */
    public static final long END_OF_EPOCH = 1L << 62;

    public static final int BYTES = 2 * Long.BYTES;

    private static final Pattern TEXT = Pattern.compile("[0-9]{1,18}\\.([0-9]{1,18}|[1-8][0-9]{18})");

    /** Throws a {@link Failure} if the text is not a version. */
    public static Version parse(String text) {
        if (!TEXT.matcher(text).matches()) {
            throw ErrorCode.BAD_REQUEST.failure(Failure.quote(text) + " is not of the form EPOCH.POSITION");
        }
        int dot = text.indexOf('.');
        return new Version(Long.parseLong(text.substring(0, dot)), Long.parseLong(text.substring(dot + 1)));
    }

    @Override
    public int compareTo(Version other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(position, other.position);
    }

    @Override
    public String toString() {
        return epoch + "." + position;
    }

    /** A form of fixed length, whose bytes sort as the versions do. */
    public byte[] toBytes() {
        return ByteBuffer.allocate(BYTES).putLong(epoch).putLong(position).array();
    }

    /** Reads that form from the start of the array. */
    public static Version fromBytes(byte[] array) {
        ByteBuffer in = ByteBuffer.wrap(array);
        return new Version(in.getLong(), in.getLong());
    }

    public void write(ByteSink out) {
        out.writeVarLong(epoch).writeVarLong(position);
    }

    public static Version read(ByteSource in) {
        return new Version(in.readVarLong(), in.readVarLong());
    }
}
