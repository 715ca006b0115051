package io.twinlog.ports;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.program.Program;

/** What one session may do. Each check throws a {@link io.twinlog.protocol.Failure} for what is not allowed. */
public interface Access {
    /** Allows everything, for a node that asks for no credentials. */
    Access OPEN = unchecked("");

    static Access unchecked(String principal) {
        return new Unchecked(principal, Caps.NONE);
    }

    record Unchecked(String principal, Caps caps) implements Access {
        @Override
        public boolean isAdmin() {
            return true;
        }

        @Override
        public boolean mayRead(String table) {
            return true;
        }

        @Override
        public void check(Program program) {}

        @Override
        public void check(Command command) {}

        @Override
        public void close() {}
    }

    /** Who authenticated, or empty when no credentials are needed. Clients' records and leases belong to it. */
    String principal();

    /** Whether it may end leases that are not its own. */
    boolean isAdmin();

    /** Whether it has shown the root token, or needs no credential. */
    default boolean isRoot() {
        return principal().isEmpty();
    }

    boolean mayRead(String table);

    void check(Program program);

    /** Checks a command that has no program. */
    void check(Command command);

    /** Whether a node uses it for a credential that is confined to a tenant. Its work then tells of other tenants' rows. */
    default boolean actsForATenant() {
        return false;
    }

    default boolean writesAnyTable() {
        return true;
    }

    /** Whether a node of this cluster has vouched for the bytes. Without credentials, anybody's word counts. */
    default boolean isSealedByANode(byte[] content, String seal) {
        return principal().isEmpty();
    }

    default Caps caps() {
        return Caps.NONE;
    }

    /** The session has ended. */
    void close();
}
