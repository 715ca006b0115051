package io.twinlog.agent;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.BrokerVersions;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class AgentTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static LocalCluster cluster;
    private static Twinlog db;
    /** A management interface whose lists are all empty. rabbitmq.test.js has the real one. */
    private static HttpServer emptyRabbitMq;

    @TempDir
    Path folder;

    private Broker broker;
    private Agent agent;
    private SocketChannel socket;
    private BufferedReader lines;

    @BeforeAll
    static void startCluster(@TempDir Path data) throws IOException {
        emptyRabbitMq =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/api/", call -> {
                    try (call) {
                        call.sendResponseHeaders(200, 0);
                        call.getResponseBody().write("[]".getBytes(UTF_8));
                    }
                });
        emptyRabbitMq.start();
        cluster = LocalCluster.up(data, 1);
        db = cluster.client().timeout(PATIENCE).connect();
        BrokerTables.create(db, "mqtt").join();
        setPassword("ada", "key".getBytes(UTF_8));
    }

    @AfterAll
    static void stopCluster() {
        emptyRabbitMq.stop(0);
        db.close();
        cluster.close();
    }

    @BeforeEach
    void start() throws IOException {
        startAs("east");
    }

    @AfterEach
    void stop() throws IOException {
        agent.close();
        socket.close();
    }

    @Test
    void theSocketIsPrivateAndTakesNobodysPlace() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("socket"))))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> agent.serveAdapters(folder.resolve("socket"))).hasMessageContaining("another process");
        Path file = Files.writeString(folder.resolve("file"), "precious");
        assertThatThrownBy(() -> agent.serveAdapters(file)).hasMessageContaining("is no socket");
        assertThat(file).hasContent("precious");
    }

    @Test
    void theLaterConnectionWinsAndTheLosersReleaseLeavesItsRow() throws IOException {
        JsonNode first = ask(admit("twice", "ada"));
        assertThat(first.get("displaced").isNull()).isTrue();
        JsonNode one = ask(admit("twice", "ada"));
        JsonNode other = read();
        JsonNode second = one.has("id") ? one : other;
        assertThat(second.at("/displaced/broker").asText()).isEqualTo("east");
        assertThat(one.has("id") ? other : one)
                .hasToString(
                        "{\"event\":\"close\",\"connection\":" + first.get("connection") + ",\"why\":\"displaced\"}");
        assertThat(release(first)).isTrue();
        assertThat(release(first)).isFalse();
        assertThat(connectionOf("twice")).contains(second.get("connection").asText());
        assertThat(resume(first).at("/error/reason").asText()).isEqualTo("id_in_use");
        assertThat(release(second)).isTrue();
        assertThat(connectionOf("twice")).isEmpty();
    }

    @Test
    void aTicketOutlastsItsAgentButNotItsPassword() throws IOException {
        setPassword("bob", "key".getBytes(UTF_8));
        JsonNode ofAda = ask(admit("stays", "ada"));
        JsonNode ofBob = ask(admit("goes", "bob"));
        stop();
        setPassword("bob", "another".getBytes(UTF_8));
        startAs("west");
        assertThat(resume(ofAda).at("/error/reason").asText()).isEqualTo("bad_ticket");
        stop();
        startAs("east");
        assertThat(resume(ofAda).get("connection")).isEqualTo(ofAda.get("connection"));
        assertThat(resume(ofBob).at("/error/reason").asText()).isEqualTo("bad_user");
    }

    @Test
    void aClosedSocketReleasesItsConnectionsButNeverAResumedOne() throws IOException {
        JsonNode admitted = ask(admit("flaps", "ada"));
        for (int i = 0; i < 30; i++) {
            if (i % 3 != 0) {
                socket.close();
                connect();
            }
            assertThat(resume(admitted).get("connection")).isEqualTo(admitted.get("connection"));
            assertThat(connectionOf("flaps"))
                    .contains(admitted.get("connection").asText());
        }
        socket.close();
        assertThat(Waiting.until(() -> connectionOf("flaps").isEmpty(), PATIENCE))
                .isTrue();
    }

    @Test
    void moreRequestsThanMayBeOpenAreAllAnsweredBeforeTheSocketCloses() throws IOException {
        int count = 20_000;
        for (int i = 0; i < count; i++) {
            send(admit("many-" + i, "ada"));
        }
        socket.shutdownOutput();
        Set<String> connections = new HashSet<>();
        lines.lines()
                .forEach(line ->
                        connections.add(Json.parse(line).field("connection").text()));
        assertThat(connections).hasSize(count);
    }

    /** The node is frozen, so the agent has stopped reading when its input ends. */
    @Test
    void soTheyAreIfTheInputEndsWhileTheMostAreOpen() throws IOException {
        ask(admit("first", "ada"));
        int count = 4100;
        cluster.pause();
        try {
            for (int i = 0; i < count; i++) {
                send(admit("most-" + i, "ada"));
            }
            socket.shutdownOutput();
            Waiting.sleep(Duration.ofMillis(200));
        } finally {
            cluster.resume();
        }
        assertThat(lines.lines().filter(line -> Json.parse(line).optional("id", _ -> true, false)))
                .hasSize(count);
    }

    @Test
    void anAdapterThatIsBehindGetsEachConnectionsLatestRightsHoweverLongTheyAre() throws IOException {
        setPassword("fleet", "key".getBytes(UTF_8));
        int count = 1500;
        for (int i = 0; i < count; i++) {
            send(admit("fleet-" + i, "fleet"));
        }
        assertThat(lines.lines().limit(count)).allMatch(line -> line.contains("ticket"));
        String topics =
                IntStream.range(0, 500).mapToObj(i -> i + "x".repeat(200)).collect(Collectors.joining(","));
        db.put(
                "mqtt_policies",
                with("subject", "user:fleet").and("publish", topics).and("subscribe", topics));
        // The agent has dealt with the change before it checks these.
        for (int i = 0; i < 2; i++) {
            broker.logins().follow("fleet", () -> {}).verdict().join();
        }

        assertThat(lines.lines()
                        .limit(count)
                        .filter(line -> line.length() > 2 * topics.length())
                        .count())
                .isEqualTo(count);
    }

    @Test
    void aSetOfTopicsIsSentOnceAndAWithdrawnAdmissionTakesNoId() throws IOException {
        JsonNode first = ask(admit("one", "ada").replace("admit", "check"));
        JsonNode second = ask(admit("two", "ada").replace("admit", "check"));
        assertThat(first.has("publish") && !second.has("publish")).isTrue();
        assertThat(second.get("topics")).isEqualTo(first.get("topics"));

        String take = "{'id':1,'op':'take','waitedMs':0,'admission':";
        assertThat(ask(take + first.get("admission") + "}\n{'id':2,'op':'withdraw','admission':"
                        + first.get("admission") + "}"))
                .hasToString("{\"id\":2,\"withdrawn\":true}");
        assertThat(read().at("/error/code").asText()).isEqualTo("unavailable");
        assertThat(ask(take + second.get("admission") + "}").has("ticket")).isTrue();
        assertThat(connectionOf("one")).isEmpty();
    }

    @Test
    void aSessionIsStaleUntilTheConnectionThatWasToldSoSaysThatItIsDiscarded() throws IOException {
        String lasting = admit("stored", "ada").replace("}", ",'keepSession':true}");
        release(ask(lasting));
        stop();
        startAs("west");
        release(ask(admit("stored", "ada").replace("}", ",'cleanStart':true}")));
        stop();
        startAs("east");
        JsonNode first = ask(lasting);
        stop();
        startAs("east");
        assertThat(discarded(first).at("/error/code").asText()).isEqualTo("unavailable");
        resume(first);
        assertThat(discarded(first).at("/error/code").asText()).isEqualTo("unavailable");
        release(first);
        JsonNode second = ask(lasting);
        assertThat(second.toString()).contains("\"staleSession\":true,\"staleOn\":[\"east\"]");
        assertThat(discarded(second).has("error")).isFalse();
        release(second);
        assertThat(ask(lasting).get("staleSession").asBoolean()).isFalse();
    }

    @Test
    void anAdapterThatKnowsNoFatesIsNotToldToDestroyAnOutdatedSession() throws IOException {
        JsonNode first = take("mover");
        String stamp = judge(first, "").get("stamp").asText();
        record(first);
        release(first);
        stop();
        startAs("west");
        release(ask(admit("mover", "ada").replace("}", ",'keepSession':true}")));
        stop();
        startAs("east");

        assertThat(judge(take("mover"), stamp).toString()).contains("\"fate\":\"outdated\",\"stale\":false");
    }

    @Test
    void anAdapterThatDiesOrKeepsNoReceiptsLeavesNoneOfThoseThatItGot() throws IOException {
        for (boolean dies : List.of(true, false)) {
            assertThat(receiptsOf(take("counter"), "1:0000000a")).isEmpty();
            JsonNode heir = take("counter");
            assertThat(record(heir)).isEqualTo("1:0000000a");
            if (dies) {
                socket.close();
                connect();
                assertThat(Waiting.until(() -> connectionOf("counter").isEmpty(), PATIENCE))
                        .isTrue();
            } else {
                release(heir);
            }

            assertThat(receiptsOf(take("counter"), "")).isEmpty();
        }
    }

    @Test
    void aDeviceThatLeftBeforeItsAdapterHadReadThemKeepsItsReceipts() throws IOException {
        ask("{'id':1,'op':'hello','version':8}");
        receiptsOf(take("hasty"), "1:0000000a");
        JsonNode unread = take("hasty");
        record(unread);
        release(unread);

        assertThat(receiptsOf(take("hasty"), "")).isEqualTo("1:0000000a");
    }

    @Test
    void aReceiptThatCannotBeReadKeepsNoConnectionAndSpoilsNoOther() throws IOException {
        JsonNode held = take("wrapped");
        record(held);

        assertThat(ask("{'id':1,'op':'release','receipts':'0:undefined,2:0000000b','connection':"
                                + held.get("connection") + "}")
                        .at("/error/message")
                        .asText())
                .contains("0:undefined");
        assertThat(connectionOf("wrapped")).isEmpty();
        assertThat(receiptsOf(take("wrapped"), "")).isEqualTo("2:0000000b");
    }

    /** For a lasting session. */
    private JsonNode take(String client) throws IOException {
        JsonNode checked = ask(admit(client, "ada").replace("admit", "check").replace("}", ",'keepSession':true}"));
        return ask("{'id':1,'op':'take','waitedMs':0,'admission':" + checked.get("admission") + "}");
    }

    private JsonNode judge(JsonNode taken, String stamp) throws IOException {
        return ask("{'id':1,'op':'judge','stamp':'" + stamp + "','connection':" + taken.get("connection") + "}");
    }

    /** Gives its receipts. */
    private String record(JsonNode taken) throws IOException {
        return ask("{'id':1,'op':'record','connection':" + taken.get("connection") + "}")
                .get("receipts")
                .asText();
    }

    /** Gives those that it inherits, and releases it with these. */
    private String receiptsOf(JsonNode taken, String left) throws IOException {
        String inherited = record(taken);
        ask("{'id':1,'op':'release','receipts':'" + left + "','connection':" + taken.get("connection") + "}");
        return inherited;
    }

    @Test
    void aListOfSessionsIsCompleteOnlyAfterItsEarlierPages() throws IOException {
        send("{'id':1,'op':'stored','clients':['first','','first'],'complete':false}");
        send("{'id':2,'op':'stored','clients':['last'],'complete':true}");

        assertThat(read()).hasToString("{\"id\":1,\"complete\":false}");
        assertThat(read()).hasToString("{\"id\":2,\"complete\":true}");
        assertThat(db.get("mqtt_sessions", with("client", "first"))).isPresent();
        assertThat(db.get("mqtt_sessions", with("client", "last"))).isPresent();
        assertThat(db.get("mqtt_sessions", with("client", ""))).isEmpty();
        assertThat(ask("{'id':3,'op':'stored','clients':[7],'complete':true}")
                        .at("/error/message")
                        .asText())
                .contains("clients[0]");
    }

    @Test
    void anAdapterThatNamesNoVersionAdmitsNobodyOnceTheUpgradeIsFinished() throws IOException {
        JsonNode earlier = ask(admit("earlier", "ada"));
        BrokerVersions.refuseOlder(db, "mqtt");
        try {
            assertThat(Waiting.until(() -> broker.versions().refusalOf("it", 7).isPresent(), PATIENCE))
                    .isTrue();
            assertThat(ask(admit("later", "ada")).at("/error/message").asText()).contains("has version 7");
            stop();
            startAs("east");
            assertThat(ask(admit("later", "ada").replace("admit", "check"))
                            .at("/error/message")
                            .asText())
                    .contains("has version 7");
            assertThat(resume(earlier).get("connection")).isEqualTo(earlier.get("connection"));
            assertThat(ask("{'id':1,'op':'hello','version':8}").has("origin")).isTrue();
            assertThat(ask(admit("later", "ada")).has("ticket")).isTrue();
        } finally {
            db.delete("mqtt_versions", with("of", "brokers"));
        }
    }

    @Test
    void theLastStepOfAnUpgradeSeesAnOlderAdapterUntilItHasGone() throws IOException {
        stop();
        startAs("mixed");
        ask(admit("behind", "ada"));
        assertThat(Waiting.until(() -> BrokerVersions.olderBrokers(db, "mqtt").contains("mixed"), PATIENCE))
                .isTrue();

        socket.close();

        assertThat(Waiting.until(() -> !BrokerVersions.olderBrokers(db, "mqtt").contains("mixed"), PATIENCE))
                .isTrue();
    }

    @Test
    void anEmptyClientIdIsRefused() throws IOException {
        assertThat(ask(admit("", "ada")).at("/error/reason").asText()).isEqualTo("bad_id");
    }

    @Test
    void aPasswordMayBeAnyBytes() throws IOException {
        setPassword("binary", new byte[] {-1, 0});
        assertThat(ask("{'id':'a','op':'admit','client':'b','user':'binary','passwordBase64':'/wA='}")
                        .has("ticket"))
                .isTrue();
        assertThat(ask(admit("b", "binary")).at("/error/code").asText()).isEqualTo("denied");
        assertThat(http("user?username=binary&password=%FF%00", "localhost"))
                .containsPattern("\nallow monitoring twinlog-[0-9]+$");
    }

    @Test
    void everyBadLineGetsOneErrorAndSpoilsNoOther() throws IOException {
        assertThat(ask("{'id':7,'op':'admit','client':5}").toString())
                .contains("\"id\":7", "bad_request", "client: expected a string");
        assertThat(ask("x".repeat(3 << 20)).at("/error/message").asText()).contains("a line may have");
        assertThat(ask(admit("x".repeat(70_000), "ada")).at("/error/reason").asText())
                .isEqualTo("bad_id");
        Random random = new Random(45);
        String sound = admit("fuzz", "nobody");
        String letters = "{}[]',:\\u0é\0 -";
        for (int i = 0; i < 1000; i++) {
            int at = random.nextInt(sound.length() - 3);
            String line = sound.substring(0, at)
                    + letters.charAt(random.nextInt(letters.length()))
                    + sound.substring(at + random.nextInt(4));
            assertThat(ask(line).at("/error/code").asText()).as(line).isIn("bad_request", "denied");
        }
        assertThat(ask(admit("fuzz", "ada") + "\r").has("ticket")).isTrue();
    }

    @Test
    void rabbitMqGivesAUserWithRulesNoWayRoundThem() throws IOException {
        setPassword("cat", new byte[] {1});
        db.put("mqtt_policies", with("subject", "user:cat").and("subscribe", "own/%c"));
        String queue = "resource?vhost=%2F&resource=queue&permission=read&client_id=c1&name=mqtt-subscription-";
        assertThat(http(queue + "c1qos1&username=cat", "localhost")).endsWith("\nallow");
        assertThat(http(queue + "c2qos1&username=cat", "localhost")).endsWith("\ndeny");
        assertThat(http(queue + "c2qos1&username=ada", "localhost")).endsWith("\nallow");
        assertThat(http(queue + "c1qos1&username=nobody", "localhost")).endsWith("\ndeny");
        assertThat(http("vhost?username=ada&vhost=other", "localhost")).endsWith("\ndeny");
        assertThat(http("user?username=ada", "localhost")).endsWith("\ndeny");
        assertThat(http("user?password=%zz", "localhost")).startsWith("HTTP/1.1 400");
        assertThat(http("user?username=ada&password=key", "page.example")).startsWith("HTTP/1.1 403");
    }

    private String http(String question, String hostHeader) throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
        agent.serveRabbitMq(address, new RabbitMq(emptyRabbitMq.getAddress(), Set.of("/"), "amq.topic"));
        try (SocketChannel channel = SocketChannel.open(address)) {
            channel.write(UTF_8.encode(
                    "GET /auth/" + question + " HTTP/1.1\r\nHost: " + hostHeader + "\r\nConnection: close\r\n\r\n"));
            return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
        }
    }

    private void startAs(String name) throws IOException {
        Broker.Builder settings = Broker.of(
                        name,
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .ttl(PATIENCE);
        agent = new Agent(settings, "mqtt");
        broker = agent.broker();
        agent.serveAdapters(folder.resolve("socket"));
        connect();
    }

    private void connect() throws IOException {
        socket = SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve("socket")));
        lines = new BufferedReader(Channels.newReader(socket, UTF_8));
    }

    private static void setPassword(String user, byte[] password) {
        db.put(
                "mqtt_users",
                with("name", user)
                        .and("enabled", true)
                        .and("roles", "devices,monitoring")
                        .and("keyHash", PasswordHash.of(password, 0).text()));
    }

    private static Optional<String> connectionOf(String client) {
        return db.get("mqtt_clients", with("id", client)).map(row -> row.getString("connection"));
    }

    private static String admit(String client, String user) {
        return "{'id':1,'op':'admit','client':'" + client + "','user':'" + user + "','password':'key'}";
    }

    private JsonNode resume(JsonNode admitted) throws IOException {
        return ask("{'id':1,'op':'resume','ticket':" + admitted.get("ticket") + "}");
    }

    private JsonNode discarded(JsonNode admitted) throws IOException {
        return ask("{'id':1,'op':'discarded','connection':" + admitted.get("connection") + "}");
    }

    private boolean release(JsonNode admitted) throws IOException {
        return ask("{'id':1,'op':'release','connection':" + admitted.get("connection") + "}")
                .get("released")
                .asBoolean();
    }

    private JsonNode ask(String line) throws IOException {
        send(line);
        return read();
    }

    private void send(String line) throws IOException {
        socket.write(UTF_8.encode(line.replace('\'', '"') + "\n"));
    }

    private JsonNode read() throws IOException {
        JsonNode line = Json.parse(lines.readLine()).node();
        return line.path("event").asText().equals("audit") ? read() : line;
    }
}
