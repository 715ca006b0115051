package io.twinlog.ports;

/** Checks tokens. It is quick, and safe on any thread. */
public interface Authenticator {
    Authenticator OPEN = (token, onRevoked) -> Access.OPEN;

    /**
     * Throws a {@link io.twinlog.protocol.Failure} unless the token is good.
     *
     * @param onRevoked runs, on any thread, if the credential is revoked or changed before the access is closed
     */
    Access admit(String token, Runnable onRevoked);

    /** Whether the token is unknown here, but may be one that this node has yet to hear of. */
    default boolean isUnsureOf(String token) {
        return false;
    }
}
