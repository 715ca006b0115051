package io.twinlog.artemis;

import io.twinlog.broker.BrokerTables;
import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * The plugin's properties in {@code broker.xml}.
 *
 * @param tables what the tables' names start with
 */
record Settings(
        Map<String, String> properties, List<String> addresses, Optional<String> broker, String tables, Duration ttl) {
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
        Settings settings = new Settings(
                properties,
                List.of(addresses.strip().split("\\s*,\\s*", -1)),
                Optional.ofNullable(properties.get("broker")),
                properties.getOrDefault("tables", BrokerTables.DEFAULT),
                millis(properties, "ttlMs", 3000));
        var unusedButChecked = settings.client(settings.addresses);
        return settings;
    }

    Options client(List<String> inOrder) {
        Options client = Twinlog.options(inOrder).timeout(millis(properties, "timeoutMs", 5000));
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
