package io.twinlog.server.http;

import io.netty.channel.EventLoop;
import io.twinlog.client.Twinlog;
import io.twinlog.client.internal.Holdings;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.program.Program;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The Java clients of one HTTP thread, one for each credential in use. Requests reach the cluster with their caller's
 * own token, so rights are checked in one place for every protocol. Only that thread uses it.
 */
final class Gateways {
    /** Long enough for a failover. */
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** For an operator's reports and a site's orders, which are wanted most when the node is busiest. */
    static final Duration OPERATORS_TIMEOUT = Duration.ofSeconds(10);

    /** A client that nobody has used for this many calls of {@link #closeIdle} is closed. */
    private static final int IDLE_LOOKS = 60;

    final class Gateway {
        final Twinlog client;
        private final String token;
        private final Access access;
        private int requests;
        private int idleLooks;

        private Gateway(String token, Access access, Twinlog client) {
            this.token = token;
            this.access = access;
            this.client = client;
        }

        Access access() {
            return access;
        }

        void leave() {
            if (--requests == 0 && superseded.contains(this)) {
                close(this);
            }
        }
    }

    private final NodeHandle node;
    private final EventLoop thread;
    private final Holdings holdings;
    private final AnswerRoom.Shared answers;
    private final int limit;
    private final boolean needsCredentials;
    /** The one that was used last comes last. */
    private final Map<String, Gateway> byToken = new LinkedHashMap<>(16, 0.75f, true);

    /** Those whose credential has changed, and that still have requests. They take no new ones. */
    private final Set<Gateway> superseded = new HashSet<>();

    Gateways(NodeHandle node, EventLoop thread, Holdings holdings, AnswerRoom.Shared answers, int limit) {
        this.node = node;
        this.thread = thread;
        this.holdings = holdings;
        this.answers = answers;
        this.limit = limit;
        this.needsCredentials = node.authenticator() != Authenticator.OPEN;
    }

    AnswerRoom newAnswerRoom(@Nullable Program program) {
        return new AnswerRoom(answers, program);
    }

    Authenticator authenticator() {
        return node.authenticator();
    }

    /** Throws a {@link io.twinlog.protocol.Failure} unless the token is good. */
    void authenticate(String token) {
        if (needsCredentials && !byToken.containsKey(token)) {
            node.authenticator().admit(token, () -> {}).close();
        }
    }

    /** The gateway stays open until the request leaves it. */
    Gateway enter(String givenToken) {
        String token = needsCredentials ? givenToken : "";
        Gateway gateway = byToken.get(token);
        gateway = gateway != null ? gateway : open(token);
        gateway.requests++;
        gateway.idleLooks = 0;
        return gateway;
    }

    private Gateway open(String token) {
        if (byToken.size() + superseded.size() >= limit) {
            authenticate(token);
            close(byToken.values().stream()
                    .filter(gateway -> gateway.requests == 0)
                    .findFirst()
                    .orElseThrow(() -> ErrorCode.OVERLOADED.failure(
                            "this node is serving as many credentials at once over HTTP as it can")));
        }
        Access access = node.authenticator().admit(token, () -> thread.execute(() -> onChanged(token)));
        Twinlog client = node.clients()
                .options()
                .token(token)
                .timeout(TIMEOUT)
                .connect(node.clients().driverOn(thread), holdings);
        Gateway gateway = new Gateway(token, access, client);
        byToken.put(token, gateway);
        return gateway;
    }

    /** The nodes make its client connect again, and judge it anew. So its requests go on if the credential is still good. */
    private void onChanged(String token) {
        Gateway gateway = byToken.remove(token);
        if (gateway != null && gateway.requests == 0) {
            close(gateway);
        } else if (gateway != null) {
            superseded.add(gateway);
        }
    }

    void closeIdle() {
        List.copyOf(byToken.values()).forEach(gateway -> {
            if (gateway.requests == 0 && ++gateway.idleLooks >= IDLE_LOOKS) {
                close(gateway);
            }
        });
    }

    void closeAll() {
        List.copyOf(byToken.values()).forEach(this::close);
        List.copyOf(superseded).forEach(this::close);
    }

    private void close(Gateway gateway) {
        byToken.remove(gateway.token, gateway);
        superseded.remove(gateway);
        gateway.access.close();
        gateway.client.close();
    }
}
