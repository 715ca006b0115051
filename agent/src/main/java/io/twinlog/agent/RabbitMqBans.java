package io.twinlog.agent;

import io.twinlog.agent.RabbitMqLogins.Device;
import io.twinlog.agent.RabbitMqManagement.Connected;
import io.twinlog.agent.RabbitMqManagement.Described;
import io.twinlog.broker.Bans;
import io.twinlog.broker.Broker;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.Login;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Closes the connections whose client IDs are banned. Only RabbitMQ's statistics have those IDs. A connection that they lack goes by its user. */
final class RabbitMqBans implements AutoCloseable {
    private final Broker broker;
    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final RabbitMqLogins logins;
    private final LastUsers lastUsers;
    private final Rounds rounds = new Rounds("close RabbitMQ's banned connections", this::lookIfDue);

    /** When to look, in nanoseconds. The later looks find what was still opening, or came through another agent. */
    private final Queue<Long> looks = new ArrayDeque<>();

    /** The banned IDs for which their recent users' blank connections have been closed. Any later one has passed the ban. */
    private final Set<String> closedFor = new HashSet<>();

    private @Nullable Bans seen;
    private long seenAdditions;

    RabbitMqBans(Broker broker, RabbitMqManagement management, RabbitMqTopics topics, RabbitMqLogins logins) {
        this.broker = broker;
        this.management = management;
        this.topics = topics;
        this.logins = logins;
        this.lastUsers = new LastUsers(broker);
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
        closedFor.removeIf(client -> !bans.equals(seen) || !bans.mention(client));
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
        Map<Connected, List<String>> blank = new HashMap<>();
        for (Described each : described) {
            if (each.isBlank()) {
                blank.computeIfAbsent(each.connected(), _ -> new ArrayList<>()).add(each.name());
            } else {
                (isBanned(bans, each.device()) ? banned : spared).add(each.name());
            }
        }
        Map<String, Set<Connected>> suspects =
                lastUsersIn(blank.keySet().stream().map(Connected::vhost).collect(Collectors.toSet()), bans);
        suspects.values().stream()
                .flatMap(Set::stream)
                .distinct()
                .forEach(user -> banned.addAll(blank.getOrDefault(user, List.of())));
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
        closedFor.addAll(suspects.keySet());
    }

    /** For each newly banned ID, the users that have had it lately and that its ban covers. */
    private Map<String, Set<Connected>> lastUsersIn(Set<String> vhosts, Bans bans) {
        Map<String, Set<Connected>> found = new ConcurrentHashMap<>();
        for (String vhost : vhosts) {
            Rounds.forEach(
                    bans.clientIds().stream()
                            .filter(client -> !closedFor.contains(client))
                            .toList(),
                    client -> lastUsers.recentUsersOf(client, vhost).join().stream()
                            .filter(user -> isBanned(bans, new Device(user, client)))
                            .forEach(user -> found.computeIfAbsent(client, _ -> new HashSet<>())
                                    .add(new Connected(user, vhost))));
        }
        return found;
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
