package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MandateTest {
    private static final String OLD_ROOT = Tokens.hash("old root");
    private static final String NEW_ROOT = Tokens.hash("new root");

    private static Credentials nodeWith(String rights, String... rootHashes) {
        Credentials node = new Credentials(List.of(rootHashes));
        node.replace(List.of(support(rights)));
        return node;
    }

    private static Credential support(String rights) {
        return new Credential("support", Tokens.hash("token"), Rights.parse(rights));
    }

    private static String delegatedBy(Credentials node) {
        return node.delegationFor(node.admit("token", () -> {})).orElseThrow().token();
    }

    @Test
    void anyTenantsNameSurvivesTheTextOfItsRightsAndGrantsNothingElse() {
        List<String> parts =
                List.of("a", " ", ",", "*", "%", "+", "/", "admin:*", "write:", "backup:*", "é", "\n", "%2C");
        Random random = new Random(65);
        for (int i = 0; i < 2000; i++) {
            StringBuilder tenant = new StringBuilder();
            random.ints(1 + random.nextInt(5), 0, parts.size()).forEach(at -> tenant.append(parts.get(at)));
            Mandate mandate = new Mandate(random.nextBoolean(), "mqtt", tenant.toString());

            Rights rights = Rights.parse(mandate + ",rate:5");

            assertThat(rights.mandate()).contains(mandate);
            assertThat(Rights.parse(rights.toString())).isEqualTo(rights);
            assertThat(rights.runsCluster() || rights.takesBackups() || rights.writesAnyTable())
                    .isFalse();
            assertThat(rights.allows(Rights.Level.READ, "mqtt_users")).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "manage:acme",
                "manage:mqtt/",
                "manage:mqtt/acme*",
                "manage:*/a",
                "inspect:mqtt/5%",
                "manage:m/a,inspect:m/b"
            })
    void aMalformedMandateIsRefused(String rights) {
        assertThatThrownBy(() -> Rights.parse(rights)).hasMessageContaining("manage");
    }

    @Test
    void onlyTheNodesTokenOpensTheTablesAndItHasTheHoldersName() {
        Credentials other = nodeWith("manage:mqtt/acme,read:logs", OLD_ROOT);

        Access acting = other.admit(delegatedBy(nodeWith("manage:mqtt/acme,read:logs", NEW_ROOT, OLD_ROOT)), () -> {});

        assertThat(acting.principal()).isEqualTo("support");
        assertThat(acting.mayRead("mqtt_users")).isTrue();
        assertThat(acting.mayRead("logs")).isFalse();
        assertThatThrownBy(() -> acting.check(new Command.DropTable("mqtt_users")))
                .hasMessageContaining("lacks the right");
        assertThat(other.admit("token", () -> {}).mayRead("mqtt_users")).isFalse();
    }

    @Test
    void aTokenNeedsTheSignatureOfARootHashOfThisCluster() {
        Credentials node = nodeWith("manage:mqtt/acme", OLD_ROOT);

        for (String token : List.of(
                delegatedBy(nodeWith("manage:mqtt/acme", NEW_ROOT)),
                "for " + Tokens.hash("token"),
                "for " + OLD_ROOT,
                "for ")) {
            assertThatThrownBy(() -> node.admit(token, () -> {})).hasMessageMatching(".*(root hash|unknown).*");
        }
    }

    @Test
    void aChangeOfTheMandateEndsWhatANodeDoesUnderTheFormer() {
        Credentials node = nodeWith("manage:mqtt/acme", OLD_ROOT);
        String former = delegatedBy(node);
        AtomicBoolean ended = new AtomicBoolean();
        node.admit(former, () -> ended.set(true));

        node.replace(List.of(support("manage:mqtt/globex")));

        assertThat(ended).isTrue();
        assertThatThrownBy(() -> node.admit(former, () -> {})).hasMessageContaining("has just changed");
    }

    @Test
    void whatANodeDoesForAnOldTokenEndsWhenThatIsRetired() {
        Credentials node = nodeWith("manage:mqtt/acme", OLD_ROOT);
        Credential fresh = new Credential("support", Tokens.hash("fresh"), Rights.parse("manage:mqtt/acme"));
        node.replace(List.of(fresh, support("manage:mqtt/acme")));
        Access caller = node.admit("token", () -> {});

        node.replace(List.of(fresh));

        String late = node.delegationFor(caller).orElseThrow().token();
        assertThatThrownBy(() -> node.admit(late, () -> {})).hasMessageContaining("revoked");
    }
}
