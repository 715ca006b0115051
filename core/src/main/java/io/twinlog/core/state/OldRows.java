package io.twinlog.core.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * The memory rows that one entry replaced, as its appliers left them. Almost none are ever read, so they are put in order only then.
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

    /** In the order of the entry's images. It uses up the shares. */
    public ByteSource inOrder() {
        if (shares.size() == 1) {
            return shares.getFirst();
        }
        ByteSink merged =
                new ByteSink(shares.stream().mapToInt(ByteSource::remaining).sum());
        for (byte part : parts) {
            ByteSource share = shares.get(RowImages.ownerOf(part, shares.size()));
            int start = share.position();
            share.skip(Math.max(share.readInt(), 0));
            merged.writeRaw(share.array(), start, share.position() - start);
        }
        return new ByteSource(merged.array(), 0, merged.size());
    }
}
