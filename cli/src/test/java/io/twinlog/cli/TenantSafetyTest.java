package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.node.activity.AuditQueue;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a tenant's credential can gain or learn, and what the trail has of credentials, in a cluster that has no permissions yet. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantSafetyTest {
    private Path folder;
    private LocalCluster cluster;
    private NodeSpec node;
    private Http root;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        cluster = Fixtures.upWithCredentials(folder, 1);
        node = cluster.node("n1");
        root = as("root");
        command("brokers init");
        command("tenants set acme --names acme-* --roles pumps --client-ids acme-* --topics %t/#");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aTenantAddsNoUserWithEveryTopicUntilTheOperatorSaysSo() {
        Http open = credential("adds", "manage:mqtt/open");
        command("tenants set open --names open-* --topics %t/#");
        String add = "POST /v1/users {'name':'open-new','generate':true}";

        assertThat(send(open, add).refused(403, "forbidden"))
                .contains("twinlog permissions allow", "twinlog tenants set --topics '#'");
        root.get("/v1/users/open-new").refused(409, "condition_failed");

        command("tenants set open --topics #");
        send(open, add).ok();
        send(open, "PUT /v1/users/open-new/password {'generate':true}").ok();
        assertThat(root.get("/v1/permissions").ok().findValuesAsText("subject")).isEmpty();
    }

    @Test
    void aTenantCannotTakeOverAUserThatHasMoreThanItMayGive() {
        Http acme = credential("takes", "manage:mqtt/acme");
        for (String user : List.of("acme-open", "acme-boss", "acme-wide")) {
            command("users add " + user + " --generate --tenant acme");
        }
        send(root, "PATCH /v1/users/acme-boss {'roles':['administrator']}").ok();
        send(root, "PATCH /v1/users/acme-wide {'clientIds':['*']}").ok();

        Map.of("acme-open", "every topic", "acme-boss", "the role", "acme-wide", "the client IDs")
                .forEach((user, excess) -> {
                    assertThat(send(acme, "PUT /v1/users/" + user + "/password {'generate':true}")
                                    .refused(403, "forbidden"))
                            .contains(excess);
                    send(acme, "PATCH /v1/users/" + user + " {'enabled':false}").ok();
                    assertThat(send(acme, "PATCH /v1/users/" + user + " {'enabled':true}")
                                    .refused(403, "forbidden"))
                            .contains(excess);
                });
    }

    @Test
    void aTenantIsNotShownTheWorkThatWasDoneForIt() {
        Http acme = credential("counts", "inspect:mqtt/acme");

        await(() -> acme.get("/v1/users?prefix=b").status() == 200
                && root.get("/v1/top?credential=counts").ok().at("/total/work").asDouble() > 0);

        assertThat(acme.get("/v1/top").ok().get("tables")).isEmpty();
        assertThat(acme.get("/v1/clients").ok().findValues("work").stream()
                        .mapToLong(JsonNode::asLong)
                        .max())
                .isNotEqualTo(root.get("/v1/clients?credential=counts").ok().findValues("work").stream()
                        .mapToLong(JsonNode::asLong)
                        .max());
    }

    @Test
    void halfACharacterIsRefusedUnderAMandateToo() {
        Http acme = credential("cuts", "manage:mqtt/acme");

        assertThat(send(acme, "POST /v1/users {'name':'acme-cut','password':'\\ud83d'}")
                        .refused(400, "bad_request"))
                .contains("surrogate");
        root.get("/v1/users/acme-cut").refused(409, "condition_failed");
    }

    @Test
    void everyRefusalOfATenantIsInTheTrailAndAVainKickIsOne() {
        Http acme = credential("refused", "manage:mqtt/acme");
        send(root, "POST /v1/users {'name':'acme-sold','generate':true,'tenant':'beta'}")
                .ok();

        acme.get("/v1/users/acme-sold").refused(409, "condition_failed");
        send(acme, "POST /v1/users {'name':'acme-sold','generate':true}").refused(409, "row_exists");
        send(acme, "PUT /v1/devices/" + "x".repeat(2000) + "/ban {'ttlMs':1,'reason':'" + "y".repeat(3000) + "'}")
                .refused(413, "too_large");
        send(acme, "POST /v1/devices/nobody/kick ").ok();

        awaitAudited("refused", "show user", "condition_failed");
        awaitAudited("refused", "add user", "row_exists");
        awaitAudited("refused", "ban device", "too_large");
        awaitAudited("refused", "kick device", "no such device");
    }

    @Test
    void aChangeHasItsEntryInItsOwnCommitAndOnlyANodeCanVouchForOne() {
        Http acme = credential("atomic", "manage:mqtt/acme");
        Http writer = credential("forger", "write:*");

        String ofTenant = send(acme, "PUT /v1/devices/acme-1/ban {'ttlMs':60000}")
                .ok()
                .get("version")
                .asText();
        String ofWriter = send(writer, "PUT /v1/devices/acme-2/ban {'ttlMs':60000}")
                .ok()
                .get("version")
                .asText();
        String forged;
        try (Twinlog db =
                cluster.client().tokenFile(folder.resolve("forger.token")).connect()) {
            forged = db.transact(tx -> {
                        tx.note(new ChangeNote(new AuditWords("ban device", "acme-3"), "", "node x").encode());
                        return true;
                    })
                    .version()
                    .toString();
        }

        assertThat(versionsAndActionsOf("atomic")).containsExactly(ofTenant + " ban device");
        assertThat(versionsAndActionsOf("forger"))
                .containsExactly(ofWriter + " ban device", forged + " client: ban device");
    }

    @Test
    void soHasAChangeThatIsItsCredentialsFirstRequest() {
        for (int number = 0; number < 4; number++) {
            String name = "acme-first" + number;
            command("users add " + name + " --generate --tenant acme");
            Http fresh = credential(name, number < 3 ? "manage:mqtt/acme" : "write:*");

            String version = send(fresh, "PATCH /v1/users/" + name + " {'enabled':false}")
                    .ok()
                    .get("version")
                    .asText();

            awaitAudited(name, "change user");
            assertThat(versionsAndActionsOf(name)).containsExactly(version + " change user");
        }
    }

    private List<String> versionsAndActionsOf(String credential) {
        return root.get("/v1/audit?actionsOnly=true&credential=" + credential)
                .ok()
                .get("entries")
                .valueStream()
                .map(entry -> entry.get("version").asText() + " "
                        + entry.get("action").asText())
                .toList();
    }

    @Test
    void everydayErrorsKeepNoMisuseOutOfTheTrail() {
        Http acme = credential("portal", "manage:mqtt/acme");
        command("users add acme-typist --generate --tenant acme");

        for (int i = 0; i < 2 * AuditQueue.RATION_OF_REFUSALS; i++) {
            send(acme, "POST /v1/users/acme-typist/check {'password':'typo'}").refused(409, "condition_failed");
        }
        send(acme, "DELETE /v1/users/somebody-elses ").refused(409, "condition_failed");
        for (int i = 0; i < 2 * AuditQueue.RATION_OF_REFUSALS; i++) {
            send(acme, "POST /v1/users {'name':'acme-typist','generate':true}").refused(409, "row_exists");
        }
        send(acme, "PATCH /v1/users/acme-typist {'roles':['superuser']}").refused(403, "forbidden");

        awaitAudited("portal", "remove user", "somebody-elses");
        awaitAudited("portal", "change user", "superuser");
    }

    @Test
    void aPasswordOfTheWrongTypeIsNotQuoted() {
        Http acme = credential("mistypes", "manage:mqtt/acme");

        for (String field : List.of("password", "passwordBase64")) {
            assertThat(send(acme, "POST /v1/users {'name':'acme-pin','" + field + "':123456789012}")
                            .refused(400, "bad_request"))
                    .doesNotContain("123456789012");
        }
    }

    @Test
    void aTokenFromAPipeServesEveryConnectionOfACommand() throws IOException, InterruptedException {
        credential("piped", "read:x");
        Path pipe = folder.resolve("pipe.token");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        // As from a shell, a second reading finds the pipe empty.
        Process writer = new ProcessBuilder("sh", "-c", "cat root.token >pipe.token; while :; do : >pipe.token; done")
                .directory(folder.toFile())
                .start();
        try {
            run(0, "pipe", "credentials grant piped inspect:mqtt/acme");
        } finally {
            writer.destroy();
        }

        assertThat(command("credentials list").lines()).anyMatch(line -> line.matches(".*piped.*inspect:mqtt/acme.*"));
    }

    @Test
    void onlyACredentialThatWritesATableKeepsALongAnswer() {
        credential("writer", "write:x");
        credential("hoarder", "manage:mqtt/acme");
        String answer = "x".repeat(2 * KeyedRequests.ANSWER_BYTES);

        for (String credential : List.of("writer", "hoarder")) {
            try (Twinlog db = Twinlog.options(List.of(node.seat()))
                    .tokenFile(folder.resolve(credential + ".token"))
                    .timeout(Duration.ofSeconds(60))
                    .connect()) {
                assertThat(db.keyed("long", new byte[0])
                                .callAsync(_ -> CompletableFuture.completedFuture(answer))
                                .join())
                        .isEqualTo(answer);
            }
        }

        assertThat(command("scan " + KeyedRequests.ON_DISK.name() + " --json")
                        .lines()
                        .filter(row -> row.contains(answer)))
                .singleElement(STRING)
                .contains("writer");
    }

    @Test
    void theTrailHasEveryEndOfATokenAndEveryGrant() {
        credential("visitor", "read:x");
        credential("padded", "read:x");
        credential("leaked", "read:x");
        String update = "{'op':'update','table':'_credentials','key':{'name':'%s'},'set':{'rights':'%s'}%s}";

        await(() -> root.tx(update.formatted("visitor", "read:x", ",'ttlMs':1").replace('\'', '"'))
                        .status()
                == 200);
        root.tx(update.formatted("padded", "read:x," + " ".repeat(50_000) + "admin:*", "")
                        .replace('\'', '"'))
                .ok();
        command("credentials rotate leaked --retire --to " + folder.resolve("leaked.token"));

        awaitAudited("_own", "remove credential", "visitor");
        awaitAudited("root", "set credential", "padded: read:x,admin:*");
        awaitAudited("root", "retire old token", "leaked");
    }

    @Test
    void askingForTablesThatExistUsesUpNoRationOfRefusals() {
        command("brokers add east --to " + folder.resolve("east.token"));
        for (int start = 0; start < 3; start++) {
            run(0, "east", "brokers init");
        }
        run(6, "east", "put mqtt_users name=intruder");
        command("credentials list");

        awaitAudited("east", "transaction", "mqtt_users");
        assertThat(command("audit --actions --json --credential east").lines()).hasSize(1);
    }

    private void awaitAudited(String... credentialAndTexts) {
        await(() -> command("audit --actions --json --credential " + credentialAndTexts[0])
                .lines()
                .anyMatch(line -> Stream.of(credentialAndTexts).allMatch(line::contains)));
    }

    /** @param request a method, a path and JSON with single quotes */
    private static Http.Reply send(Http caller, String request) {
        String[] parts = request.replace('\'', '"').split(" ", 3);
        return caller.send(parts[0], parts[1], parts[2]);
    }

    private Http credential(String name, String rights) {
        command("credentials add " + name + " " + rights + " --to " + folder.resolve(name + ".token"));
        return as(name);
    }

    private Http as(String credential) {
        try {
            String token = Files.readString(folder.resolve(credential + ".token"));
            return new Http(node.http(), "Authorization", "Bearer " + token.strip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String command(String words) {
        return run(0, "root", words);
    }

    private String run(int exitCode, String credential, String words) {
        return Commands.run(
                exitCode,
                words + " --connect " + node.seat() + " --token-file " + folder.resolve(credential + ".token"),
                "".getBytes(UTF_8));
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, Duration.ofSeconds(60))).isTrue();
    }
}
