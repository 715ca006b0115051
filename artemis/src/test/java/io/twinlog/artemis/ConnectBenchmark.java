package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Folders;
import io.twinlog.launcher.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** MQTT connects a second at one broker, with the plugin and with no security at all, in turn. Each device leaves at once. */
final class ConnectBenchmark {
    private static final int DEVICES_AT_ONCE = 256;
    private static final int SECONDS = 5;
    private static final byte[] ACCEPTED = {0x20, 2, 0, 0};

    private ConnectBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createTempDirectory("twinlog-connects");
        try (LocalCluster cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 3);
                Twinlog db = Twinlog.options(cluster.seatAddresses()).connect();
                BrokerProcess plain = new BrokerProcess(folder, "without", "");
                BrokerProcess plugged = new BrokerProcess(folder, "with", String.join(",", cluster.seatAddresses()))) {
            plain.awaitLog("The broker has started");
            plugged.awaitLog("The broker has started").awaitLog("Twinlog admits");
            db.put(
                    "mqtt_users",
                    with("name", "ada")
                            .and(
                                    "keyHash",
                                    PasswordHash.of("key".getBytes(UTF_8), PasswordHash.DEFAULT_ROUNDS)
                                            .text())
                            .and("enabled", true));
            for (int round = 0; round <= 3; round++) {
                for (BrokerProcess broker : List.of(plain, plugged)) {
                    long rate = connectsPerSecond(broker.port, round);
                    System.out.printf("%s%s the plugin: %d/s%n", round == 0 ? "warm-up " : "", broker.name, rate);
                }
            }
        } finally {
            Folders.delete(folder);
        }
    }

    private static long connectsPerSecond(int port, int round) {
        long end = System.nanoTime() + SECONDS * 1_000_000_000L;
        List<CompletableFuture<Long>> counts = IntStream.range(0, DEVICES_AT_ONCE)
                .mapToObj(lane -> CompletableFuture.supplyAsync(
                        () -> {
                            long count = 0;
                            while (System.nanoTime() < end) {
                                connect(port, "dev-" + round + "-" + lane + "-" + count++);
                            }
                            return count;
                        },
                        task -> new Thread(task).start()))
                .toList();
        return counts.stream().mapToLong(CompletableFuture::join).sum() / SECONDS;
    }

    private static void connect(int port, String clientId) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            // A reset leaves no port waiting, of which there would soon be too few.
            socket.setSoLinger(true, 0);
            socket.getOutputStream().write(connectPacket(clientId));
            byte[] answer = socket.getInputStream().readNBytes(ACCEPTED.length);
            if (!Arrays.equals(answer, ACCEPTED)) {
                throw new IllegalStateException("the broker answered " + Arrays.toString(answer));
            }
            socket.getOutputStream().write(new byte[] {(byte) 0xE0, 0});
            socket.getInputStream().readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] connectPacket(String clientId) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeShort(0x1000);
        out.writeUTF("MQTT");
        // Version 3.1.1; a user, a password and a clean session; a keep-alive of 60 s.
        out.writeInt(0x04C2003C);
        for (String field : List.of(clientId, "ada", "key")) {
            out.writeUTF(field);
        }
        byte[] packet = bytes.toByteArray();
        packet[1] = (byte) (packet.length - 2);
        return packet;
    }
}
