package io.twinlog.client;

import io.twinlog.protocol.wire.Wire;
import java.util.function.Supplier;

/** A token that may change. While its source fails or is empty, as a file is while it is rewritten, the last one serves. */
final class TokenSource implements Supplier<String> {
    private final Supplier<String> source;
    private volatile String last;

    /** The first token is fetched here, so that a wrong source fails at once. */
    TokenSource(Supplier<String> source) {
        this.source = source;
        last = fetch();
    }

    private String fetch() {
        String token = source.get();
        if (token.length() > Wire.TOKEN_BYTES) {
            throw new IllegalArgumentException("a token has at most " + Wire.TOKEN_BYTES + " characters");
        }
        return token;
    }

    @Override
    public String get() {
        try {
            String token = fetch();
            if (!token.isEmpty()) {
                last = token;
            }
            return last;
        } catch (Throwable unavailable) {
            return last;
        }
    }
}
