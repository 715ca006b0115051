package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Policies;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Folders;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQIllegalStateException;
import org.apache.activemq.artemis.api.core.ActiveMQQueueExistsException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.client.ActiveMQClient;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.client.ServerLocator;
import org.apache.activemq.artemis.core.config.ClusterConnectionConfiguration;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.ScaleDownConfiguration;
import org.apache.activemq.artemis.core.config.ha.SharedStoreBackupPolicyConfiguration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.config.impl.SecurityConfiguration;
import org.apache.activemq.artemis.core.security.Role;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.core.server.JournalType;
import org.apache.activemq.artemis.spi.core.security.ActiveMQJAASSecurityManager;
import org.apache.activemq.artemis.spi.core.security.jaas.InVMLoginModule;

/** A node of Twinlog with the tables {@code fleet_*}, and real brokers in this JVM that share the queues on {@code jobs/#}. Every password is "key". */
final class Fleet {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    record Artemis(ActiveMQServer server, int port) {
        /** Counts its own queue of this name and those of its peers. */
        long queuesKnownAs(String name) {
            return server.getPostOffice()
                    .getAllBindings()
                    .filter(binding -> binding.getRoutingName().toString().equals(name))
                    .count();
        }
    }

    enum Commits {
        EACH_SEND,
        ON_DEMAND,
        BY_XA
    }

    final LocalCluster cluster;
    final Twinlog db;
    final Policies policies = new Policies("fleet", warning -> {});

    private final Path folder;
    private final List<AutoCloseable> opened = new ArrayList<>();

    Fleet(Path folder) throws IOException {
        this.folder = folder;
        cluster = opened(BrokerProcess.startTwinlog(folder.resolve("cluster"), 1));
        db = opened(cluster.client().timeout(PATIENCE).connect());
        BrokerTables.create(db, "fleet").join();
        addUser("office", "#");
    }

    Artemis startBroker(String name) throws Exception {
        return startBroker(name, Fleet::plainSecurity);
    }

    private static ActiveMQJAASSecurityManager plainSecurity(SecurityConfiguration modules) {
        return new ActiveMQJAASSecurityManager(InVMLoginModule.class.getName(), modules);
    }

    /** Two that form a cluster of Artemis's own. */
    List<Artemis> startPair(String first, String second) throws Exception {
        return startChain(first, second);
    }

    /** A cluster in which each has bridges only to its neighbors. */
    List<Artemis> startChain(String... names) throws Exception {
        int first = FreePorts.find(names.length);
        List<Artemis> chain = new ArrayList<>();
        for (int i = 0; i < names.length; i++) {
            chain.add(start(names[i], Fleet::plainSecurity, first + i, joining(first + i, first, names.length)));
        }
        return chain;
    }

    /** On the files and the port of a pair's first broker, which has died. It stops once it is done. */
    Artemis startBackupThatScalesDown(Artemis dead, Artemis peer) throws Exception {
        Configuration configuration = joining(dead.port, dead.port, 2)
                .setHAPolicyConfiguration(new SharedStoreBackupPolicyConfiguration()
                        .setRestartBackup(false)
                        .setScaleDownConfiguration(new ScaleDownConfiguration().addConnector("peer" + peer.port)));
        return start(dead.server.getConfiguration().getName(), Fleet::plainSecurity, dead.port, configuration);
    }

    private static Configuration joining(int port, int first, int count) throws Exception {
        Configuration configuration = new ConfigurationImpl()
                .setClusterUser("brokers")
                .setClusterPassword("key")
                .addConnectorConfiguration("own", "tcp://127.0.0.1:" + port);
        List<String> peers = new ArrayList<>();
        for (int peer : List.of(port - 1, port + 1)) {
            if (peer >= first && peer < first + count) {
                configuration.addConnectorConfiguration("peer" + peer, "tcp://127.0.0.1:" + peer);
                peers.add("peer" + peer);
            }
        }
        return configuration.addClusterConfiguration(new ClusterConnectionConfiguration()
                .setName("pair")
                .setConnectorName("own")
                .setMaxHops(count - 1)
                .setAllowDirectConnectionsOnly(count > 2)
                .setStaticConnectors(peers));
    }

    Artemis startBroker(String name, Function<SecurityConfiguration, ActiveMQJAASSecurityManager> security)
            throws Exception {
        return start(name, security, FreePorts.find(1), new ConfigurationImpl());
    }

    private Artemis start(
            String name,
            Function<SecurityConfiguration, ActiveMQJAASSecurityManager> security,
            int port,
            Configuration configuration)
            throws Exception {
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of(
                "connect",
                String.join(", ", cluster.seatAddresses()),
                "tables",
                "fleet",
                "timeoutMs",
                "60000",
                "ttlMs",
                "60000",
                "otherUsers",
                "true",
                "queues",
                "jobs/#"));
        place(configuration, name, port);
        configuration.putSecurityRoles(
                "#",
                Set.of(new Role("devices", true, true, true, true, true, true, true, true, true, true, false, false)));
        configuration.registerBrokerPlugin(plugin);
        SecurityConfiguration modules = new SecurityConfiguration() {
            @Override
            public AppConfigurationEntry[] getAppConfigurationEntry(String domain) {
                return new AppConfigurationEntry[] {
                    new AppConfigurationEntry(
                            TwinlogLoginModule.class.getName(),
                            LoginModuleControlFlag.SUFFICIENT,
                            Map.of("tables", "fleet")),
                    super.getAppConfigurationEntry(domain)[0]
                };
            }
        };

        ActiveMQServer server = ActiveMQServers.newActiveMQServer(configuration, null, security.apply(modules), true);
        opened.add(0, server::stop);
        server.start();
        return new Artemis(server, port);
    }

    private Configuration place(Configuration configuration, String name, int port) throws Exception {
        configuration.setBrokerInstance(folder.resolve(name).toFile());
        return configuration
                .setName(name)
                .setJMXManagementEnabled(false)
                .setJournalType(JournalType.NIO)
                .setJournalFileSize(1 << 20)
                .setMaxDiskUsage(-1)
                .addAcceptorConfiguration("all", "tcp://127.0.0.1:" + port);
    }

    /** Stops a broker, and leaves its files as a kill would have. */
    void crash(Artemis broker) throws Exception {
        Path files = folder.resolve(broker.server.getConfiguration().getName());
        Path image = folder.resolve("image");
        await(() -> copiesWhole(files, image));
        broker.server.stop();
        Folders.delete(files);
        Files.move(image, files);
    }

    /** False if the running journal has renamed or added a file meanwhile. */
    private static boolean copiesWhole(Path files, Path image) {
        Folders.delete(image);
        try {
            List<Path> before = listing(files);
            for (Path file : before) {
                Files.copy(file, image.resolve(files.relativize(file)));
            }
            return before.equals(listing(files));
        } catch (IOException | UncheckedIOException renamed) {
            return false;
        }
    }

    private static List<Path> listing(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.sorted().toList();
        }
    }

    /** On the journal and the port of one that has stopped. It lets everybody in. */
    ActiveMQServer startWithoutThePlugin(Artemis stopped) throws Exception {
        ActiveMQServer server = ActiveMQServers.newActiveMQServer(
                place(new ConfigurationImpl(), stopped.server.getConfiguration().getName(), stopped.port)
                        .setSecurityEnabled(false),
                true);
        server.start();
        return server;
    }

    void addUser(String name, String... topics) {
        addRule(name, Set.of(TopicList.PUBLISH, TopicList.SUBSCRIBE), topics);
        String hash = PasswordHash.of("key".getBytes(UTF_8), 1).text();
        db.put(
                "fleet_users",
                with("name", name).and("enabled", true).and("roles", "devices").and("keyHash", hash));
    }

    void addRule(String user, Set<TopicList> lists, String... topics) {
        policies.add(
                db,
                Subject.user(user),
                lists,
                Stream.of(topics).map(TopicPattern::parse).toList());
    }

    BareClient device(Artemis broker, String clientId, String user) throws IOException {
        return opened(BareClient.admitted(
                broker.port,
                MqttMessageBuilders.connect()
                        .clientId(clientId)
                        .cleanSession(true)
                        .username(user)
                        .password("key".getBytes(UTF_8))
                        .build()));
    }

    ClientSession session(Artemis broker, String user) throws Exception {
        return session(broker, user, Commits.EACH_SEND);
    }

    ClientSession session(Artemis broker, String user, Commits commits) throws Exception {
        ServerLocator locator = opened(ActiveMQClient.createServerLocator("tcp://127.0.0.1:" + broker.port));
        locator.setConnectionCredentials(user, "key");
        Retries retries = new Retries();
        while (true) {
            try {
                return locator.createSessionFactory()
                        .createSession(
                                user, "key", commits == Commits.BY_XA, commits == Commits.EACH_SEND, true, false, 0);
            } catch (ActiveMQSecurityException twinlogTookOverASecond) {
                retries.pauseAfter(twinlogTookOverASecond);
            }
        }
    }

    static boolean declare(ClientSession session, QueueConfiguration queue) throws ActiveMQException {
        try {
            session.createQueue(queue);
        } catch (ActiveMQQueueExistsException byATryThatWasAnsweredLate) {
            return false;
        }
        return true;
    }

    /** A broker waits only a second for Twinlog, so a client tries again. */
    static <T> T patiently(Callable<T> call) throws Exception {
        Retries retries = new Retries();
        while (true) {
            try {
                return call.call();
            } catch (ActiveMQIllegalStateException refusal) {
                assertThat(refusal).hasMessageContaining("Twinlog");
                retries.pauseAfter(refusal);
            }
        }
    }

    static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }

    static void delete(ClientSession session, String queue) throws Exception {
        patiently(() -> {
            session.deleteQueue(queue);
            return true;
        });
    }

    /** The paused node resumes only once the broker has stopped. */
    void stopAndEndOutage(Artemis broker) throws Exception {
        FutureTask<Boolean> stop = new FutureTask<>(() -> {
            broker.server().stop();
            return true;
        });
        try {
            new Thread(stop).start();
            await(() -> broker.server().getState() == ActiveMQServer.SERVER_STATE.STOPPED);
        } finally {
            cluster.resume("n1");
        }
        stop.get();
    }

    <T extends AutoCloseable> T opened(T part) {
        opened.add(0, part);
        return part;
    }

    void stop() throws Exception {
        for (AutoCloseable part : opened) {
            part.close();
        }
    }
}
