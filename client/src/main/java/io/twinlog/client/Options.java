package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.Holdings;
import io.twinlog.client.internal.Settings;
import io.twinlog.client.port.Driver;
import io.twinlog.client.socket.Addresses;
import io.twinlog.client.socket.SocketDriver;
import io.twinlog.client.socket.TokenFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** How to connect. Start from {@link Twinlog#options}. */
public final class Options {
    private final List<String> addresses;
    private List<String> readFrom = List.of();
    private Supplier<String> token = () -> "";
    private @Nullable SSLContext tls;
    private Duration timeout = Duration.ofSeconds(10);
    private boolean retryRefusals = true;
    private boolean relay;

    Options(List<String> addresses) {
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("give the address of at least one node");
        }
        this.addresses = checked(addresses);
    }

    private static List<String> checked(List<String> addresses) {
        addresses.forEach(Addresses::parse);
        return List.copyOf(addresses);
    }

    /** The nodes or replicas for reads and watches, best first. By default, one of the addresses at random. */
    public Options readFrom(List<String> nodes) {
        readFrom = checked(nodes);
        return this;
    }

    public Options token(String credential) {
        return tokenFrom(() -> credential);
    }

    /** Reads the file now and for each new connection, so that a running client can be given a new token. */
    public Options tokenFile(Path file) {
        return tokenFrom(() -> TokenFile.read(file));
    }

    /** Asks now and for each new connection, on the client's thread. If it fails later, its last token is used. */
    public Options tokenFrom(Supplier<String> source) {
        token = new TokenSource(source);
        return this;
    }

    /** Encrypts every connection, and checks that each node's certificate names its host. Null for no TLS. */
    public Options tls(@Nullable SSLContext context) {
        tls = context;
        return this;
    }

    /** How long a call may take, failovers and retries included. Ten seconds by default. */
    public Options timeout(Duration limit) {
        timeout = Calls.checkTimeout(limit);
        return this;
    }

    /** Whether to retry, with backoff, what a busy node refuses. On by default. Failovers are ridden out either way. */
    public Options retryRefusals(boolean retry) {
        retryRefusals = retry;
        return this;
    }

    /**
     * Reaches any node that is slow to answer through one of the given addresses, as a tool behind a forwarded port must. It is
     * off by default, since a relayed connection stays so, and a node relays only 128. Writes find such a way without it.
     * See journal/bugs/commands-fail-through-a-forwarded-port.md.
     */
    public Options relayIfOutOfReach() {
        relay = true;
        return this;
    }

    /** Returns at once. Calls wait, up to their deadlines, for the lock manager to be found. */
    public Twinlog connect() {
        return connect(new SocketDriver(tls, relay ? addresses : List.of()));
    }

    /** Runs the client on another clock and network, such as a simulator's. */
    public Twinlog connect(Driver driver) {
        return connect(driver, Holdings.ofOneClient());
    }

    /** Connects one of a node's own clients. */
    public Twinlog connect(Driver driver, Holdings holdings) {
        Client client = new Client(driver, new Settings(addresses, readFrom, token, retryRefusals, holdings));
        return new Twinlog(new Calls(client, timeout.toNanos(), 0, null, Call.Terms.ALWAYS, null));
    }
}
