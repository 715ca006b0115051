package io.twinlog.artemis;

import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Signals;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.activemq.artemis.core.config.FileDeploymentManager;
import org.apache.activemq.artemis.core.config.impl.FileConfiguration;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.spi.core.security.ActiveMQJAASSecurityManager;

/** A real Artemis in a JVM of its own, set up by {@code broker.xml} and {@code login.config} alone. */
final class BrokerProcess implements AutoCloseable {
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** The broker's process makes a file of this name once it is in the state. */
    enum State {
        READY,
        BRIDGED
    }

    final String name;
    final int port;

    private final Path log;
    private final String states;
    private final Process process;

    /** @param connect empty for a broker with no plugin, to compare with. Its users are in the folder's properties files */
    BrokerProcess(Path folder, String name, String connect) throws IOException {
        this(folder, name, connect, FreePorts.find(1), 0);
    }

    /** One of two that are set up by {@code clustered.xml}. It also listens on the three ports after its own. */
    static BrokerProcess clustered(Path folder, String name, String connect, int port, int peerPort)
            throws IOException {
        return new BrokerProcess(folder, name, connect, port, peerPort);
    }

    private BrokerProcess(Path folder, String name, String connect, int port, int peerPort) throws IOException {
        this.name = name;
        this.port = port;
        log = folder.resolve(name + ".log");
        states = Files.createTempDirectory(folder, name) + "/";
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-Dorg.slf4j.simpleLogger.log.org.apache.activemq.audit=off",
                        "-cp",
                        CLASS_PATH,
                        "-Dbroker.name=" + name,
                        "-Dbroker.port=" + port,
                        "-Dbroker.second.port=" + (port + 1),
                        "-Dbroker.third.port=" + (port + 2),
                        "-Dbroker.fourth.port=" + (port + 3),
                        "-Dpeer.port=" + peerPort,
                        "-Dtwinlog.connect=" + (connect.isEmpty() ? "127.0.0.1:1" : connect),
                        "-Djava.security.auth.login.config="
                                + BrokerProcess.class.getResource(
                                        peerPort == 0 ? "/login.config" : "/clustered.config"),
                        BrokerProcess.class.getName(),
                        Boolean.toString(!connect.isEmpty()),
                        peerPort == 0 ? "broker.xml" : "clustered.xml",
                        states)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    /** Runs until its input ends, and then stops in good order. */
    public static void main(String[] arguments) throws Exception {
        FileConfiguration configuration = new FileConfiguration();
        new FileDeploymentManager(arguments[1]).addDeployable(configuration).readConfiguration();
        boolean withPlugin = Boolean.parseBoolean(arguments[0]);
        if (!withPlugin) {
            configuration.getBrokerPlugins().stream().toList().forEach(configuration::unRegisterBrokerPlugin);
        }
        ActiveMQServer server = ActiveMQServers.newActiveMQServer(
                configuration, null, new ActiveMQJAASSecurityManager(withPlugin ? "activemq" : "stock"), false);
        server.start();
        announce(arguments[2], State.READY, () -> server.isActive() && (!withPlugin || isAttached()));
        announce(arguments[2], State.BRIDGED, () -> isBridged(server));
        System.in.readAllBytes();
        server.stop();
    }

    private static void announce(String prefix, State state, BooleanSupplier holds) {
        Thread watcher = new Thread(() -> {
            try {
                if (Waiting.until(holds, PATIENCE)) {
                    Files.createFile(Path.of(prefix + state));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        watcher.setDaemon(true);
        watcher.start();
    }

    private static boolean isAttached() {
        return TwinlogPlugin.storeOf("mqtt", null)
                .map(store -> store.broker.ready())
                .filter(ready -> ready.isDone() && !ready.isCompletedExceptionally())
                .isPresent();
    }

    private static boolean isBridged(ActiveMQServer server) {
        return server.isActive()
                && server.getClusterManager().getClusterConnections().stream()
                        .anyMatch(cluster -> !cluster.getNodes().isEmpty());
    }

    /** Nodes need a newer Netty than Artemis has, so theirs goes first on their class path. */
    static LocalCluster startTwinlog(Path folder, int nodes) throws IOException {
        String netty = Files.readString(Path.of(System.getProperty("node.netty", "../server/target/netty-class-path")));
        System.setProperty("java.class.path", netty + ":" + CLASS_PATH);
        return LocalCluster.up(folder, nodes);
    }

    BrokerProcess await(State state) {
        return await("become " + state, () -> Files.exists(Path.of(states + state)));
    }

    BrokerProcess awaitLog(String text) {
        return await("log \"" + text + '"', () -> log().contains(text));
    }

    private BrokerProcess await(String what, BooleanSupplier holds) {
        if (!Waiting.until(() -> holds.getAsBoolean() || !process.isAlive(), PATIENCE) || !process.isAlive()) {
            throw new AssertionError(name + " did not " + what + ":\n" + log());
        }
        return this;
    }

    String log() {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Duration processorTime() {
        return process.info().totalCpuDuration().orElseThrow();
    }

    void freeze() {
        Signals.freeze(List.of(process.toHandle()));
    }

    void wake() {
        Signals.wake(List.of(process.toHandle()));
    }

    void stop() throws IOException, InterruptedException {
        process.getOutputStream().close();
        process.waitFor();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
