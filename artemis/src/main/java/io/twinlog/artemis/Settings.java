package io.twinlog.artemis;

import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * The plugin's properties in {@code broker.xml}.
 *
 * @param name what the tables' names start with
 */
record Settings(
        Map<String, String> properties, List<Entrance> entrances, Optional<String> broker, String name, Duration ttl) {
    /** The options of a client that tries this address first. A client keeps to the cluster that it meets first. */
    record Entrance(String address, Options client) {}

    private static final List<String> KEYS =
            List.of("connect", "broker", "tables", "ttlMs", "timeoutMs", "tokenFile", "tlsCa");

    static Settings read(Map<String, String> properties) {
        for (String key : properties.keySet()) {
            if (!KEYS.contains(key)) {
                throw new IllegalArgumentException("the Twinlog plugin has no property " + key + ", only " + KEYS);
            }
        }
        String addresses = properties.get("connect");
        if (addresses == null) {
            throw new IllegalArgumentException("the Twinlog plugin needs the property connect, as HOST:PORT,...");
        }
        List<String> inOrder = new ArrayList<>(List.of(addresses.strip().split("\\s*,\\s*", -1)));
        List<Entrance> entrances = new ArrayList<>();
        while (entrances.size() < inOrder.size()) {
            entrances.add(new Entrance(inOrder.get(0), client(inOrder, properties)));
            Collections.rotate(inOrder, -1);
        }
        return new Settings(
                properties,
                entrances,
                Optional.ofNullable(properties.get("broker")),
                properties.getOrDefault("tables", "mqtt"),
                millis(properties, "ttlMs", 3000));
    }

    /**
     * A seat of a cluster that was given up may run on. So the next try begins at the node that refused, or else at another.
     *
     * @param seats the addresses of that cluster, of which {@code connect} may name only some
     */
    Entrance after(Entrance last, String refusal, List<String> seats) {
        return entrances.stream()
                .filter(entrance -> refusal.contains(entrance.address + ":"))
                .findFirst()
                .or(() -> seats.stream()
                        .filter(seat -> refusal.contains(seat + ":"))
                        .findFirst()
                        .map(this::entranceAt))
                .orElse(entrances.get((entrances.indexOf(last) + 1) % entrances.size()));
    }

    private Entrance entranceAt(String seat) {
        List<String> addresses = new ArrayList<>(List.of(seat));
        entrances.forEach(given -> addresses.add(given.address));
        return new Entrance(seat, client(addresses, properties));
    }

    private static Options client(List<String> addresses, Map<String, String> properties) {
        Options client = Twinlog.options(addresses).timeout(millis(properties, "timeoutMs", 5000));
        Optional.ofNullable(properties.get("tokenFile")).map(Path::of).ifPresent(client::tokenFile);
        Optional.ofNullable(properties.get("tlsCa")).ifPresent(file -> client.tls(trusting(file)));
        return client;
    }

    private static SSLContext trusting(String file) {
        try {
            return Authority.trusting(Path.of(file));
        } catch (IOException e) {
            throw new IllegalArgumentException("the Twinlog plugin cannot use its tlsCa: " + e.getMessage(), e);
        }
    }

    private static Duration millis(Map<String, String> properties, String key, int otherwise) {
        String text = properties.getOrDefault(key, Integer.toString(otherwise));
        if (!text.matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException(
                    "the Twinlog plugin's " + key + " must be a positive number of milliseconds, not " + text);
        }
        return Duration.ofMillis(Integer.parseInt(text));
    }
}
