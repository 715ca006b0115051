package io.twinlog.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback ports, for as long as this program runs. Each is held by a socket that is bound and does not listen.
 * On Linux a server can still listen there, and until it does connections are refused, but neither another launcher nor
 * an outgoing connection is given the port. They lie below the kernel's usual range, for the time after this program.
 */
public final class FreePorts {
    private static final int LOWEST = 10_000;
    private static final int HIGHEST = 20_000;
    private static final int TRIES = 100;
    private static final List<Socket> HELD = new ArrayList<>();

    private FreePorts() {}

    /** The first of {@code count} ports in a row. */
    public static int find(int count) {
        for (int i = 0; i < TRIES; i++) {
            int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count);
            if (reserve(first, count)) {
                return first;
            }
        }
        throw new LaunchException("found no " + count + " free ports between " + LOWEST + " and " + HIGHEST);
    }

    /** Takes all of them, or none. */
    static synchronized boolean reserve(int first, int count) {
        List<Socket> holders = new ArrayList<>();
        try {
            for (int port = first; port < first + count; port++) {
                Socket holder = new Socket();
                holders.add(holder);
                // Bound without reuse, so that only one claim succeeds. Reuse is then allowed, for the server.
                holder.setReuseAddress(false);
                holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                holder.setReuseAddress(true);
            }
        } catch (IOException taken) {
            release(holders);
            return false;
        }
        if (isFree(first)) {
            HELD.addAll(holders);
        } else {
            // This system lets no server share a port with its holder.
            release(holders);
        }
        return true;
    }

    /** Whether a server could listen there now. */
    public static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    private static void release(List<Socket> holders) {
        try {
            for (Socket holder : holders) {
                holder.close();
            }
        } catch (IOException e) {
            throw new LaunchException("cannot give up a port", e);
        }
    }
}
