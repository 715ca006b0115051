package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One broker's devices in a {@link ConnectBenchmark}. They have a process of their own, since each needs a file descriptor. */
final class ConnectDriver implements AutoCloseable {
    private static final int DIALLERS = 4;
    private static final byte[] ACCEPTED = {0x20, 2, 0, 0};
    private static final byte[] UNAVAILABLE = {0x20, 2, 0, 3};
    private static final int MOST_TRIES = 10;

    private final Process process;

    ConnectDriver() throws IOException {
        process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ConnectDriver.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Disconnects its last devices, and connects those with these numbers. */
    void replaceFleet(int port, int first, int end) throws IOException {
        process.outputWriter().write(port + " " + first + " " + end + "\n");
        process.outputWriter().flush();
    }

    /** Returns how often a device was told to try again. */
    int awaitFleet() throws IOException {
        return Integer.parseInt(Objects.requireNonNull(process.inputReader().readLine(), "the driver has failed"));
    }

    @Override
    public void close() {
        process.destroy();
    }

    public static void main(String[] arguments) throws IOException {
        List<Socket> fleet = new ArrayList<>();
        for (Scanner orders = new Scanner(System.in, UTF_8); orders.hasNextInt(); ) {
            disconnect(fleet);
            fleet.clear();
            int port = orders.nextInt();
            List<Integer> waiting =
                    IntStream.range(orders.nextInt(), orders.nextInt()).boxed().toList();
            int refusals = 0;
            for (int tries = 0; !waiting.isEmpty(); tries++) {
                if (tries == MOST_TRIES) {
                    throw new IllegalStateException(waiting.size() + " devices are refused again and again");
                }
                waiting = connect(port, waiting, fleet);
                refusals += waiting.size();
            }
            System.out.println(refusals);
        }
    }

    /** Returns the devices that must try again. */
    private static List<Integer> connect(int port, List<Integer> devices, List<Socket> fleet) throws IOException {
        Socket[] sockets = new Socket[devices.size()];
        IntStream.range(0, DIALLERS)
                .mapToObj(part -> CompletableFuture.runAsync(
                        () -> IntStream.iterate(part, i -> i < sockets.length, i -> i + DIALLERS)
                                .forEach(i -> sockets[i] = dial(port, "u" + devices.get(i))),
                        task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
        List<Integer> refused = new ArrayList<>();
        for (int i = 0; i < sockets.length; i++) {
            byte[] answer = sockets[i].getInputStream().readNBytes(ACCEPTED.length);
            if (Arrays.equals(answer, ACCEPTED)) {
                fleet.add(sockets[i]);
            } else if (Arrays.equals(answer, UNAVAILABLE)) {
                sockets[i].close();
                refused.add(devices.get(i));
            } else {
                throw new IllegalStateException("the broker answered " + Arrays.toString(answer));
            }
        }
        return refused;
    }

    private static void disconnect(List<Socket> fleet) throws IOException {
        for (Socket device : fleet) {
            device.getOutputStream().write(new byte[] {(byte) 0xE0, 0});
        }
        for (Socket device : fleet) {
            device.getInputStream().readAllBytes();
            device.close();
        }
    }

    private static Socket dial(int port, String name) {
        try {
            Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
            // A reset leaves no port waiting, of which there would soon be too few.
            socket.setSoLinger(true, 0);
            socket.getOutputStream().write(connectPacket(name));
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] connectPacket(String name) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeShort(0x1000);
        out.writeUTF("MQTT");
        // Version 3.1.1; a user, a password and a clean session; a keep-alive of 60 s.
        out.writeInt(0x04C2003C);
        for (String field : List.of(name, name, name)) {
            out.writeUTF(field);
        }
        byte[] packet = bytes.toByteArray();
        packet[1] = (byte) (packet.length - 2);
        return packet;
    }
}
