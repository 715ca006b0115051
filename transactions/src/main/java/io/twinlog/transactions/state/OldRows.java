package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * The memory rows that one entry replaced, as its appliers left them. Almost none are ever read, so they are never merged.
 *
 * @param shares by applier; for each of its images a length, and then the row
 * @param parts the part of each image, in the entry's order; empty if there was one applier
 */
public record OldRows(List<ByteSource> shares, byte[] parts) {
    private static final byte[] NO_PARTS = {};

    public static OldRows of(ByteSource inOrder) {
        return new OldRows(List.of(inOrder), NO_PARTS);
    }

    /** Writes what {@link #read} needs before the bytes of the shares. */
    public void writeHeader(ByteSink out) {
        out.writeBytes(parts).writeList(shares, (share, to) -> to.writeVarLong(share.remaining()));
    }

    public static OldRows read(ByteSource in) {
        byte[] parts = in.readBytes();
        return new OldRows(
                in.readList(ByteSource::readVarInt).stream().map(in::readSlice).toList(), parts);
    }

    /** The bytes that have yet to be read. */
    public long bytes() {
        return shares.stream().mapToLong(ByteSource::remaining).sum();
    }

    public void skip(int image) {
        ByteSource share = shareOf(image);
        share.skip(Math.max(share.readInt(), 0));
    }

    /** The share whose next row is that of this image. The caller reads or skips the row of each image in turn. */
    public ByteSource shareOf(int image) {
        return shares.get(shares.size() == 1 ? 0 : RowImages.ownerOf(parts[image], shares.size()));
    }
}
