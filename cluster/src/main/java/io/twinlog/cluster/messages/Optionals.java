package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a value that may be absent. */
public final class Optionals {
    private Optionals() {}

    public static <T> void write(@Nullable T value, BiConsumer<T, ByteSink> writer, ByteSink out) {
        out.writeBoolean(value != null);
        if (value != null) {
            writer.accept(value, out);
        }
    }

    public static <T> @Nullable T read(ByteSource in, Function<ByteSource, T> reader) {
        return in.readBoolean() ? reader.apply(in) : null;
    }
}
