package io.twinlog.client.socket;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the hosts of nodes. A node may return at a new address, and the JVM repeats an old answer for 30 seconds. Only
 * a setting of the whole JVM changes that, which is not a library's to make. So when a name is needed again, this asks the
 * system's resolver through {@code getent}. Where that gives nothing, the JVM's answer stands.
 *
 * <p>A name keeps its last good addresses while the name server fails or is slow.
 */
final class HostNames {
    static final HostNames SYSTEM = new HostNames(HostNames::askJvm, HostNames::askSystem, Duration.ofMillis(50));

    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    static final int MAX_NAMES = 1024;
    private static final Pattern NAME = Pattern.compile("(?!localhost$)(?![0-9.]+$)\\w[\\w.-]*");

    /** Gives nothing for a name that it does not know. */
    interface Resolver {
        List<InetAddress> lookUp(String host);
    }

    private final Resolver cached;
    private final Resolver fresh;
    private final long patienceNanos;
    /** The name that was needed longest ago comes first. */
    private final Map<String, Name> names = new LinkedHashMap<>(16, 0.75f, true);

    /** @param patience how long a look-up is waited for, if an earlier one has given addresses */
    HostNames(Resolver cached, Resolver fresh, Duration patience) {
        this.cached = cached;
        this.fresh = fresh;
        this.patienceNanos = patience.toNanos();
    }

    /** Blocks on a name server only if the name has never had an address. */
    List<InetAddress> lookUp(String host) throws UnknownHostException {
        List<InetAddress> found =
                NAME.matcher(host).matches() ? name(host).addresses().join() : cached.lookUp(host);
        if (found.isEmpty()) {
            throw new UnknownHostException("the host " + host + " is unknown");
        }
        return found;
    }

    /** Starts the first look-up of a name, so that it has addresses by the time that they are needed. */
    synchronized void prefetch(String host) {
        if (!names.containsKey(host) && NAME.matcher(host).matches()) {
            var unused = name(host).addresses();
        }
    }

    private synchronized Name name(String host) {
        Name name = names.computeIfAbsent(host, Name::new);
        if (names.size() > MAX_NAMES) {
            names.remove(names.keySet().iterator().next());
        }
        return name;
    }

    /** It has one look-up at a time. */
    private final class Name {
        private final String host;
        private List<InetAddress> lastGood = List.of();
        private @Nullable CompletableFuture<List<InetAddress>> answer;
        private boolean asking;
        private long answeredAt;
        /** If so, what the JVM remembers is older than the last good answer. */
        private volatile boolean systemHasAnswered;

        Name(String host) {
            this.host = host;
        }

        synchronized CompletableFuture<List<InetAddress>> addresses() {
            if (answer != null && (asking || System.nanoTime() - answeredAt <= FRESH_NANOS)) {
                return asking ? answer : CompletableFuture.completedFuture(lastGood);
            }
            boolean again = answer != null;
            answer = CompletableFuture.supplyAsync(() -> ask(again), SocketDriver.HELPERS)
                    .exceptionally(failure -> List.of())
                    .thenApplyAsync(this::keep, SocketDriver.HELPERS)
                    .copy();
            asking = true;
            return lastGood.isEmpty()
                    ? answer
                    : answer.completeOnTimeout(lastGood, patienceNanos, TimeUnit.NANOSECONDS);
        }

        private List<InetAddress> ask(boolean again) {
            List<InetAddress> found = again ? fresh.lookUp(host) : List.of();
            if (!found.isEmpty()) {
                systemHasAnswered = true;
            }
            return systemHasAnswered ? found : cached.lookUp(host);
        }

        private synchronized List<InetAddress> keep(List<InetAddress> found) {
            asking = false;
            answeredAt = System.nanoTime();
            lastGood = found.isEmpty() ? lastGood : found;
            return lastGood;
        }
    }

    private static List<InetAddress> askJvm(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException unknown) {
            return List.of();
        }
    }

    /** Gives nothing in a JVM that keeps no answers, or that has a list of hosts in place of the system's resolver. */
    static List<InetAddress> askSystem(String host) {
        if ("0".equals(Security.getProperty("networkaddress.cache.ttl"))
                || System.getProperty("jdk.net.hosts.file") != null) {
            return List.of();
        }
        ProcessBuilder getent =
                new ProcessBuilder("getent", "ahosts", host).redirectError(ProcessBuilder.Redirect.DISCARD);
        List<InetAddress> found = new ArrayList<>();
        try (BufferedReader lines = getent.start().inputReader()) {
            for (String number : lines.lines()
                    .map(line -> line.split("\\s", 2)[0])
                    .distinct()
                    .toList()) {
                // The name stays with the address, because TLS checks the certificate against it.
                found.add(InetAddress.getByAddress(
                        host, InetAddress.getByName(number).getAddress()));
            }
        } catch (IOException noGetent) {
            return List.of();
        }
        Comparator<InetAddress> ipv4First = Comparator.comparingInt(address -> address.getAddress().length);
        found.sort(Boolean.getBoolean("java.net.preferIPv6Addresses") ? ipv4First.reversed() : ipv4First);
        return found;
    }
}
