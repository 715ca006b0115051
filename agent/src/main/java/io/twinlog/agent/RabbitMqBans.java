package io.twinlog.agent;

import io.twinlog.agent.RabbitMqLogins.Device;
import io.twinlog.agent.RabbitMqManagement.Described;
import io.twinlog.broker.Bans;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Login;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Closes the connections whose client IDs are banned. Only RabbitMQ's statistics have those IDs, and they lack the newest connections. */
final class RabbitMqBans implements AutoCloseable {
    private final Broker broker;
    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final RabbitMqLogins logins;
    private final Rounds rounds = new Rounds("close RabbitMQ's banned connections", this::lookIfDue);

    /** When to look, in nanoseconds. The later looks find what was still opening, or came through another agent. */
    private final Queue<Long> looks = new ArrayDeque<>();

    private @Nullable Bans seen;
    private long seenAdditions;

    RabbitMqBans(Broker broker, RabbitMqManagement management, RabbitMqTopics topics, RabbitMqLogins logins) {
        this.broker = broker;
        this.management = management;
        this.topics = topics;
        this.logins = logins;
    }

    void start() {
        rounds.start();
    }

    private void lookIfDue() {
        Bans bans = broker.bans().join();
        long additions = bans.additions();
        if (additions > 0 && (!bans.equals(seen) || additions != seenAdditions)) {
            long now = System.nanoTime();
            looks.clear();
            List.of(Duration.ZERO, RabbitMqVisitors.USUAL_LAG, RabbitMqVisitors.LONGEST_LAG)
                    .forEach(pause -> looks.add(now + pause.toNanos()));
        }
        seen = bans;
        seenAdditions = additions;
        if (!looks.isEmpty() && System.nanoTime() - looks.element() >= 0) {
            closeBanned(bans);
            looks.remove();
        }
    }

    private void closeBanned(Bans bans) {
        List<Described> described = management.described();
        Set<String> spared = new HashSet<>();
        Set<String> banned = new HashSet<>();
        described.forEach(each -> (isBanned(bans, each.device()) ? banned : spared).add(each.name()));
        List<Device> recent = logins.recentDevices().stream()
                .filter(device -> isBanned(bans, device))
                .toList();
        for (Device device : recent) {
            Set<String> open = management.connectionsOf(device.user());
            if (described.stream().noneMatch(each -> device.equals(each.device()) && open.contains(each.name()))) {
                // It can be any of its user's connections that have no statistics yet.
                banned.addAll(
                        open.stream().filter(name -> !spared.contains(name)).collect(Collectors.toSet()));
            }
        }
        Rounds.forEach(banned, management::closeConnection);
        recent.forEach(logins.recentDevices()::remove);
    }

    /** A user without a row is RabbitMQ's own. */
    private boolean isBanned(Bans bans, @Nullable Device device) {
        if (device == null || !bans.mention(device.client())) {
            return false;
        }
        Login login = topics.user(device.user()).join().login();
        return login.roles().isPresent() && bans.cover(device.client(), login);
    }

    @Override
    public void close() {
        rounds.close();
    }
}
