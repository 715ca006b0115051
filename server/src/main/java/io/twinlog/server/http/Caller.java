package io.twinlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Access;
import io.twinlog.protocol.program.Program;
import io.twinlog.server.json.Deadline;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Whoever made a request: with which credential, when, and whether they still wait. For the connection's thread only. */
final class Caller {
    private static final String BEARER = "Bearer ";

    private final Gateways gateways;
    private final String token;
    private final Deadline deadline;
    private final BooleanSupplier waits;
    private Gateways.@Nullable Gateway gateway;
    private @Nullable AnswerRoom room;
    private boolean keyed;

    Caller(Gateways gateways, HttpRequest head, long arrivedNanos, BooleanSupplier waits) {
        this.gateways = gateways;
        this.token = token(head);
        this.deadline = new Deadline(arrivedNanos, Gateways.TIMEOUT);
        this.waits = waits;
    }

    /** The bearer token, or empty. */
    static String token(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : "";
    }

    /** Throws a {@link io.twinlog.protocol.Failure} unless the credential is good. */
    void authenticate() {
        gateways.authenticate(token);
    }

    void noteKeyed() {
        keyed = true;
    }

    /** Whether the request has an idempotency key, and its route honours that. */
    boolean isKeyed() {
        return keyed;
    }

    Deadline deadline() {
        return deadline;
    }

    /** A client with the caller's rights, which sends no write once the caller has gone or its time is up. */
    Twinlog client() {
        return deadline.applyTo(untimedClient());
    }

    /** The client for a request that may name its own timeout. */
    Twinlog untimedClient() {
        return gateway().client.onlyWhile(waits);
    }

    Access access() {
        return gateway().access();
    }

    /** The same if the request has used a client, and otherwise empty. */
    String nameIfKnown() {
        return gateway == null ? "" : gateway.access().principal();
    }

    private Gateways.Gateway gateway() {
        if (gateway == null) {
            gateway = gateways.enter(token);
        }
        return gateway;
    }

    /** The same for a transaction that may write, and so must have room for its answer first. */
    Twinlog untimedWriter(@Nullable Program program) {
        releaseRoom();
        room = gateways.newAnswerRoom(program);
        return untimedClient().within(room);
    }

    /** Null unless a write has taken room for its answer. */
    @Nullable
    AnswerRoom room() {
        return room != null && room.isTaken() ? room : null;
    }

    /** The answer now counts by itself. */
    void releaseRoom() {
        if (room != null) {
            room.release();
        }
    }

    /** The request has ended. */
    void leave() {
        if (gateway != null) {
            gateway.leave();
            gateway = null;
        }
    }
}
