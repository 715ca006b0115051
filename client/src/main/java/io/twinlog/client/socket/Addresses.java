package io.twinlog.client.socket;

import io.twinlog.protocol.Failure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code HOST:PORT}, and looks the host up. */
public final class Addresses {
    private static final Pattern FORM = Pattern.compile("(?:\\[([^\\]]+)]|([^\\s:,/]+)):([0-9]{1,5})");

    private Addresses() {}

    /** Looks nothing up. Throws an {@link IllegalArgumentException} if the text has another form. */
    public static InetSocketAddress parse(String address) {
        Matcher parts = FORM.matcher(address);
        if (!parts.matches()) {
            throw new IllegalArgumentException(Failure.quote(address) + " is not of the form HOST:PORT");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
    }

    /** What a host's name stands for now. May block on a name server. */
    public static List<InetAddress> lookUp(String host) throws UnknownHostException {
        return HostNames.SYSTEM.lookUp(host);
    }

    /** A name may stand for several nodes, so each attempt takes one at random, of the IP version that comes first. */
    static InetSocketAddress resolve(String address) throws UnknownHostException {
        InetSocketAddress named = parse(address);
        List<InetAddress> all = lookUp(named.getHostString());
        List<InetAddress> hosts =
                all.stream().filter(all.get(0).getClass()::isInstance).toList();
        return new InetSocketAddress(hosts.get(ThreadLocalRandom.current().nextInt(hosts.size())), named.getPort());
    }
}
