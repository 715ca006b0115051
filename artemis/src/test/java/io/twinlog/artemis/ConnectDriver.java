package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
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

    void awaitFleet() throws IOException {
        Objects.requireNonNull(process.inputReader().readLine(), "the driver has failed");
    }

    @Override
    public void close() {
        process.destroy();
    }

    public static void main(String[] arguments) throws IOException {
        List<Socket> fleet = List.of();
        for (Scanner orders = new Scanner(System.in, UTF_8); orders.hasNextInt(); ) {
            disconnect(fleet);
            fleet = connect(orders.nextInt(), orders.nextInt(), orders.nextInt());
            System.out.println("done");
        }
    }

    private static List<Socket> connect(int port, int first, int end) throws IOException {
        List<CompletableFuture<List<Socket>>> parts = IntStream.range(0, DIALLERS)
                .mapToObj(part -> CompletableFuture.supplyAsync(
                        () -> IntStream.iterate(first + part, number -> number < end, number -> number + DIALLERS)
                                .mapToObj(number -> dial(port, "u" + number))
                                .toList(),
                        task -> new Thread(task).start()))
                .toList();
        List<Socket> fleet =
                parts.stream().flatMap(part -> part.join().stream()).toList();
        for (Socket device : fleet) {
            byte[] answer = device.getInputStream().readNBytes(ACCEPTED.length);
            if (!Arrays.equals(answer, ACCEPTED)) {
                throw new IllegalStateException("the broker answered " + Arrays.toString(answer));
            }
        }
        return fleet;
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
