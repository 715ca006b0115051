package io.twinlog.client.socket;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Looks up the hosts of nodes. A node may return at a new address, and the JVM repeats an old answer for 30 seconds. Only
 * a setting of the whole JVM changes that, which is not a library's to make. So when a name is needed again, this asks the
 * system's resolver through {@code getent}. Where that gives nothing, the JVM's answer stands.
 */
final class HostNames {
    static final HostNames SYSTEM = new HostNames(HostNames::askJvm, HostNames::askSystem);

    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    static final int MAX_NAMES = 1024;
    private static final Pattern NAME = Pattern.compile("(?!localhost$)(?![0-9.]+$)\\w[\\w.-]*");

    /** Gives nothing for a name that it does not know. */
    interface Resolver {
        List<InetAddress> lookUp(String host);
    }

    private record Answer(List<InetAddress> addresses, long at) {}

    private final Resolver cached;
    private final Resolver fresh;
    private final Map<String, Answer> answers = new ConcurrentHashMap<>();

    HostNames(Resolver cached, Resolver fresh) {
        this.cached = cached;
        this.fresh = fresh;
    }

    /** May block on a name server. */
    List<InetAddress> lookUp(String host) throws UnknownHostException {
        Answer answer = answers.get(host);
        if (answer == null || System.nanoTime() - answer.at() > FRESH_NANOS) {
            List<InetAddress> found = answer != null && NAME.matcher(host).matches() ? fresh.lookUp(host) : List.of();
            answer = new Answer(found.isEmpty() ? cached.lookUp(host) : found, System.nanoTime());
            if (answers.size() >= MAX_NAMES) {
                answers.clear();
            }
            answers.put(host, answer);
        }
        if (answer.addresses().isEmpty()) {
            throw new UnknownHostException("the host " + host + " is unknown");
        }
        return answer.addresses();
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
