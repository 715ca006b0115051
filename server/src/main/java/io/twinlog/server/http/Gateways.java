package io.twinlog.server.http;

import io.twinlog.client.Twinlog;
import io.twinlog.core.port.Access;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One Java client for each credential in use. Requests reach the cluster with their caller's own token, so rights are
 * checked in one place for every protocol.
 */
final class Gateways implements AutoCloseable {
    /** Long enough for a failover. */
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final int CREDENTIALS = 256;

    record Gateway(Access access, Twinlog client, Transactions transactions, Operator operator) {
        void close() {
            access.close();
            client.close();
        }
    }

    private final NodeHandle node;
    private final boolean needsCredentials;
    private final Map<String, Gateway> byToken = new ConcurrentHashMap<>();

    Gateways(NodeHandle node, boolean needsCredentials) {
        this.node = node;
        this.needsCredentials = needsCredentials;
    }

    /** Throws a {@link io.twinlog.protocol.Failure} unless the token is good. */
    void authenticate(String token) {
        if (needsCredentials && !byToken.containsKey(token)) {
            node.authenticator().admit(token, () -> {}).close();
        }
    }

    Gateway of(HttpCall call) {
        String token = needsCredentials ? call.token() : "";
        Gateway known = byToken.get(token);
        return known != null ? known : open(token);
    }

    private synchronized Gateway open(String token) {
        Gateway gateway = byToken.get(token);
        if (gateway == null) {
            if (byToken.size() >= CREDENTIALS) {
                authenticate(token);
                throw ErrorCode.OVERLOADED.failure(
                        "this node already serves " + CREDENTIALS + " credentials over HTTP");
            }
            Access access = node.authenticator().admit(token, () -> Thread.startVirtualThread(() -> forget(token)));
            Twinlog client = node.clientOptions(token).timeout(TIMEOUT).connect();
            gateway = new Gateway(access, client, new Transactions(client), new Operator(client));
            byToken.put(token, gateway);
        }
        return gateway;
    }

    private synchronized void forget(String token) {
        Gateway gateway = byToken.remove(token);
        if (gateway != null) {
            gateway.close();
        }
    }

    @Override
    public void close() {
        List.copyOf(byToken.keySet()).forEach(this::forget);
    }
}
