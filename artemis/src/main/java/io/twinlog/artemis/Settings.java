package io.twinlog.artemis;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.policy.TopicFilter;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * The plugin's properties in {@code broker.xml}.
 *
 * @param tables what the tables' names start with
 * @param otherUsers whether later login modules may let in MQTT users that have no row. It is off by default because a guest module
 *     would then let anybody in. Turn it on while a fleet moves to Twinlog. See journal/broker-rules.md
 * @param queues the topics whose queues are shared. There are none by default, since declaring such a queue then needs Twinlog, and
 *     an exclusive one refuses standby consumers. Name those whose clients use several brokers. See journal/shared-queues.md
 */
record Settings(
        Map<String, String> properties,
        List<String> addresses,
        Optional<String> broker,
        String tables,
        Duration ttl,
        boolean otherUsers,
        List<TopicFilter> queues) {
    private static final List<String> KEYS =
            List.of("connect", "broker", "tables", "ttlMs", "timeoutMs", "tokenFile", "tlsCa", "otherUsers", "queues");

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
                millis(properties, "ttlMs", 3000),
                flag(properties, "otherUsers"),
                Stream.ofNullable(properties.get("queues"))
                        .flatMap(list -> Stream.of(list.split(",", -1)))
                        .map(Settings::queueTopics)
                        .toList());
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

    private static boolean flag(Map<String, String> properties, String key) {
        String text = properties.getOrDefault(key, "false");
        if (!text.matches("true|false")) {
            throw new IllegalArgumentException("the Twinlog plugin's " + key + " must be true or false, not " + text);
        }
        return Boolean.parseBoolean(text);
    }

    private static TopicFilter queueTopics(String text) {
        try {
            TopicPattern pattern = TopicPattern.parse(text.strip());
            if (pattern.hasNames()) {
                throw new IllegalArgumentException(text + " has a %");
            }
            return pattern.template();
        } catch (IllegalArgumentException flaw) {
            throw new IllegalArgumentException(
                    "the Twinlog plugin's queues must be MQTT filters, such as orders/#, but " + flaw.getMessage(),
                    flaw);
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
