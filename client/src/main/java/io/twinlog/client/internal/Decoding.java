package io.twinlog.client.internal;

import io.twinlog.protocol.Schema;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the watches that get one batch share its decoded form. Threads that come together each decode it, so none waits. */
public final class Decoding {
    private record Made(Schema names, Object value) {}

    private volatile @Nullable Made made;

    public <T> T under(Schema names, Class<T> type, Supplier<T> decode) {
        Made known = made;
        if (known == null || !known.names.equals(names)) {
            known = new Made(names, decode.get());
            made = known;
        }
        return type.cast(known.value);
    }
}
