package io.twinlog.server.embedded;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Addresses on loopback at which nothing listens. */
final class FreeAddresses {
    /** Outgoing connections come from 127.0.0.1, so none can take one of these ports meanwhile. */
    private static final String HOST = "127.0.0.2";

    private FreeAddresses() {}

    static List<String> take(int count) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        while (sockets.size() < count) {
            sockets.add(new ServerSocket(0, 1, InetAddress.getByName(HOST)));
        }
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        return sockets.stream()
                .map(socket -> HOST + ":" + socket.getLocalPort())
                .toList();
    }
}
