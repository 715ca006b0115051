package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UsersCommandTest {
    private static final String PASSWORD = "pässword 1";
    private static final String OF_MOSQUITTO =
            ":$6$3HxijYCdsTtwxoTw$jr3ZVs0eJjrYioIw6g5Z846RT0NGwiH/fEVayw5zC4b6yLS0W9mJtkdzKgbcV7zFztRNO2pIXlbfQvFx0fUY+g==\n";

    private static LocalCluster cluster;
    private static int tables;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void useNewTables() {
        tables++;
    }

    @Test
    void aUserIsAddedChangedAndRemoved() {
        users(0, "add ada --roles a,b --tenant acme", "key\r\n");
        users(0, "check ada", "key");
        assertThat(users(3, "add ada", "other")).contains("exists");
        assertThat(users(2, "add bob", "\n")).contains("the password is empty");
        users(0, "check bob", users(0, "add bob --generate", ""));
        users(0, "change ada --tenant= --client-ids pump-*", "");
        users(0, "disable ada", "");
        assertThat(users(3, "check ada", "key")).contains("disabled");
        assertThat(users(0, "list --json --role b", ""))
                .contains("\"enabled\":false", "[\"a\",\"b\"]", "pump-*")
                .doesNotContain("acme", "bob", "pbkdf2");
        users(0, "enable ada", "");
        users(0, "check ada", "key");
        assertThat(users(0, "list --prefix b", "")).contains("bob").doesNotContain("ada");
        users(0, "remove ada", "");
        assertThat(users(3, "disable ada", "")).contains("there is no user \"ada\"");
    }

    @Test
    void aPasswordIsRotated() {
        users(0, "add ada", "old");
        users(0, "password ada --keep-old", "new");
        users(0, "check ada", "old");
        users(0, "check ada", "new");
        users(0, "password ada", "new");
        users(3, "check ada", "old");
        users(0, "check ada", "new");
    }

    @Test
    void oneBadLineStopsAnImportBeforeItsFirstWrite() {
        users(0, "add first", "key");
        byte[] file = ("ada" + OF_MOSQUITTO + "josé" + OF_MOSQUITTO).getBytes(ISO_8859_1);
        assertThat(users(2, "import - --format mosquitto", file))
                .contains("line 2", "--encoding", "Nothing was imported");
        assertThat(users(0, "list", "")).doesNotContain("ada");
        assertThat(users(0, "import - --format mosquitto --skip-bad", file))
                .contains("line 2", "1 user added, 1 skipped");
        assertThat(users(0, "import - --format mosquitto --encoding latin1", file))
                .contains("1 user added, 1 left");
        users(0, "check josé", PASSWORD);
    }

    @Test
    void anImportNeverEnablesAUserAndReplacesOnlyWhatItIsGiven() {
        users(0, "add ada --roles pumps", "key");
        users(0, "import - --format mosquitto", "ada" + OF_MOSQUITTO);
        users(0, "check ada", "key");
        users(0, "disable ada", "");
        assertThat(users(0, "import - --format mosquitto --replace --tenant acme --json", "ada" + OF_MOSQUITTO))
                .contains("\"replaced\":1");
        assertThat(users(3, "check ada", PASSWORD)).contains("right, but the user is disabled");
        assertThat(users(0, "list --tenant acme --role pumps", "")).contains("ada");
    }

    @Test
    void theUsersOfAnEmqxArchiveLogIn() {
        users(0, "import src/test/resources/emqx-export.tar.gz --format emqx", "");
        users(0, "check josé", "key");
        assertThat(users(0, "list --role superuser", "")).contains("ada").doesNotContain("josé");
    }

    @Test
    void aFileFromWindowsIsReadLikeAnyOther() {
        Map.of(
                        "mosquitto", "ada" + OF_MOSQUITTO,
                        "emqx", "user_id,password\nada," + PASSWORD + "\n",
                        "rabbitmq", "{\"users\":\n[{\"name\":\"ada\",\"password\":\"" + PASSWORD + "\"}]}\n",
                        "artemis", "ada = p\\u00e4ssword 1\n")
                .forEach((format, text) -> {
                    String windows = text.replace("\n", "\r\n");
                    for (byte[] file : List.of(("\uFEFF" + windows).getBytes(UTF_8), windows.getBytes(UTF_16))) {
                        assertThat(users(0, "import - --format " + format, file))
                                .isEqualTo("1 user added\n");
                        users(0, "check ada", PASSWORD);
                        users(0, "remove ada", "");
                    }
                });
    }

    @Test
    void aBlankPasswordIsImportedAsNone() {
        String salted = "01020304" + PasswordHash.fingerprint(new byte[] {1, 2, 3, 4});
        String hash = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(salted));
        users(0, "import - --format rabbitmq", "{\"users\":[{\"name\":\"ops\",\"password_hash\":\"" + hash + "\"}]}");

        assertThat(users(3, "check ops", "")).contains("the password is wrong");
    }

    private static String users(int exitCode, String words, String input) {
        return users(exitCode, words, input.getBytes(UTF_8));
    }

    private static String users(int exitCode, String words, byte[] input) {
        return Commands.run(
                exitCode,
                "users " + words + " --tables t" + tables + " --connect "
                        + cluster.seatAddresses().getFirst(),
                input);
    }
}
