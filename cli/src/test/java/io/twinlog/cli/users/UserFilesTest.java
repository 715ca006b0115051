package io.twinlog.cli.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.protocol.Failure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.apache.commons.csv.CSVFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserFilesTest {
    private static final String PASSWORD = "pässword 1";
    private static final HexFormat HEX = HexFormat.of();
    private static final Base64.Encoder BASE64 = Base64.getEncoder();

    /** From mosquitto_passwd 2.0.11, rabbitmqctl 3.10.8 and the codec of Artemis 2.58. The bcrypt hash is libxcrypt's. */
    private static final Map<String, String> REAL = Map.of(
            "mosquitto", """
            ada:$7$101$O8iKS6Uns70bs2NM$L1CxptngFTyNlf78Hjmv1M8bEwsCUUxMHoTFiiqrZ2ILM5OkP/6HkFDB3gvvRkRLyzzxcDaNjFR/hHFkDf+k8g==
            bob:$6$3HxijYCdsTtwxoTw$jr3ZVs0eJjrYioIw6g5Z846RT0NGwiH/fEVayw5zC4b6yLS0W9mJtkdzKgbcV7zFztRNO2pIXlbfQvFx0fUY+g==
            """,
            "rabbitmq", """
            {"permissions":[{"configure":".*","read":".*","user":"guest","vhost":"/","write":".*"}],"rabbit_version":"3.10.8","users":[
            {"hashing_algorithm":"rabbit_password_hashing_sha256","limits":{},"name":"ada","password_hash":"oYWh07t/6MiXT5wuZRXl7KJDbFw/8hMxNbhWRuZdzTS5bXpm","tags":["monitoring","devices"]}]}
            """,
            "artemis", """
            ada = ENC(1024:68854D1296B90A45C2440507C618CD44DE937F402368D8F1002393416E1984B5:379776FA175AD1F8384BA624C327F9415A4AE75B270A8D029BDCAEFBE2736F48DE60A9E99AA86D03075FB014CA1EB5C0FE409B99BA2A743DF231AD1D9E8FD465)
            """,
            "emqx", """
            user_id,password_hash,salt,is_superuser
            ada,$2b$05$abcdefghijklmnopqrstuuEn/eMei1z5h1.4IuwDnjDepo.7LkKxS,,true
            """);

    private final Random random = new Random(45);

    @ParameterizedTest
    @ValueSource(strings = {"mosquitto", "rabbitmq", "artemis", "emqx"})
    void aRealHashAcceptsItsPasswordAlone(String format) throws IOException {
        for (String text : List.of(REAL.get(format), REAL.get(format).replace("\n", "\r\n\r\n"))) {
            UserFile file = read(format, text);
            assertThat(file.problems()).isEmpty();
            assertThat(file.users())
                    .isNotEmpty()
                    .allMatch(user -> accepts(user, PASSWORD) && !accepts(user, "password 1"));
        }
    }

    @Test
    void aSpreadsheetsEmptyRowsAreSkipped() throws IOException {
        assertThat(only(read("emqx", "user_id,password\r\nada,key\r\n,\r\n")).name())
                .isEqualTo("ada");
    }

    @Test
    void argon2IsReadAsItsReferenceLibraryWritesItForMosquitto() throws IOException {
        String line =
                "ada:$argon2id$v=19$m=47104,t=1,p=1$MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWYwMTIzNDU2Nzg5YWJjZGVmMDEyMzQ1Njc4OWFiY2RlZg"
                        + "$Mr4nGnrJRbGowYasO/vmH7+RPD7QgODURvS2SU3bsie4oY53ugPtpLnfm6PALBgcL2/0t2eP+eHC6L1brQGdkw";
        assertThat(only(read("mosquitto", line))).matches(user -> accepts(user, PASSWORD) && !accepts(user, ""));
        assertThat(read("mosquitto", line.substring(0, line.length() - 6)).users())
                .isEmpty();
        assertThat(read("mosquitto", line.replace("47104", "4710400"))
                        .problems()
                        .getFirst())
                .contains("costs more");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mosquitto", "rabbitmq", "artemis", "emqx"})
    void anyUserIsReadAsItWasWritten(String format) throws Exception {
        for (int i = 0; i < 300; i++) {
            String name = "u" + text().replace(":", "") + "r";
            String password = "p" + text() + "d";
            String text = write(format, name, password);
            ImportedUser user = only(read(format, text));
            assertThat(user.name()).as(text).isEqualTo(name);
            assertThat(accepts(user, password)).as(text).isTrue();
            assertThat(accepts(user, password + " ")).as(text).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"mosquitto", "rabbitmq", "artemis", "emqx"})
    void aDamagedFileGivesProblemsOrHashesThatBrokersRead(String format) throws IOException {
        String sound = REAL.get(format);
        int refused = 0;
        for (int i = 0; i < 2000; i++) {
            int at = random.nextInt(sound.length());
            String damaged = sound.substring(0, at)
                    + text()
                    + sound.substring(Math.min(sound.length(), at + random.nextInt(20)));
            try {
                UserFile file = read(format, damaged);
                refused += file.problemCount() > 0 ? 1 : 0;
                assertThat(file.users()).as(damaged).allSatisfy(UserFilesTest::hashes);
            } catch (Failure named) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(1000);
    }

    @Test
    void rolesAndTenantsComeAlong() throws IOException {
        assertThat(only(read("rabbitmq", REAL.get("rabbitmq"))).roles()).containsExactly("monitoring", "devices");
        assertThat(only(read("emqx", REAL.get("emqx"))).roles()).containsExactly("superuser");
        assertThat(only(read("emqx", "user_id,password,namespace\nada,key,acme"))
                        .tenant())
                .isEqualTo("acme");
        UserFile file = file(REAL.get("artemis"));
        ArtemisUsers.read(file, new StringReader("amq = bob,ada\nother = bob\npumps=ada"));
        assertThat(only(file).roles()).containsExactly("amq", "pumps");
    }

    @Test
    void rabbitMqsDefaultUserIsDisabledAndAUserWithoutAPasswordGetsNone() throws IOException {
        UserFile file = read("rabbitmq", """
                {"users":[{"name":"cert","password_hash":"","tags":""},
                {"name":"guest","password_hash":"H5cImOUFmaB+G4dkATRIRAmA+Aa7aETmK9oyXtgjfz+W6iIj","tags":"administrator"}]}""");
        assertThat(file.users()).extracting(ImportedUser::enabled).containsExactly(true, false);
        assertThat(file.users()).first().matches(user -> user.keyHash().isEmpty());
    }

    @Test
    void theUserInEmqxsManualLogsIn() throws IOException {
        UserFile file = read("emqx", """
                user_id,password_hash,salt
                myuser3,b6c743545a7817ae8c8f624371d5f5f0373234bb0ff36b8ffbf19bce0e06ab75,de1024f462fb83910fd13151bd4bd235""");
        assertThat(accepts(only(file), "mypassword3")).isTrue();
    }

    @Test
    void emqxsPbkdf2TakesItsSettingsFromTheCaller() throws Exception {
        String key = HEX.formatHex(pbkdf2("SHA256", PASSWORD, "salty".getBytes(UTF_8), 7, 48));
        UserFile file = file("user_id,password_hash,salt\nada," + key + ",salty");
        new EmqxUsers("pbkdf2-sha256:7").read(file, "user_id");
        assertThat(accepts(only(file), PASSWORD)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 4096})
    void aSaltedHashOfEmqxIsRefusedWithoutItsAlgorithm(int rounds) throws Exception {
        String key = HEX.formatHex(pbkdf2("SHA256", PASSWORD, "salty".getBytes(UTF_8), rounds, 32));
        UserFile file = file("user_id,password_hash,salt\nada," + key + ",salty");
        assertThatThrownBy(() -> new EmqxUsers("").read(file, "user_id")).hasMessageContaining("--hash digest");
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "pbkdf2"})
    void anArchiveWhoseSecretsCouldPassForDigestsNeedsItsAlgorithm(String name) {
        String settings = "password_hash_algorithm {name = " + name + ", salt_position = disable}";
        assertThatThrownBy(() -> new EmqxUsers("").checkSettings(settings)).hasMessageContaining("--hash " + name);
    }

    @Test
    void emqxsCsvReadsAlikeHoweverASpreadsheetSavesIt() throws IOException {
        String hash = PasswordHash.fingerprint((PASSWORD + "pepper").getBytes(UTF_8));
        for (int i = 0; i < 200; i++) {
            String text = (random.nextBoolean() ? "sep=,\n" : "")
                    + inAnyCase("user_id,password_hash,salt,namespace,is_superuser,password,\n") + "ada," + hash
                    + ",pepper,acme," + inAnyCase("true") + ",,\n";
            ImportedUser user = only(read("emqx", text.replace(',', ",;\t|".charAt(random.nextInt(4)))));
            assertThat(user).isEqualTo(new ImportedUser("ada", user.keyHash(), List.of("superuser"), "acme", true));
            assertThat(accepts(user, PASSWORD)).isTrue();
        }
    }

    private String inAnyCase(String text) {
        int middle = random.nextInt(text.length());
        return text.substring(0, middle) + text.substring(middle).toUpperCase(Locale.ROOT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id,password,salt\nada,0a0b,pepper",
                "user_id,password,tenant\nada,key,acme",
                "user_id,password,is_superuser\nada,key,WAHR",
                "user_id,password,Password\nada,key,other",
                "[{\"user_id\":\"ada\",\"password\":\"key\",\"superuser\":true}]"
            })
    void anEmqxEntryThatWouldLoseAFieldIsBad(String text) throws IOException {
        assertThat(read("emqx", text).problems()).hasSize(1);
    }

    @Test
    void aRepeatedPlainEntryCountsOnce() throws IOException {
        String entry = "{\"name\":\"ada\",\"password\":\"key\"}";
        for (UserFile file : List.of(
                read("artemis", "ada=key\nada=key"),
                read("emqx", "user_id,password\nada,key\nada,key"),
                read("rabbitmq", "{\"users\":[" + entry + "," + entry + "]}"))) {
            assertThat(accepts(only(file), "key")).isTrue();
        }
        assertThat(read("artemis", "ada=key\nada=other").problems()).hasSize(1);
        assertThat(read("artemis", "ada=key\nbob=key").users())
                .extracting(ImportedUser::keyHash)
                .doesNotHaveDuplicates();
    }

    @Test
    void aProblemNamesItsPlaceAndNoPassword() throws IOException {
        String real = REAL.get("mosquitto");
        UserFile file = read(
                "mosquitto",
                "# users\n" + real + "eve:secret\n" + real.replace("bob:", "#").replace("$101$", "$102$"));
        assertThat(file.users()).extracting(ImportedUser::name).containsExactly("bob");
        assertThat(file.problems()).hasSize(2).noneMatch(problem -> problem.contains("secret"));
        assertThat(file.problems().get(0)).startsWith("line 4: ").contains("mosquitto_passwd -U");
        assertThat(file.problems().get(1)).isEqualTo("line 5: \"ada\" has an earlier entry");
    }

    @Test
    void aFileOfAnotherFormatIsRefused() throws IOException {
        assertThatThrownBy(() -> read("emqx", REAL.get("rabbitmq"))).hasMessageContaining("auth_mnesia");
        assertThatThrownBy(() -> read("rabbitmq", REAL.get("emqx"))).hasMessageContaining("bad JSON at line 1");
        assertThat(read("artemis", REAL.get("mosquitto")).users()).isEmpty();
        assertThat(read("artemis", "{\"users\":[]}").users()).isEmpty();
        assertThat(read("artemis", "ada:$2y$05$" + "a".repeat(53)).users()).isEmpty();
        assertThat(read("mosquitto", REAL.get("artemis")).users()).isEmpty();
    }

    private String write(String format, String name, String password) throws Exception {
        byte[] salt = new byte[format.equals("mosquitto") ? 12 : 4];
        random.nextBytes(salt);
        byte[] secret = password.getBytes(UTF_8);
        String digest = List.of("MD5", "SHA256", "SHA512").get(random.nextInt(3));
        int rounds = 1 + random.nextInt(9);
        JsonMapper json = new JsonMapper();
        byte[] salted = MessageDigest.getInstance(digest).digest(join(salt, secret));
        byte[] saltText = HEX.formatHex(salt).getBytes(UTF_8);
        String ofEmqx = HEX.formatHex(MessageDigest.getInstance(digest)
                .digest(random.nextBoolean() ? join(saltText, secret) : join(secret, saltText)));
        return switch (format + random.nextInt(3)) {
            case "mosquitto0" ->
                name + ":$6$" + BASE64.encodeToString(salt) + "$"
                        + BASE64.encodeToString(
                                MessageDigest.getInstance("SHA512").digest(join(secret, salt)));
            case "mosquitto1", "mosquitto2" ->
                name + ":$7$" + rounds + "$" + BASE64.encodeToString(salt) + "$"
                        + BASE64.encodeToString(pbkdf2("SHA512", password, salt, rounds, 64));
            case "artemis0" -> property(name, password);
            case "artemis1", "artemis2" ->
                property(
                        name,
                        "ENC(" + rounds + ":" + HEX.formatHex(salt) + ":"
                                + HEX.formatHex(pbkdf2("SHA1", password, salt, rounds, 64)) + ")");
            case "emqx0" ->
                "salt,user_id,password_hash\n" + CSVFormat.DEFAULT.format(HEX.formatHex(salt), name, ofEmqx);
            case "emqx1" ->
                json.writeValueAsString(
                        List.of(Map.of("user_id", name, "password_hash", ofEmqx, "salt", HEX.formatHex(salt))));
            case "emqx2" ->
                json.writeValueAsString(Map.of(
                        "auth_mnesia",
                        List.of(Map.of(
                                "login",
                                name,
                                "type",
                                "username",
                                "password",
                                join(salt, HEX.formatHex(salted).getBytes(UTF_8))))));
            default ->
                json.writeValueAsString(
                        Map.of("users", List.of(Map.of("name", name, "password_hash", join(salt, salted)))));
        };
    }

    private String text() {
        int[] letters = "abc019AF$:,=\"\\#!{}[]() \t/+é字😀".codePoints().toArray();
        int[] chosen = random.ints(random.nextInt(8), 0, letters.length)
                .map(i -> letters[i])
                .toArray();
        return new String(chosen, 0, chosen.length);
    }

    private static String property(String name, String value) throws IOException {
        Properties properties = new Properties();
        properties.setProperty(name, value);
        StringWriter text = new StringWriter();
        properties.store(text, null);
        return text.toString();
    }

    private static byte[] join(byte[] first, byte[] second) {
        return HEX.parseHex(HEX.formatHex(first) + HEX.formatHex(second));
    }

    private static byte[] pbkdf2(String digest, String password, byte[] salt, int rounds, int bytes) throws Exception {
        return SecretKeyFactory.getInstance("PBKDF2WithHmac" + digest)
                .generateSecret(new PBEKeySpec(password.toCharArray(), salt, rounds, 8 * bytes))
                .getEncoded();
    }

    private static UserFile file(String text) {
        return new UserFile(new BufferedReader(new StringReader(text)), () -> {});
    }

    private static UserFile read(String format, String text) throws IOException {
        UserFile file = file(text);
        switch (format) {
            case "mosquitto" -> MosquittoUsers.read(file);
            case "rabbitmq" -> RabbitMqUsers.read(file);
            case "artemis" -> ArtemisUsers.read(file, new StringReader(""));
            default ->
                new EmqxUsers("digest")
                        .read(file, text.strip().lines().findFirst().orElse(""));
        }
        return file;
    }

    private static ImportedUser only(UserFile file) {
        assertThat(file.problems()).isEmpty();
        assertThat(file.users()).hasSize(1);
        return file.users().iterator().next();
    }

    private static List<PasswordHash> hashes(ImportedUser user) {
        return Arrays.stream(user.keyHash().split(",", -1))
                .filter(text -> !text.isEmpty())
                .map(text -> PasswordHash.parse(text).orElseThrow())
                .toList();
    }

    private static boolean accepts(ImportedUser user, String password) {
        return hashes(user).stream().anyMatch(hash -> hash.matches(password.getBytes(UTF_8)));
    }
}
