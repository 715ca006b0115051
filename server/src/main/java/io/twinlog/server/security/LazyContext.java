package io.twinlog.server.security;

import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A TLS context that is made at its first use. The JDK's take a tenth of a second, and most nodes never need them. */
final class LazyContext {
    interface Maker {
        SslContext make() throws SSLException;
    }

    private final Maker maker;
    private @Nullable SslContext made;

    LazyContext(Maker maker) {
        this.maker = maker;
    }

    synchronized SslContext get() {
        try {
            made = made != null ? made : maker.make();
            return made;
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
