package io.twinlog.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.twinlog.client.socket.Addresses;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Where a node listens when it is given a host's name. */
public final class ListenAddress {
    private ListenAddress() {}

    /**
     * Whether the host's name leads to loopback here although the other nodes are elsewhere, as with the 127.0.1.1 of
     * Debian and Ubuntu. Then the node must listen on every address, or nobody can reach it.
     */
    public static boolean isLoopbackOnlyHere(
            Address own, List<Address> others, Function<Address, InetSocketAddress> resolver) {
        boolean meantAsLoopback = own.host()
                .matches("(?i)[0-9.]+|.*:.*|(.*\\.)?localhost|localhost\\.localdomain|ip6-(localhost|loopback)");
        return !meantAsLoopback
                && isLoopback(resolver.apply(own))
                && others.stream().map(resolver).noneMatch(ListenAddress::isLoopback);
    }

    /**
     * Listens on the address. If its name also has one of the other IP version, it listens there too where it can, for
     * callers that can route only that. Closing the first channel closes both.
     */
    public static ChannelFuture bind(ServerBootstrap server, InetSocketAddress address) {
        ChannelFuture first = server.bind(address).awaitUninterruptibly();
        if (first.isSuccess()) {
            otherVersionOf(address).map(server::bind).ifPresent(second -> {
                second.awaitUninterruptibly();
                first.channel().closeFuture().addListener(_ -> Sockets.close(second.channel()));
            });
        }
        return first;
    }

    /** A node on loopback may have no credentials, so it gets no address beyond loopback. */
    private static Optional<InetSocketAddress> otherVersionOf(InetSocketAddress address) {
        try {
            return Addresses.lookUp(address.getHostString()).stream()
                    .filter(host -> host.getClass() != address.getAddress().getClass())
                    .map(host -> new InetSocketAddress(host, address.getPort()))
                    .filter(other -> isLoopback(other) == isLoopback(address))
                    .findFirst();
        } catch (UnknownHostException gone) {
            return Optional.empty();
        }
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
}
