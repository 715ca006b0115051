package io.twinlog.client.socket;

import io.twinlog.protocol.Failure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code HOST:PORT}, and looks the host up. */
public final class Addresses {
    private static final Pattern FORM = Pattern.compile("(?:\\[([^\\]]+)]|([^\\s:,/]+)):([0-9]{1,5})");
    private static final Map<InetSocketAddress, Class<?>> FAILED_VERSIONS = new ConcurrentHashMap<>();
    private static final Map<String, CompletableFuture<List<InetSocketAddress>>> LOOK_UPS = new ConcurrentHashMap<>();

    private Addresses() {}

    /** Looks nothing up. Throws an {@link IllegalArgumentException} if the text has another form. */
    public static InetSocketAddress parse(String address) {
        Matcher parts = FORM.matcher(address);
        if (!parts.matches()) {
            throw new IllegalArgumentException(Failure.quote(address) + " is not of the form HOST:PORT");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
    }

    /** What a host's name stands for now, or last did. May block on a name server. */
    public static List<InetAddress> lookUp(String host) throws UnknownHostException {
        return HostNames.SYSTEM.lookUp(host);
    }

    /** Looks the hosts up in the background, since the name server may be down when a failover needs them. */
    static void prefetch(List<String> addresses) {
        addresses.stream()
                .filter(FORM.asMatchPredicate())
                .forEach(address -> HostNames.SYSTEM.prefetch(parse(address).getHostString()));
    }

    /**
     * The addresses to try now, which are all of one IP version. If a name has both and the last attempt failed, they are
     * of the other version, since this machine may be able to route only one.
     */
    public static List<InetSocketAddress> toTry(String address) throws UnknownHostException {
        InetSocketAddress named = parse(address);
        List<InetAddress> all = lookUp(named.getHostString());
        Class<?> failed = FAILED_VERSIONS.get(named);
        InetAddress first = all.stream()
                .filter(host -> host.getClass() != failed)
                .findFirst()
                .orElse(all.get(0));
        return all.stream()
                .filter(first.getClass()::isInstance)
                .map(host -> new InetSocketAddress(host, named.getPort()))
                .toList();
    }

    /** Call this for each attempt to connect that was refused or got no answer. */
    public static void noteFailure(InetSocketAddress tried) {
        if (FAILED_VERSIONS.size() >= HostNames.MAX_NAMES) {
            FAILED_VERSIONS.clear();
        }
        FAILED_VERSIONS.put(
                InetSocketAddress.createUnresolved(tried.getHostString(), tried.getPort()),
                tried.getAddress().getClass());
    }

    /**
     * A name may stand for several nodes, so each attempt takes one at random. Those who ask together share a look-up, or a
     * failover would start a thread for each client.
     */
    static CompletableFuture<InetSocketAddress> resolve(String address) {
        return LOOK_UPS.computeIfAbsent(
                        address,
                        unused -> CompletableFuture.supplyAsync(() -> lookUpOnce(address), SocketDriver.HELPERS))
                .thenApply(choices -> choices.get(ThreadLocalRandom.current().nextInt(choices.size())));
    }

    private static List<InetSocketAddress> lookUpOnce(String address) {
        try {
            return toTry(address);
        } catch (UnknownHostException e) {
            throw new CompletionException(e);
        } finally {
            var unused = LOOK_UPS.remove(address);
        }
    }
}
