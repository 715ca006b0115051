package io.twinlog.broker;

import org.jspecify.annotations.Nullable;

/**
 * What a client asks of a broker as it connects.
 *
 * @param address where it connects from, for the list of devices
 * @param takesOver whether it may displace a connection that has its ID
 * @param cleanStart whether it ends the sessions that brokers have stored for its ID
 * @param keepsSession whether this broker stores its session beyond the connection
 */
public record Request(
        String clientId,
        String user,
        byte[] password,
        @Nullable String address,
        boolean takesOver,
        boolean cleanStart,
        boolean keepsSession) {
    /** It takes over, and has nothing to do with stored sessions. */
    public Request(String clientId, String user, byte[] password, @Nullable String address) {
        this(clientId, user, password, address, true, false, false);
    }
}
