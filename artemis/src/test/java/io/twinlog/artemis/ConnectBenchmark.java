package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Folders;
import io.twinlog.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.activemq.artemis.utils.PasswordMaskingUtil;

/**
 * The time until a fleet that comes at once is connected, to brokers with the plugin and to stock ones in turn. Each device has a
 * user that no earlier round had. The arguments are {@code DEVICES BROKERS ROUNDS [hashed]}. With the last, both kinds have
 * Artemis's default hash, and otherwise the cheapest form that they know.
 */
final class ConnectBenchmark {
    private ConnectBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        int devices = Integer.parseInt(arguments[0]);
        int rounds = Integer.parseInt(arguments[2]);
        Path folder = Files.createTempDirectory("twinlog-connects");
        List<BrokerProcess> stock = new ArrayList<>();
        List<BrokerProcess> plugged = new ArrayList<>();
        List<ConnectDriver> drivers = new ArrayList<>();
        try (LocalCluster cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 3);
                Twinlog db = cluster.client().connect()) {
            addUsers(db, folder, devices * rounds, List.of(arguments).contains("hashed"));
            for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
                stock.add(new BrokerProcess(folder, "stock" + i, ""));
                plugged.add(new BrokerProcess(folder, "plugin" + i, String.join(",", cluster.seatAddresses())));
                drivers.add(new ConnectDriver());
            }
            stock.forEach(broker -> broker.await(BrokerProcess.State.READY));
            plugged.forEach(broker -> broker.await(BrokerProcess.State.READY));
            for (int first = 0; first < devices * rounds; first += devices) {
                System.out.println("stock " + time(stock, drivers, first, devices) + "    plugin "
                        + time(plugged, drivers, first, devices));
            }
            plugged.forEach(broker -> broker.log()
                    .lines()
                    .filter(line -> line.contains("being refused"))
                    .forEach(System.err::println));
        } finally {
            stock.forEach(BrokerProcess::close);
            plugged.forEach(BrokerProcess::close);
            drivers.forEach(ConnectDriver::close);
            Folders.delete(folder);
        }
    }

    private static void addUsers(Twinlog db, Path folder, int count, boolean hashed) throws IOException {
        List<String> names =
                IntStream.range(0, count).mapToObj(number -> "u" + number).toList();
        Map<String, String> inArtemis =
                names.parallelStream().collect(Collectors.toMap(name -> name, name -> hashed ? hashOf(name) : name));
        Files.write(
                folder.resolve("users.properties"),
                names.stream().map(name -> name + "=" + inArtemis.get(name)).toList());
        Files.writeString(folder.resolve("roles.properties"), "devices=" + String.join(",", names));
        BrokerTables.create(db, "mqtt").join();
        for (int first = 0; first < names.size(); first += 1000) {
            Steps puts = new Steps();
            for (String name : names.subList(first, Math.min(first + 1000, count))) {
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

    private static String time(List<BrokerProcess> brokers, List<ConnectDriver> drivers, int first, int devices)
            throws Exception {
        Duration before = processorTime(brokers);
        long began = System.nanoTime();
        for (int i = 0, count = brokers.size(); i < count; i++) {
            drivers.get(i)
                    .replaceFleet(brokers.get(i).port, first + devices * i / count, first + devices * (i + 1) / count);
        }
        int refusals = 0;
        try {
            for (ConnectDriver driver : drivers) {
                refusals += driver.awaitFleet();
            }
        } catch (RuntimeException failure) {
            brokers.forEach(broker -> System.err.println(broker.name + " has logged:\n" + broker.log()));
            throw failure;
        }
        String figures = "%5d ms (%5d of CPU, %d retries)"
                .formatted(
                        (System.nanoTime() - began) / 1_000_000,
                        processorTime(brokers).minus(before).toMillis(),
                        refusals);
        for (ConnectDriver driver : drivers) {
            driver.replaceFleet(0, 0, 0);
        }
        for (ConnectDriver driver : drivers) {
            driver.awaitFleet();
        }
        Thread.sleep(1000);
        return figures;
    }

    private static Duration processorTime(List<BrokerProcess> brokers) {
        return brokers.stream().map(BrokerProcess::processorTime).reduce(Duration.ZERO, Duration::plus);
    }
}
