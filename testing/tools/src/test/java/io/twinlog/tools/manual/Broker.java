package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Arguments;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registry;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Scanner;

/** The tutorial's broker. Its arguments are the cluster's addresses, its own name, and a port for devices. */
final class Broker {
    public static void main(String[] arguments) throws IOException {
        int port = Integer.parseInt(arguments[2]);
        try (Twinlog db = Twinlog.connect(arguments[0]);
                ServerSocket devices = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            serve(db, arguments[1], devices);
        }
    }

    static void serve(Twinlog db, String name, ServerSocket devices) throws IOException {
        try (Registry registry = Registry.of(db, name)
                .check((steps, claim) ->
                        steps.get("logins", with("user", claim.arg(0))).expect(with("enabled", true)))
                .open()) {
            while (true) {
                Socket device = devices.accept();
                Scanner in = new Scanner(device.getInputStream(), UTF_8);
                PrintStream out = new PrintStream(device.getOutputStream(), true, UTF_8);
                Thread.startVirtualThread(() -> talk(registry, device, in, out));
            }
        }
    }

    /** A listener must not wait for a device that has stopped reading, since the news for the others would wait too. */
    private static void dismiss(Socket device, PrintStream out, Loss why) {
        Thread goodbye = Thread.startVirtualThread(() -> out.println("goodbye: " + why));
        Thread.startVirtualThread(() -> {
            try (device) {
                goodbye.join(1000);
            } catch (IOException | InterruptedException e) {
                System.err.println("could not close a connection: " + e);
            }
        });
    }

    /** Closing {@code out} closes the socket. */
    private static void talk(Registry registry, Socket device, Scanner in, PrintStream out) {
        try (out) {
            String clientId = in.next();
            String user = in.next();
            try {
                Admission admission = registry.admit(clientId, Arguments.of(user), why -> dismiss(device, out, why));
                out.println("welcome");
                while (in.hasNext()) {
                    out.println("heard " + in.next());
                }
                admission.registration().release();
            } catch (TwinlogException refusal) {
                out.println("refused: " + refusal.getMessage());
            }
        }
    }
}
