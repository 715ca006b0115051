package io.twinlog.server.transport;

import io.twinlog.client.socket.Addresses;
import io.twinlog.protocol.Failure;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** A {@code host:port}, with an IPv6 host in brackets. */
public record Address(String host, int port) {
    public static Address parse(String text) {
        Address address = of(Addresses.parse(text));
        if (address.port == 0) {
            throw new IllegalArgumentException(Failure.quote(text) + " has no port");
        }
        return address;
    }

    public static Address of(InetSocketAddress address) {
        return new Address(address.getHostString(), address.getPort());
    }

    /** May block on a name server. The result is unresolved if the name is unknown. */
    public InetSocketAddress resolve() {
        try {
            return new InetSocketAddress(Addresses.lookUp(host).getFirst(), port);
        } catch (UnknownHostException unknown) {
            return InetSocketAddress.createUnresolved(host, port);
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
