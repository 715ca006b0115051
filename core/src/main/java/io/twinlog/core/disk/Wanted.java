package io.twinlog.core.disk;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Something that must come from the table store: one row if {@code to} is null, otherwise the start of a range. The
 * keys are the store's.
 */
public record Wanted(byte[] from, byte @Nullable [] to, int rows) {
    /** Two that ask for the same compare as equal. */
    public static final Comparator<Wanted> ORDER = Comparator.comparing(Wanted::from, Arrays::compareUnsigned)
            .thenComparing(Wanted::to, Arrays::compareUnsigned)
            .thenComparingInt(Wanted::rows);

    public void write(ByteSink out) {
        out.writeBytes(from).writeOptionalBytes(to).writeVarLong(rows);
    }

    public static Wanted read(ByteSource in) {
        return new Wanted(in.readBytes(), in.readOptionalBytes(), in.readVarInt());
    }
}
