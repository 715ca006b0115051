package io.twinlog.server.transport;

import io.twinlog.protocol.Failure;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@code host:port}, with an IPv6 host in brackets. */
public record Address(String host, int port) {
    private static final Pattern TEXT = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9_.-]+)):([0-9]{1,5})");

    public static Address parse(String text) {
        Matcher parts = TEXT.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port < 1 || port > 0xFFFF) {
            throw new IllegalArgumentException(Failure.quote(text) + " is not of the form HOST:PORT");
        }
        return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), port);
    }

    public static Address of(InetSocketAddress address) {
        return new Address(address.getHostString(), address.getPort());
    }

    /** May block on a name server. The result is unresolved if the name is unknown. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
