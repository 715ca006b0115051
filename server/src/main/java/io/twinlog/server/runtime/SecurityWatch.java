package io.twinlog.server.runtime;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.server.admin.SecurityStatus;
import io.twinlog.server.http.NodeHandle;
import io.twinlog.server.security.RootHashes;
import io.twinlog.server.security.Tls;
import io.twinlog.server.transport.Address;
import io.twinlog.server.transport.SeatProbe.Finding;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads a node's certificate, key, authority and root hashes when their files change, and keeps checking that a
 * restarted node could rejoin: that those files are good, and that each seat takes a new connection.
 */
final class SecurityWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SecurityWatch.class);
    private static final int SECONDS_BETWEEN_PROBES = 5;
    private static final int SECONDS_BETWEEN_WARNINGS = 3600;
    private static final Duration NOTICE = Duration.ofDays(30);

    private final ServerSettings settings;
    private final @Nullable Tls tls;
    private final @Nullable RootHashes rootHashes;
    private final Map<String, Finding> findings = new ConcurrentHashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("security").daemon().factory());
    private volatile String fileProblem = "";
    private long seconds;

    /** What it needs of the running node. */
    record Hooks(
            NodeHandle handle,
            Function<String, CompletableFuture<Finding>> probe,
            Consumer<List<String>> onRootHashes,
            Consumer<Throwable> onBug) {}

    SecurityWatch(ServerSettings settings) {
        this.settings = settings;
        tls = settings.tls();
        rootHashes = settings.rootHashes();
    }

    void start(Hooks node) {
        var _ = thread.scheduleWithFixedDelay(() -> lookOrReport(node), 0, 1, TimeUnit.SECONDS);
    }

    List<String> rootHashes() {
        return rootHashes == null ? List.of() : rootHashes.current();
    }

    boolean couldRestart() {
        return fileProblem.isEmpty() && !status().hasExpired();
    }

    /** The executor would keep the error to itself, and never look again. */
    private void lookOrReport(Hooks node) {
        try {
            look(node);
        } catch (RuntimeException | Error bug) {
            node.onBug.accept(bug);
        }
    }

    private void look(Hooks node) {
        boolean renewed = reload();
        node.onRootHashes.accept(rootHashes());
        boolean urgent = renewed || seconds == 0 || !status().troubleBySeat().isEmpty();
        if (urgent || seconds % SECONDS_BETWEEN_PROBES == 0) {
            var _ = node.handle
                    .onLoop(running -> running.cluster().status())
                    .thenAcceptAsync(cluster -> probe(cluster, node, urgent), thread);
        }
        if (tls != null
                && seconds % SECONDS_BETWEEN_WARNINGS == 0
                && tls.expires().isBefore(Instant.now().plus(NOTICE))) {
            LOG.warn(
                    "This node's certificate is good only until {}; renew it with 'twinlog certs --renew'",
                    tls.expires());
        }
        seconds++;
    }

    /** Returns whether the node has taken up new TLS files. */
    private boolean reload() {
        boolean renewed = false;
        String problem = "";
        try {
            if (rootHashes != null) {
                rootHashes.reload();
            }
        } catch (IOException e) {
            problem = describe(e);
        }
        try {
            if (tls != null
                    && tls.reload(
                            Address.parse(settings.cluster().self().address()).host())) {
                LOG.info("Took up new TLS files, which are good until {}", tls.expires());
                renewed = true;
            }
        } catch (IOException e) {
            problem = describe(e);
        }
        if (!problem.isEmpty() && !problem.equals(fileProblem)) {
            LOG.warn("The node goes on with the files that it last read, and could not start again: {}", problem);
        }
        fileProblem = problem;
        return renewed;
    }

    private static String describe(IOException error) {
        return error instanceof FileSystemException unreadable
                ? "cannot read " + unreadable.getFile()
                : Objects.requireNonNullElse(error.getMessage(), error.toString());
    }

    private void probe(ClusterStatus cluster, Hooks node, boolean urgent) {
        Map<String, String> addresses = new TreeMap<>();
        cluster.seats().forEach(seat -> addresses.put(seat.name(), seat.address()));
        if (addresses.isEmpty()) {
            settings.cluster().seats().forEach(seat -> addresses.put(seat.name(), seat.address()));
        }
        addresses.remove(cluster.node());
        // A node with no such files has nothing that can go bad. It asks only to learn why a seat is silent.
        if (tls == null && rootHashes == null && cluster.ready()) {
            cluster.seats().stream()
                    .filter(seat -> seat.contact() == ClusterStatus.Contact.HEARD || cluster.replicaSource() != null)
                    .forEach(seat -> addresses.remove(seat.name()));
        }
        findings.keySet().retainAll(addresses.keySet());
        addresses.forEach((seat, address) -> {
            var _ = thread.schedule(
                    () -> {
                        var _ = node.probe.apply(address).thenAccept(finding -> note(seat, address, finding));
                    },
                    urgent || tls == null ? 0 : offsetMillis(cluster.node(), seat),
                    TimeUnit.MILLISECONDS);
        });
    }

    /** Each pair of nodes has its own moment in the period. All of a node's handshakes at once would hold up its calls. */
    private static int offsetMillis(String self, String seat) {
        return new SplittableRandom(Objects.hash(self, seat)).nextInt(1000 * SECONDS_BETWEEN_PROBES);
    }

    private void note(String seat, String address, Finding finding) {
        Finding before = findings.get(seat);
        if (finding instanceof Finding.UnknownHost && !finding.equals(before)) {
            LOG.warn(
                    "The name in {}, the address of seat {}, does not resolve. This node keeps trying it",
                    address,
                    seat);
        }
        // Silence shows that a name resolves again, but not that any other trouble is over.
        if (!(finding instanceof Finding.NoAnswer) || before instanceof Finding.UnknownHost) {
            findings.put(seat, finding);
        }
    }

    SecurityStatus status() {
        Instant now = Instant.now();
        Map<String, String> trouble = new TreeMap<>();
        findings.forEach((seat, finding) -> {
            if (finding instanceof Finding.Trouble(String reason)) {
                trouble.put(seat, reason);
            } else if (finding instanceof Finding.UnknownHost) {
                trouble.put(seat, "its host name does not resolve");
            } else if (finding instanceof Finding.Welcome(Instant expires) && expires.isBefore(now)) {
                trouble.put(seat, "its certificate expired at " + expires);
            }
        });
        Instant expires = tls == null ? null : tls.expires();
        return new SecurityStatus(expires, expires != null && expires.isBefore(now), fileProblem, trouble);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
