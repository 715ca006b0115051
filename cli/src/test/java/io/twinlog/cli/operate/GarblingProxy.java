package io.twinlog.cli.operate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Stands before one node of a test, like a faulty network card that once flips a bit in a chosen text. */
final class GarblingProxy implements AutoCloseable {
    private final ServerSocket listener;
    private final AtomicReference<String> target = new AtomicReference<>();
    private volatile BooleanSupplier isCut = () -> false;

    GarblingProxy(int port, int nodePort) throws IOException {
        listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
        Thread.ofVirtual().start(() -> {
            while (!listener.isClosed()) {
                accept(nodePort);
            }
        });
    }

    /** While that holds, no request gets through. */
    void cutWhile(BooleanSupplier condition) {
        isCut = condition;
    }

    void garbleNext(String text) {
        target.set(text);
    }

    private void accept(int nodePort) {
        try {
            Socket caller = listener.accept();
            Thread.ofVirtual().start(() -> relay(caller, nodePort));
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void relay(Socket caller, int nodePort) {
        try (caller;
                Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
            Thread.ofVirtual().start(() -> copy(node, caller, false));
            copy(caller, node, true);
        } catch (IOException nodeIsDown) {
            // The caller tries again.
        }
    }

    private void copy(Socket from, Socket to, boolean garble) {
        byte[] buffer = new byte[1 << 16];
        try (to) {
            to.setTcpNoDelay(true);
            for (int length; (length = from.getInputStream().read(buffer)) > 0 && !isCut.getAsBoolean(); ) {
                String text = target.get();
                int at = garble && text != null ? new String(buffer, 0, length, ISO_8859_1).indexOf(text) : -1;
                if (at >= 0 && target.compareAndSet(text, null)) {
                    buffer[at] ^= 1;
                }
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException closed) {
            // Closing the other side passes it on.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
