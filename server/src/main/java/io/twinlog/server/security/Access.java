package io.twinlog.server.security;

import io.twinlog.protocol.Request;

/** What one client connection may do. Only that connection's I/O thread calls {@link #check}. */
public interface Access {
    /** For a node that asks for no credentials. */
    Access OPEN = new Access() {
        @Override
        public String principal() {
            return "";
        }

        @Override
        public boolean isAdmin() {
            return true;
        }

        @Override
        public void check(Request request) {}

        @Override
        public void close() {}
    };

    String principal();

    boolean isAdmin();

    /** Sees every request in order, and throws a {@link io.twinlog.protocol.Failure} for a call that is not allowed. */
    void check(Request request);

    /** The connection has ended. */
    void close();
}
