package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * A row of the stored schema, which ends with a checksum of its own. A reset gives one seat's schema to every node, and a
 * block's checksum misses a bit that flipped before the block was made. Earlier releases pass over the seal, and write none.
 */
final class SealedRow {
    /** No power of two, so that one wrong bit in a length cannot make a seal pass for content. */
    private static final int SEAL_BYTES = 1 + Integer.BYTES;

    private SealedRow() {}

    static byte[] seal(ByteSink content) {
        content.writeByte(0);
        return content.writeInt(sum(content.array(), content.size())).toByteArray();
    }

    static boolean isSealed(byte[] row) {
        int summed = row.length - Integer.BYTES;
        return row.length >= SEAL_BYTES && new ByteSource(row, summed, Integer.BYTES).readInt() == sum(row, summed);
    }

    /** Throws a {@link MalformedException} unless the row has the right seal, or is whole and has none. */
    static void check(byte[] row, Function<ByteSource, ?> reader) {
        if (!isSealed(row) && !isBare(new ByteSource(row), reader)) {
            throw new MalformedException("the stored schema fails its checksum");
        }
    }

    private static boolean isBare(ByteSource row, Function<ByteSource, ?> reader) {
        try {
            var _ = reader.apply(row);
            return !row.hasRemaining();
        } catch (MalformedException | Failure | IllegalArgumentException unreadable) {
            return false;
        }
    }

    private static int sum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
