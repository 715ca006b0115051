package io.twinlog.server.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;

/**
 * Where a node listens when it is given its own host's name. Debian and Ubuntu map that name to 127.0.1.1 on the host
 * itself, while all others know it by an address of the network.
 */
public final class ListenAddress {
    private ListenAddress() {}

    /**
     * Whether the host's name leads to loopback here although the other nodes are elsewhere. Then the node must listen on
     * every address, or nobody can reach it.
     */
    public static boolean isLoopbackOnlyHere(
            Address own, List<Address> others, Function<Address, InetSocketAddress> resolver) {
        boolean meantAsLoopback = own.host()
                .matches("(?i)[0-9.]+|.*:.*|(.*\\.)?localhost|localhost\\.localdomain|ip6-(localhost|loopback)");
        return !meantAsLoopback
                && isLoopback(resolver.apply(own))
                && others.stream().map(resolver).noneMatch(ListenAddress::isLoopback);
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
}
