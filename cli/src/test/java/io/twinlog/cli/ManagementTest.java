package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.broker.Broker;
import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Request;
import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Options;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.activity.Audit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Users and devices over HTTP and by the commands, for an operator and for the tenant acme, on a node that is not the lock manager. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ManagementTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private Path folder;
    private LocalCluster cluster;
    private Twinlog db;
    private Broker broker;
    private NodeSpec node;
    private Http root;
    private Http acme;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        cluster = Fixtures.upWithCredentials(folder, 3);
        db = optionsOf("root").connect();
        node = cluster.node("n1");
        command(0, "root", "brokers add east --to " + folder.resolve("east.token"));
        addCredential("acme", "manage:mqtt/acme");
        addCredential("viewer", "inspect:mqtt/acme");
        addCredential("support", "manage:mqtt/*");
        command(0, "root", "tenants set acme --names acme-* --roles pumps --client-ids acme-* --topics %t/#");
        broker = Broker.of("east", cluster.seatAddresses(), _ -> optionsOf("east"))
                .open();
        broker.ready().join();
    }

    @BeforeEach
    void chooseAFollower() {
        cluster.awaitReady();
        String manager = lockManager();
        node = cluster.nodes().stream()
                .filter(any -> !any.name().equals(manager))
                .findFirst()
                .orElseThrow();
        root = as("root");
        acme = as("acme");
    }

    private String lockManager() {
        return Http.json(db.admin("status", "{}")).at("/lockManager/node").asText();
    }

    @AfterAll
    void stop() {
        broker.close();
        db.close();
        cluster.close();
    }

    @Test
    void aUserLivesItsWholeLifeOverHttp() {
        String path = "/v1/users/a%2Fb+c";
        root.send("POST", "/v1/users", q("{'name': 'a/b+c', 'password': 'old', 'roles': ['x'], 'tenant': 't'}"))
                .ok();
        root.send("POST", "/v1/users", q("{'name': 'a/b+c', 'generate': true}")).refused(409, "row_exists");
        String key = root.send("PUT", path + "/password", q("{'generate': true, 'keepOld': true}"))
                .ok()
                .get("password")
                .asText();
        root.send("POST", path + "/check", q("{'password': 'old'}")).ok();
        root.send("PUT", path + "/password", q("{'password': '" + key + "'}")).ok();
        root.send("POST", path + "/check", q("{'password': 'old'}")).refused(409, "condition_failed");
        root.send("PATCH", path, q("{'enabled': false, 'tenant': null, 'clientIds': ['p*']}"))
                .ok();

        assertThat(root.get(path).ok())
                .isEqualTo(Http.json(
                        q("{'name': 'a/b+c', 'enabled': false, 'roles': ['x'], 'tenant': null, 'clientIds': ['p*']}")));
        root.send("DELETE", path, "").ok();
        root.get(path).refused(409, "condition_failed");
    }

    @Test
    void badInputIsRefusedWithItsCause() {
        for (List<String> bad : List.of(
                List.of("POST /v1/users", "{'name': 'x'}", "give one of"),
                List.of("POST /v1/users", "{'name': 'x', 'password': 'p', 'keyHash': 'h'}", "unknown field"),
                List.of("POST /v1/users", "{'name': 'x', 'password': 'p', 'roles': ['a,b']}", "comma"),
                List.of("POST /v1/users", "[]", "expected an object"),
                List.of("POST /v1/permissions", "{'subject': 'ada', 'effect': 'deny', 'topics': ['a']}", "user:NAME"),
                List.of("POST /v1/permissions", "{'subject': 'all', 'effect': 'deny', 'topics': ['#/a']}", "after a #"),
                List.of("PUT /v1/limits/role:x", "{'limit': 1}", "only a user or a tenant"),
                List.of("PUT /v1/devices/x/ban", "{}", "ttlMs"),
                List.of("PATCH /v1/tenants/x", "{'topics': ['%u/#']}", "%u or %c"),
                List.of("GET /v1/users?limit=0", "", "from 1 to 1000"),
                List.of("GET /v1/users?after=x", "", "next"))) {
            String[] request = bad.get(0).split(" ", -1);
            assertThat(root.send(request[0], request[1], q(bad.get(1))).refused(400, "bad_request"))
                    .contains(bad.get(2));
        }
    }

    @Test
    void noMandateOpensATable() {
        for (String credential : List.of("acme", "viewer", "support")) {
            Http http = as(credential);
            http.tx(q("{'op': 'scan', 'table': 'mqtt_users'}")).refused(403, "forbidden");
            http.get("/v1/watch?table=mqtt_users").refused(403, "forbidden");
            http.get("/v1/users?tables=other").refused(403, "forbidden");
            command(6, credential, "scan mqtt_users");
        }
        assertThat(as("east").send("POST", "/v1/devices/x/kick", "").refused(403, "forbidden"))
                .contains("mqtt_kicks");
        new Http(node.http()).get("/v1/users").refused(401, "unauthenticated");
    }

    @Test
    void anotherTenantsUserIsAsMissingAsNone() {
        addUser("globex-1", "globex");
        for (String request : List.of(
                "GET /v1/users/%s ",
                "PATCH /v1/users/%s {'enabled':false}",
                "DELETE /v1/users/%s ",
                "PUT /v1/users/%s/password {'password':'mine'}",
                "POST /v1/users/%s/check {'password':'key'}",
                "PUT /v1/limits/user:%s {'limit':0}",
                "POST /v1/permissions {'subject':'user:%s','effect':'deny','topics':['acme/x']}",
                "GET /v1/permissions/check?topic=x&user=%s ")) {
            assertThat(Stream.of("globex-1", "nobody-1")
                            .map(name -> {
                                String[] parts = q(request.formatted(name)).split(" ", -1);
                                return acme.send(parts[0], parts[1], parts[2])
                                        .refused(409, "condition_failed")
                                        .replace(name, "");
                            })
                            .distinct())
                    .hasSize(1);
        }
        as("support")
                .send("POST", "/v1/users/globex-1/check", q("{'password': 'key'}"))
                .ok();
    }

    @Test
    void aTenantGivesOnlyWhatItHasBeenAllowed() {
        addAsTenant(acme, "{'name': 'acme-own', 'password': 'key', 'roles': ['pumps'], 'clientIds': ['acme-own-*']}");
        assertThat(root.get("/v1/users/acme-own").ok().get("tenant").asText()).isEqualTo("acme");
        root.send("PATCH", "/v1/users/acme-own", q("{'roles': ['pumps', 'quarantine']}"))
                .ok();

        for (String request : List.of(
                "POST /v1/users {'name':'admin','password':'key'}",
                "POST /v1/users {'name':'acme-x','password':'key','tenant':'globex'}",
                "POST /v1/users {'name':'acme-x','password':'key','roles':['administrator']}",
                "PATCH /v1/users/acme-own {'tenant':null}",
                "PATCH /v1/users/acme-own {'roles':['pumps']}",
                "PATCH /v1/users/acme-own {'clientIds':['*']}",
                "PATCH /v1/users/acme-own {'clientIds':['acme*']}",
                "POST /v1/permissions {'subject':'user:acme-own','effect':'allow','topics':['#']}",
                "POST /v1/permissions {'subject':'user:acme-own','effect':'deny','topics':['%c/#']}",
                "POST /v1/permissions {'subject':'role:pumps','effect':'deny','topics':['acme/x']}",
                "POST /v1/permissions {'subject':'all','effect':'deny','topics':['acme/x']}",
                "POST /v1/permissions/remove {'subject':'tenant:acme','effect':'deny','topics':['news']}",
                "PUT /v1/limits/tenant:acme {'limit':9}",
                "DELETE /v1/limits/tenant:acme ",
                "PATCH /v1/tenants/acme {'topics':['#']}",
                "PUT /v1/devices/x/ban?tenant=globex {'ttlMs':1000}",
                "GET /v1/devices?tenant=globex ")) {
            String[] parts = q(request).split(" ", -1);
            acme.send(parts[0], parts[1], parts[2]).refused(403, "forbidden");
        }
        acme.send("PATCH", "/v1/users/acme-own", q("{'roles': ['quarantine']}")).ok();
        as("viewer").get("/v1/users/acme-own").ok();
        as("viewer").send("DELETE", "/v1/users/acme-own", "").refused(403, "forbidden");
    }

    @Test
    void aTenantsPermissionsAndLimitsReachNoOther() {
        addUser("acme-p", "acme");
        addUser("globex-p", "globex");
        String own = q("{'subject': 'user:acme-p', 'effect': 'allow', 'topics': ['acme/%u/#']}");
        assertThat(acme.send("POST", "/v1/permissions", own).refused(403, "forbidden"))
                .contains("first permission");
        command(0, "root", "permissions allow globex/# --user globex-p --force");
        command(0, "root", "permissions allow globex/# --user acme-gone");
        command(0, "root", "limits set 5 --user globex-p");

        acme.send("POST", "/v1/permissions", own).ok();
        command(0, "acme", "limits set 2 --user acme-p");

        assertThat(acme.get("/v1/permissions").ok().findValuesAsText("subject")).containsExactly("user:acme-p");
        assertThat(acme.get("/v1/limits").ok().findValuesAsText("subject")).containsExactly("user:acme-p");
        assertThat(acme.get("/v1/tenants").ok().findValuesAsText("tenant")).containsExactly("acme");
        assertThat(command(0, "viewer", "permissions check acme/acme-p/x --user acme-p --json"))
                .contains("true");
        acme.send("POST", "/v1/users", q("{'name': 'acme-gone', 'password': 'key'}"))
                .refused(409, "row_exists");
    }

    @Test
    void aListComesInPagesThatGiveNoOtherTenantsNameAway() {
        Steps steps = new Steps();
        List<String> own = new ArrayList<>();
        for (int i = 1000; i < 3500; i++) {
            boolean isOwn = i % 2 == 0;
            steps.put("mqtt_users", with("name", "paged-" + i).and("tenant", isOwn ? "acme" : "globex"))
                    .quiet();
            if (isOwn) {
                own.add("paged-" + i);
            }
        }
        db.run(steps);

        List<String> listed = new ArrayList<>();
        for (String after = ""; after != null; ) {
            JsonNode page =
                    acme.get("/v1/users?prefix=paged-&limit=300" + after).ok();
            listed.addAll(page.findValuesAsText("name"));
            String next = page.get("next").textValue();
            assertThat(next == null ? "" : new String(Base64.getUrlDecoder().decode(next), ISO_8859_1))
                    .doesNotContain("paged");
            after = next == null ? null : "&after=" + next;
        }

        assertThat(listed).isEqualTo(own);
        assertThat(command(0, "viewer", "users list --prefix paged- --json").lines())
                .hasSameSizeAs(own);
        assertThat(command(0, "root", "users list --prefix paged- --json").lines())
                .hasSize(2500);
    }

    @Test
    void aLimitThatHoldsNobodySaysSo() {
        addUser("initech-1", "initech");
        assertThat(command(0, "root", "limits set 5 --tenant initek")).contains("no user has the tenant \"initek\"");
        assertThat(command(0, "root", "limits set 5 --tenant initech")).doesNotContain("no user");
        assertThat(root.send("PUT", "/v1/limits/user:initek-1", q("{'limit': 5}"))
                        .ok()
                        .get("warning")
                        .asText())
                .contains("there is no user");
    }

    @Test
    void aTenantSeesKicksAndBansOnlyItsOwnDevices() {
        addUser("acme-d", "acme");
        addUser("globex-d", "globex");
        CompletableFuture<Why> own = connect("d-own", "acme-d", "key");
        CompletableFuture<Why> others = connect("d-others", "globex-d", "key");
        assertThatThrownBy(() -> connect("d-others", "globex-d", "wrong")).hasMessageContaining("wrong");

        assertThat(acme.get("/v1/devices?prefix=d-").ok().findValuesAsText("client"))
                .containsExactly("d-own");
        assertThat(acme.get("/v1/devices/d-others").ok().toString()).doesNotContain("globex", "wrong_password");
        assertThat(acme.send("POST", "/v1/devices/d-others/kick", "")
                        .ok()
                        .get("recorded")
                        .asBoolean())
                .isFalse();
        acme.send("PUT", "/v1/devices/d-others/ban", q("{'ttlMs': 600000}")).ok();
        command(0, "acme", "devices ban d-own");

        assertThat(own.join()).isEqualTo(Why.KICKED);
        assertThat(others).isNotDone();
        var _ = connect("d-others", "globex-d", "key");
        assertThatThrownBy(() -> connect("d-own", "acme-d", "key")).hasMessageContaining("banned");
        await(() -> command(0, "viewer", "devices show d-own").contains("last refusal: the client ID is banned"));
        command(0, "root", "devices ban d-secret --reason police");
        assertThat(command(0, "acme", "devices show d-secret"))
                .contains("banned until")
                .doesNotContain("police");
        assertThat(command(0, "acme", "devices bans")).contains("d-own").doesNotContain("d-secret");
        command(3, "acme", "devices unban d-secret");
    }

    @Test
    void aTenantLearnsThatItsDevicesUserIsDisabled() {
        addUser("acme-off", "acme");
        command(0, "acme", "users disable acme-off");
        assertThatThrownBy(() -> connect("off", "acme-off", "key")).hasMessageContaining("wrong");

        await(() -> acme.get("/v1/devices/off")
                .ok()
                .at("/lastRefusal/reason")
                .asText()
                .equals("user_disabled"));
    }

    @Test
    void aDeviceIsShownInTablesThatAreNotYetUpgraded() {
        command(0, "root", "brokers init --tables old");
        List.of("old_bans", "old_inquiries", "old_handovers").forEach(db.tables()::drop);

        assertThat(command(0, "root", "devices show x --tables old")).contains("not connected", "no broker of release");
    }

    @Test
    void theAuditTrailHasEachActionUnderItsCallerAndNoPassword() {
        addCredential("audited", "manage:mqtt/acme");
        Http audited = as("audited");
        addAsTenant(audited, "{'name': 'acme-seen', 'password': 'hunter2'}");
        audited.send("POST", "/v1/users", q("{'name': 'intruder', 'password': 'hunter2'}"))
                .refused(403, "forbidden");
        command(0, "audited", "devices ban by-mandate");
        command(0, "root", "devices ban by-command");
        root.send("PUT", "/v1/devices/by-http/ban", q("{'ttlMs': 1000}")).ok();

        for (List<String> entry : List.of(
                List.of("audited", "add user", "acme-seen"),
                List.of("audited", "add user", "intruder", "forbidden"),
                List.of("audited", "ban device", "by-mandate"),
                List.of("root", "ban device", "by-command"),
                List.of("root", "ban device", "by-http"))) {
            awaitAudited(entry.toArray(String[]::new));
        }
        assertThat(command(0, "root", "audit --json --credential audited"))
                .contains("mqtt_users")
                .doesNotContain("hunter2", "pbkdf2");
    }

    private void awaitAudited(String... credentialAndTexts) {
        await(() -> command(0, "root", "audit --actions --json --credential " + credentialAndTexts[0])
                .lines()
                .anyMatch(line -> Stream.of(credentialAndTexts).allMatch(line::contains)));
    }

    private static String many(String form) {
        return IntStream.range(0, 250).mapToObj(form::formatted).collect(Collectors.joining(","));
    }

    @Test
    void noGrantHidesBehindOthersInTheAuditTrail() {
        addCredential("wide", many("read:" + "t".repeat(125) + "%03d") + ",admin:*");
        command(0, "root", "users add by-command --roles " + many("role-%d") + ",superuser");
        root.send("POST", "/v1/users", q("{'name': '" + "n".repeat(600) + "', 'generate': true, 'roles': ['boss']}"))
                .ok();
        try (Twinlog tenant = optionsOf("acme").connect()) {
            tenant.admin(
                    "mandate:ban device", q("{'name': '" + "n".repeat(600) + "', 'client': 'hidden', 'ttlMs': 1}"));
        }

        awaitAudited("root", "set credential", "wide: ", "admin:*");
        awaitAudited("root", "add user", "by-command", "superuser");
        awaitAudited("root", "add user", "nnnn", "boss");
        awaitAudited("acme", "ban device", "\"target\":\"client=\\\"hidden");
    }

    @Test
    void commandsThatAreNoRouteLeaveALastingEntryToo() throws IOException {
        Path users = Files.writeString(folder.resolve("users.properties"), "imported=hunter2\n");
        command(0, "root", "users import " + users + " --format artemis --roles bosses");
        command(0, "root", "sessions assign --user imported --prefix old-");
        command(0, "root", "sessions stop-waiting");
        command(0, "root", "brokers finish-upgrade");

        awaitAudited("root", "import users", "imported", "bosses");
        awaitAudited("root", "assign sessions", "imported", "old-");
        awaitAudited("root", "stop waiting for sessions");
        awaitAudited("root", "refuse older brokers");
        assertThat(command(0, "root", "audit --actions --json")).doesNotContain("hunter2", "pbkdf2");
    }

    @Test
    void aMandateCannotWriteInTheAuditTrail() {
        try (Twinlog viewer = optionsOf("viewer").connect()) {
            assertThatThrownBy(
                            () -> new Audit(viewer).note("remove user", "x", "").join())
                    .hasMessageContaining("lacks the right");
        }
    }

    @Test
    void aTenantCannotFillTheBrokersWithTopics() {
        addUser("acme-wordy", "acme");
        String deny = "{'subject': 'user:acme-wordy', 'effect': 'deny', 'topics': ['acme/%s']}";

        acme.send("POST", "/v1/permissions", q(deny.formatted("a/".repeat(2100))))
                .refused(413, "too_large");
        for (String level : List.of("a/", "b/", "b/")) {
            acme.send("POST", "/v1/permissions", q(deny.formatted(level.repeat(1900))))
                    .ok();
        }
        acme.send("POST", "/v1/permissions", q(deny.formatted("c/".repeat(1900))))
                .refused(413, "too_large");
        root.send("POST", "/v1/permissions", q(deny.formatted("c/".repeat(1900))))
                .ok();
        acme.send("DELETE", "/v1/users/acme-wordy", "").ok();
    }

    @Test
    void aKeyedKickRunsOnceAndAPasswordTakesNoKey() {
        addUser("acme-k", "acme");
        Http keyed = new Http(node.http(), "Authorization", "Bearer " + tokenOf("acme"), "Idempotency-Key", "k-1");
        CompletableFuture<Why> first = connect("keyed", "acme-k", "key");
        JsonNode answer = keyed.send("POST", "/v1/devices/keyed/kick", "").ok();
        assertThat(first.join()).isEqualTo(Why.KICKED);
        var _ = connect("keyed", "acme-k", "key");

        assertThat(keyed.send("POST", "/v1/devices/keyed/kick", "").ok()).isEqualTo(answer);
        keyed.send("PUT", "/v1/users/acme-k/password", q("{'generate': true}")).refused(400, "bad_request");
    }

    @Test
    void aTenantCannotFillTheBrokersWithBansOrKicks() {
        addCredential("hooli", "manage:mqtt/hooli");
        addUser("hooli-1", "hooli");
        Steps steps = new Steps();
        IntStream.range(0, 1000)
                .forEach(i -> steps.put("mqtt_bans", with("tenant", "hooli").and("client", "h" + i))
                        .quiet());
        db.run(steps);
        var _ = connect("hooli-device", "hooli-1", "key");
        command(0, "hooli", "devices kick hooli-device");
        var _ = db.transact(tx -> tx.add("mqtt_tenants", with("tenant", "hooli"), "kicks", 999));
        var _ = connect("hooli-device", "hooli-1", "key");

        assertThat(command(2, "hooli", "devices ban one-more")).contains("bans of a tenant");
        command(0, "hooli", "devices ban h7");
        assertThat(command(2, "hooli", "devices kick hooli-device")).contains("kicks by a tenant");
    }

    @Test
    void aMandateEndsWithItsGrant() {
        addUser("umbrella-1", "umbrella");
        addCredential("moved", "manage:mqtt/umbrella");
        Http moved = as("moved");
        moved.get("/v1/users/umbrella-1").ok();

        command(0, "root", "credentials grant moved manage:mqtt/acme");
        await(() -> moved.get("/v1/users/umbrella-1").status() != 503);
        moved.get("/v1/users/umbrella-1").refused(409, "condition_failed");

        command(0, "root", "credentials revoke moved");
        await(() -> moved.get("/v1/users").status() != 503);
        moved.get("/v1/users").refused(401, "unauthenticated");
    }

    @Test
    void aTenantGoesOnThroughAFailoverAndAReset() {
        addUser("acme-f", "acme");
        for (String[] victims : List.of(new String[] {lockManager()}, new String[] {"n1", "n2", "n3"})) {
            String client = "fault-" + victims.length;
            acme.send("PUT", "/v1/devices/" + client + "/ban", q("{'ttlMs': 600000}"))
                    .ok();

            cluster.kill(victims);
            if (victims.length > 1) {
                cluster.start();
                cluster.awaitReady();
            }
            await(() -> acme.send("PATCH", "/v1/users/acme-f", q("{'roles': ['pumps']}"))
                            .status()
                    == 200);

            await(() -> broker.admit(request(client, "acme-f", "key"), _ -> {})
                    .handle((_, error) -> String.valueOf(error).contains("banned"))
                    .join());
            await(() -> acme.get("/v1/devices/" + client)
                    .body()
                    .at("/lastRefusal/reason")
                    .asText()
                    .equals("banned"));
            cluster.start();
            cluster.awaitReady();
        }
        await(() -> broker.admit(request("back", "acme-f", "key"), _ -> {})
                .handle((_, error) -> error == null)
                .join());
    }

    /** JSON with single quotes. */
    private static String q(String json) {
        return json.replace('\'', '"');
    }

    private Options optionsOf(String credential) {
        return Twinlog.options(cluster.seatAddresses())
                .tokenFile(folder.resolve(credential + ".token"))
                .timeout(PATIENCE);
    }

    private String tokenOf(String credential) {
        try {
            return Files.readString(folder.resolve(credential + ".token")).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Http as(String credential) {
        return new Http(node.http(), "Authorization", "Bearer " + tokenOf(credential));
    }

    private String command(int exitCode, String credential, String words) {
        return Commands.run(
                exitCode,
                words + " --connect " + node.seat() + " --token-file " + folder.resolve(credential + ".token"),
                "key".getBytes(UTF_8));
    }

    private void addCredential(String name, String rights) {
        command(0, "root", "credentials add " + name + " " + rights + " --to " + folder.resolve(name + ".token"));
    }

    /** The cluster may have no permission yet. A new user then has every topic, which the tenant must be able to give. */
    private void addAsTenant(Http tenant, String user) {
        command(0, "root", "tenants set acme --topics #");
        tenant.send("POST", "/v1/users", q(user)).ok();
        command(0, "root", "tenants set acme --topics %t/#");
    }

    private void addUser(String name, String tenant) {
        command(0, "root", "users add " + name + " --tenant " + tenant);
    }

    private static Request request(String clientId, String user, String password) {
        return new Request(clientId, user, password.getBytes(UTF_8), "10.0.0.7:4000");
    }

    /** Completes when the connection must close. */
    private CompletableFuture<Why> connect(String clientId, String user, String password) {
        CompletableFuture<Why> closed = new CompletableFuture<>();
        var connection = broker.admit(request(clientId, user, password), closed::complete)
                .join();
        var _ = closed.thenCompose(_ -> connection.release());
        return closed;
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }
}
