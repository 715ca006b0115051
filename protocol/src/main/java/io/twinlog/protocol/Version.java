package io.twinlog.protocol;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A place in the one serial order of all transactions, written {@code 3.48211}. Versions only grow. See journal/versions.md.
 *
 * @param counterpart the same place in the disk log, or zero if that is not known. It takes no part in comparisons, and only
 *     {@link #toCursor} writes it. Read it through {@link #diskIndex}
 */
public record Version(long epoch, long position, long counterpart) implements Comparable<Version> {
    public static final Version ZERO = new Version(0, 0);

    /**
     * A disk commit that a reset overtook has this position plus its place in the disk log, which puts it after all
     * else in its epoch.
     */
    public static final long END_OF_EPOCH = 1L << 62;

    public static final int BYTES = 2 * Long.BYTES;

    private static final Pattern TEXT = Pattern.compile("[0-9]{1,18}\\.([0-9]{1,18}|[1-8][0-9]{18})");
    private static final Pattern CURSOR = Pattern.compile("(" + TEXT + ")\\.(?<counterpart>[0-9]{1,18})");

    public Version(long epoch, long position) {
        this(epoch, position, 0);
    }

    /** Throws a {@link Failure} if the text is not a version. */
    public static Version parse(String text) {
        if (!TEXT.matcher(text).matches()) {
            throw ErrorCode.BAD_REQUEST.failure(Failure.quote(text) + " is not of the form EPOCH.POSITION");
        }
        int dot = text.indexOf('.');
        return new Version(Long.parseLong(text.substring(0, dot)), Long.parseLong(text.substring(dot + 1)));
    }

    /** Reads what {@link #toCursor} writes, which may be a plain version. Throws a {@link Failure} for any other text. */
    public static Version parseCursor(String text) {
        Matcher cursor = CURSOR.matcher(text);
        return cursor.matches()
                ? parse(cursor.group(1)).withCounterpart(Long.parseLong(cursor.group("counterpart")))
                : parse(text);
    }

    /** The text from which a watch resumes exactly, even if a reset came just after this version. */
    public String toCursor() {
        return counterpart == 0 ? toString() : this + "." + counterpart;
    }

    public Version withCounterpart(long known) {
        return new Version(epoch, position, known);
    }

    /** Whether a reset has erased this commit's position, so that it is only known to be no later than this. */
    public boolean isBound() {
        return position >= END_OF_EPOCH;
    }

    /** The disk commits up to this index came by this version, and no reset can move any other that did. Zero if it is not known. */
    public long diskIndex() {
        return isBound() ? position - END_OF_EPOCH : counterpart;
    }

    /**
     * For the version of a write: one that is above every earlier write of the rows that it used, and below every later write.
     * That is this version.
     *
     * @throws IllegalStateException for a {@linkplain #isBound bound}. Other writes may have read its rows both before and after it
     *     was published, and nothing says where it lay among those
     */
    public Version fencingToken() {
        if (!hasFencingToken()) {
            throw new IllegalStateException(
                    "a reset has erased the position of the commit at " + this + ". Write again to get a token");
        }
        return this;
    }

    public boolean hasFencingToken() {
        return !isBound();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Version version && compareTo(version) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(epoch) + Long.hashCode(position);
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
