package io.twinlog.transactions.admission;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.locks.Origin;
import java.util.concurrent.CompletableFuture;

/** A session as the loop sees it. Whatever is asked here is done by the session's worker, in order. */
public interface ClientConnection {
    /** Does nothing once the session is closed. */
    void send(Reply reply);

    /** The call's failure, which is sent next, does not leave until its note for the audit trail has been kept. */
    default void holdRefusal(long sequence, CompletableFuture<?> noteKept) {}

    /** Answers an attach. From that answer on, the worker runs the client's calls under the binding. */
    void bind(SessionBinding binding, Reply.Attached answer);

    /** True while the client is not taking its replies, or the node has no room for more. */
    boolean congested();

    /** Whether it may be sent one answer that it asks for. Others' unread replies seldom stand in the way of that. */
    default boolean hasRoomForAnswer() {
        return !congested();
    }

    /** The version in the last welcome that it was sent. */
    default int protocolVersion() {
        return Wire.LOWEST_VERSION;
    }

    /** Who authenticated, or empty when no credentials are needed. Clients' records and leases belong to it. */
    String principal();

    /** Whether it may end leases that are not its own. */
    boolean isAdmin();

    /** What its token was found to allow. */
    default Access access() {
        return Access.unchecked(principal());
    }

    default Origin origin() {
        return new Origin(principal(), "", 0);
    }

    /** Any thread may ask. */
    default boolean mayRead(String table) {
        return isAdmin();
    }

    /** Closes it after the replies so far. */
    void close();

    /** Stands in front of a connection while an operator's request is answered. */
    abstract class Forwarding implements ClientConnection {
        private final ClientConnection connection;

        protected Forwarding(ClientConnection connection) {
            this.connection = connection;
        }

        @Override
        public void send(Reply reply) {
            connection.send(reply);
        }

        @Override
        public void bind(SessionBinding binding, Reply.Attached answer) {
            connection.bind(binding, answer);
        }

        @Override
        public boolean congested() {
            return connection.congested();
        }

        @Override
        public String principal() {
            return connection.principal();
        }

        @Override
        public boolean isAdmin() {
            return connection.isAdmin();
        }

        @Override
        public Access access() {
            return connection.access();
        }

        @Override
        public Origin origin() {
            return connection.origin();
        }

        @Override
        public boolean mayRead(String table) {
            return connection.mayRead(table);
        }

        @Override
        public void close() {
            connection.close();
        }
    }
}
