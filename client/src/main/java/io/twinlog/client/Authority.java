package io.twinlog.client;

import io.twinlog.client.socket.ReloadingTlsContext;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** Makes the argument of {@link Options#tls} from a cluster's {@code ca.pem}. */
public final class Authority {
    private Authority() {}

    /**
     * Trusts the certificates in the file, and no others. It is read again for each new connection. A client also closes
     * its open connections to the nodes of an authority that has left the file.
     */
    public static SSLContext trusting(Path pem) throws IOException {
        return ReloadingTlsContext.of(pem);
    }
}
