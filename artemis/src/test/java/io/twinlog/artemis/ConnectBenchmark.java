package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Steps;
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
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.activemq.artemis.utils.PasswordMaskingUtil;

/**
 * The time until a fleet that comes at once is connected, to a broker with the plugin and to a stock one in turn. Each device has a
 * user that no earlier round had. With the argument {@code hashed} both brokers have Artemis's default hash, and otherwise the
 * cheapest form that they know.
 */
final class ConnectBenchmark {
    private static final int DEVICES = 10_000;
    private static final int ROUNDS = 6;
    private static final int DIALLERS = 4;
    private static final byte[] ACCEPTED = {0x20, 2, 0, 0};

    private ConnectBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createTempDirectory("twinlog-connects");
        try (LocalCluster cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 3);
                Twinlog db = cluster.client().connect()) {
            addUsers(db, folder, List.of(arguments).contains("hashed"));
            try (BrokerProcess stock = new BrokerProcess(folder, "stock", "");
                    BrokerProcess plugged =
                            new BrokerProcess(folder, "plugin", String.join(",", cluster.seatAddresses()))) {
                stock.awaitLog("The broker has started");
                plugged.awaitLog("The broker has started").awaitLog("Twinlog admits");
                for (int round = 0; round < ROUNDS; round++) {
                    System.out.println(time(stock, round) + "    " + time(plugged, round));
                }
            }
        } finally {
            Folders.delete(folder);
        }
    }

    private static void addUsers(Twinlog db, Path folder, boolean hashed) throws IOException {
        List<String> names = IntStream.range(0, DEVICES * ROUNDS)
                .mapToObj(number -> "u" + number)
                .toList();
        Map<String, String> inArtemis =
                names.parallelStream().collect(Collectors.toMap(name -> name, name -> hashed ? hashOf(name) : name));
        Files.write(
                folder.resolve("users.properties"),
                names.stream().map(name -> name + "=" + inArtemis.get(name)).toList());
        Files.writeString(folder.resolve("roles.properties"), "devices=" + String.join(",", names));
        BrokerTables.create(db, "mqtt").join();
        for (int first = 0; first < names.size(); first += 1000) {
            Steps puts = new Steps();
            for (String name : names.subList(first, first + 1000)) {
                String hash = hashed
                        ? inArtemis.get(name).replaceAll("ENC\\((.*:.{40})[^:]*\\)", "pbkdf2-sha1:$1")
                        : PasswordHash.fingerprint(name.getBytes(UTF_8));
                puts.put(
                                "mqtt_users",
                                with("name", name)
                                        .and("keyHash", hash)
                                        .and("enabled", true)
                                        .and("roles", "devices"))
                        .quiet();
            }
            db.run(puts);
        }
    }

    private static String hashOf(String password) {
        try {
            return PasswordMaskingUtil.getHashProcessor().hash(password);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static String time(BrokerProcess broker, int round) throws Exception {
        Duration before = broker.processorTime();
        long began = System.nanoTime();
        List<CompletableFuture<List<Socket>>> parts = IntStream.range(0, DIALLERS)
                .mapToObj(part -> CompletableFuture.supplyAsync(
                        () -> IntStream.range(0, DEVICES / DIALLERS)
                                .mapToObj(i -> dial(broker.port, "u" + (round * DEVICES + i * DIALLERS + part)))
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
        String figures = "%s %5d ms, %5d ms of processor time"
                .formatted(
                        broker.name,
                        (System.nanoTime() - began) / 1_000_000,
                        broker.processorTime().minus(before).toMillis());
        for (Socket device : fleet) {
            device.getOutputStream().write(new byte[] {(byte) 0xE0, 0});
        }
        for (Socket device : fleet) {
            device.getInputStream().readAllBytes();
            device.close();
        }
        Thread.sleep(2000);
        return figures;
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
