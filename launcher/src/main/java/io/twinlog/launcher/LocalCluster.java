package io.twinlog.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A cluster whose nodes are processes on this machine. Everything about it is kept in its folder, so a later program
 * can {@link #open} it. A <em>target</em> is the name of a node or a rack; naming none means every node.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(30);
    private static final Duration HTTP_LIMIT = Duration.ofSeconds(1);
    private static final String LAYOUT_FILE = "cluster.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Layout(int format, List<NodeSpec> nodes) {
        static final int FORMAT = 1;
    }

    private final Path folder;
    private final Map<String, NodeProcess> processes = new ConcurrentHashMap<>();
    private final Optional<LocalSecurity> security;
    private final HttpClient http;
    private volatile List<NodeSpec> nodes;
    private volatile boolean closed;

    private LocalCluster(Path folder, List<NodeSpec> nodes) throws IOException {
        this.folder = folder.toRealPath();
        this.nodes = List.copyOf(nodes);
        security = LocalSecurity.find(folder);
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(HTTP_LIMIT);
        security.ifPresent(secured -> builder.sslContext(secured.trust()));
        http = builder.build();
    }

    /** Starts a new cluster on free ports, and returns when every node is ready. */
    public static LocalCluster up(Path folder, int nodes) {
        return up(folder, NodeSpec.onLoopback(nodes));
    }

    public static LocalCluster up(Path folder, List<NodeSpec> nodes) {
        LocalCluster cluster = create(folder, nodes);
        try {
            cluster.start();
            cluster.awaitReady();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Describes a new cluster, and starts nothing. */
    public static LocalCluster create(Path folder, List<NodeSpec> nodes) {
        if (existsIn(folder)) {
            throw new LaunchException(folder + " already holds a cluster");
        }
        try {
            LocalCluster cluster = new LocalCluster(Files.createDirectories(folder), nodes);
            cluster.save();
            return cluster;
        } catch (IOException e) {
            throw new LaunchException("cannot create " + folder, e);
        }
    }

    public static boolean existsIn(Path folder) {
        return Files.exists(folder.resolve(LAYOUT_FILE));
    }

    public static LocalCluster open(Path folder) {
        if (!existsIn(folder)) {
            throw new LaunchException(folder + " holds no cluster");
        }
        try {
            Layout layout = JSON.readValue(folder.resolve(LAYOUT_FILE).toFile(), Layout.class);
            if (layout.format() != Layout.FORMAT) {
                throw new LaunchException(folder + " was made by another version, in format " + layout.format());
            }
            return new LocalCluster(folder, layout.nodes());
        } catch (IOException e) {
            throw new LaunchException("cannot read the cluster in " + folder, e);
        }
    }

    private void save() {
        try {
            JSON.writerWithDefaultPrettyPrinter()
                    .writeValue(folder.resolve(LAYOUT_FILE).toFile(), new Layout(Layout.FORMAT, nodes));
        } catch (IOException e) {
            throw new LaunchException("cannot write to " + folder, e);
        }
    }

    /** Adds a node, or changes how the one of that name is next started. */
    public synchronized void define(NodeSpec spec) {
        Map<String, NodeSpec> byName = new LinkedHashMap<>();
        nodes.forEach(node -> byName.put(node.name(), node));
        byName.put(spec.name(), spec);
        nodes = List.copyOf(byName.values());
        save();
    }

    /** Kills a node and leaves it out of the seats that others are started with. Its files stay. */
    public synchronized void forget(String name) {
        kill(name);
        nodes = nodes.stream().filter(node -> !node.name().equals(name)).toList();
        save();
    }

    public List<NodeSpec> nodes(String... targets) {
        List<NodeSpec> all = nodes;
        for (String target : targets) {
            if (all.stream().noneMatch(node -> matches(node, List.of(target)))) {
                throw new IllegalArgumentException("the cluster has no node or rack named " + target);
            }
        }
        return all.stream()
                .filter(node -> targets.length == 0 || matches(node, List.of(targets)))
                .toList();
    }

    private static boolean matches(NodeSpec node, List<String> targets) {
        return targets.contains(node.name()) || targets.contains(node.rack());
    }

    public NodeSpec node(String name) {
        return nodes(name).getFirst();
    }

    /** What a client connects to. */
    public List<String> seatAddresses() {
        return nodes.stream().map(NodeSpec::seat).toList();
    }

    /** With the root's rights, if the cluster has credentials. */
    public Options client() {
        return client(seatAddresses());
    }

    public Options client(List<String> addresses) {
        Options options = Twinlog.options(addresses);
        security.ifPresent(secured -> options.tls(secured.trust()).token(secured.token()));
        return options;
    }

    public List<String> httpAddresses() {
        return nodes.stream().map(NodeSpec::http).toList();
    }

    public Path folder() {
        return folder;
    }

    public Path dataFolder(String name) {
        return process(node(name)).data();
    }

    public Path logFile(String name) {
        return process(node(name)).log();
    }

    /** Empty if the node is not running. */
    public Optional<ProcessHandle> handle(String name) {
        return process(node(name)).handle();
    }

    /** Those of the nodes that are running. */
    public List<ProcessHandle> handles() {
        return List.copyOf(running().values());
    }

    private NodeProcess process(NodeSpec node) {
        return processes.computeIfAbsent(node.name(), name -> new NodeProcess(folder.resolve(name)));
    }

    /** Starts those that are not running, without waiting for them. */
    public synchronized void start(String... targets) {
        if (closed) {
            throw new LaunchException("the cluster in " + folder + " has been closed");
        }
        String seats =
                nodes.stream().map(node -> node.name() + "=" + node.seat()).collect(Collectors.joining(","));
        boolean crowded = nodes.size() > Runtime.getRuntime().availableProcessors();
        nodes(targets).forEach(node -> process(node).start(node, seats, crowded && !node.isPinned()));
    }

    /** SIGKILL, to all at once. Returns when they are gone. */
    public void kill(String... targets) {
        end(targets, ProcessHandle::destroyForcibly);
    }

    /** SIGTERM, to all at once. Returns when they are gone, and throws if one stays because the memory tables need it. */
    public void stop(String... targets) {
        resume(targets);
        end(targets, ProcessHandle::destroy);
    }

    /** Kills and starts again, without waiting for them to be ready. */
    public void restart(String... targets) {
        kill(targets);
        start(targets);
    }

    /** Kills the nodes and deletes their data. */
    public void wipe(String... targets) {
        kill(targets);
        nodes(targets).forEach(node -> Folders.delete(process(node).data()));
    }

    /** Returns when they are frozen. */
    public void pause(String... targets) {
        Signals.freeze(running(targets).values());
    }

    public void resume(String... targets) {
        Signals.wake(running(targets).values());
    }

    private Map<NodeSpec, ProcessHandle> running(String... targets) {
        Map<NodeSpec, ProcessHandle> running = new LinkedHashMap<>();
        nodes(targets).forEach(node -> process(node).handle().ifPresent(handle -> running.put(node, handle)));
        return running;
    }

    private void end(String[] targets, Consumer<ProcessHandle> signal) {
        Map<NodeSpec, ProcessHandle> running = running(targets);
        running.values().forEach(signal);
        running.forEach((node, handle) -> {
            if (!Waiting.until(() -> NodeProcess.hasEnded(handle), STOP_LIMIT)) {
                throw failure(node, "is still running after " + STOP_LIMIT.toSeconds() + " s");
            }
        });
    }

    public boolean isReady(String name) {
        return get(node(name), "/v1/ready").isPresent();
    }

    /** Throws, with lines from its log, if a node exits or takes minutes. */
    public void awaitReady(String... targets) {
        awaitReady(READY_LIMIT, targets);
    }

    public void awaitReady(Duration limit, String... targets) {
        List<NodeSpec> awaited = nodes(targets);
        List<NodeSpec> waiting = new ArrayList<>(awaited);
        boolean ready = Waiting.until(
                () -> {
                    while (!waiting.isEmpty() && isReady(waiting.getFirst().name())) {
                        waiting.removeFirst();
                    }
                    awaited.forEach(this::requireRunning);
                    return waiting.isEmpty();
                },
                limit);
        if (!ready) {
            throw failure(waiting.getFirst(), "is not ready after " + limit.toSeconds() + " s");
        }
    }

    private void requireRunning(NodeSpec node) {
        if (process(node).handle().isEmpty()) {
            throw failure(node, "is not running");
        }
    }

    private LaunchException failure(NodeSpec node, String what) {
        NodeProcess process = process(node);
        return new LaunchException(node.name() + " " + what + ". From " + process.log() + ":\n" + process.logExcerpt());
    }

    /** The node's {@code /v1/status}, or empty if it does not answer. */
    public Optional<JsonNode> status(String name) {
        return get(node(name), "/v1/status").map(body -> {
            try {
                return JSON.readTree(body);
            } catch (IOException e) {
                throw new LaunchException("the status of " + name + " is not JSON", e);
            }
        });
    }

    /** Waits for a node that says that it is the lock manager, and names it. */
    public String awaitLockManager() {
        List<String> found = new ArrayList<>();
        if (!Waiting.until(
                () -> nodes.stream()
                        .map(NodeSpec::name)
                        .filter(this::isLockManager)
                        .anyMatch(found::add),
                READY_LIMIT)) {
            throw new LaunchException("the cluster has had no lock manager for " + READY_LIMIT.toSeconds() + " s");
        }
        return found.getFirst();
    }

    private boolean isLockManager(String name) {
        return status(name)
                .filter(status -> status.at("/lockManager/node").asText().equals(name))
                .isPresent();
    }

    private Optional<String> get(NodeSpec node, String path) {
        URI uri = URI.create((security.isPresent() ? "https://" : "http://") + node.http() + path);
        HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(HTTP_LIMIT);
        security.ifPresent(secured -> request.header("Authorization", "Bearer " + secured.token()));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> Optional.of(response.body()).filter(_ -> response.statusCode() == 200))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Kills every node, and starts no more. The files stay. */
    @Override
    public synchronized void close() {
        closed = true;
        kill();
        http.shutdownNow();
    }
}
