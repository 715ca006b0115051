package io.twinlog.broker.passwords;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PasswordsTest {
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final int SLOW_ROUNDS = 20_000;

    private final Random random = new Random(1);

    @Test
    void aKeysHashIsSalted() {
        PasswordHash first = PasswordHash.of(KEY, PasswordHash.DEFAULT_ROUNDS);
        PasswordHash second = PasswordHash.of(KEY, PasswordHash.DEFAULT_ROUNDS);
        assertThat(((Pbkdf2Hash) first).hash()).isNotEqualTo(((Pbkdf2Hash) second).hash());
        assertThat(List.of(first, second)).allMatch(hash -> hash.matches(KEY));
    }

    @Test
    void aHashThatTheJdkMadeMatchesItsPasswordAlone() throws Exception {
        for (int i = 0; i < 200; i++) {
            int bits = random.nextBoolean() ? 256 : 512;
            int rounds = 1 + random.nextInt(20);
            String password = new String(random.ints(i, 1, 0x800).toArray(), 0, i);
            byte[] salt = new byte[4 + random.nextInt(125)];
            random.nextBytes(salt);
            byte[] sum = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + bits)
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, rounds, bits))
                    .getEncoded();
            String text = String.join(
                    ":",
                    "pbkdf2-sha" + bits,
                    "" + rounds,
                    HexFormat.of().formatHex(salt),
                    HexFormat.of().formatHex(sum));

            PasswordHash hash = PasswordHash.parse(i % 2 == 0 ? text : text.toUpperCase(Locale.ROOT))
                    .orElseThrow();
            assertThat(hash.text()).isEqualTo(text);
            assertThat(hash.matches(password.getBytes(UTF_8))).as(text).isTrue();
            assertThat(hash.matches((password + "x").getBytes(UTF_8))).as(text).isFalse();
        }
    }

    @Test
    void aDamagedHashMatchesNothing() {
        String letters = "0123456789abcdef:-$ x";
        for (String text : List.of(
                PasswordHash.fingerprint(KEY),
                PasswordHash.of(KEY, new byte[] {1, 2, 3, 4}, 0).text(),
                "pbkdf2-sha256:3:00112233:90a26b8297314d0fb5df1e684b7f93ae26605a8efd0c30552546978ddec47d6f")) {
            for (int i = 0; i < 2000; i++) {
                int at = random.nextInt(text.length());
                String put = random.nextBoolean() ? "" : "" + letters.charAt(random.nextInt(letters.length()));
                String damaged =
                        text.substring(0, at) + put + text.substring(Math.min(text.length(), at + random.nextInt(3)));
                assertThat(PasswordHash.parse(damaged)
                                .filter(hash -> hash.matches(KEY))
                                .isPresent())
                        .as(damaged)
                        .isEqualTo(damaged.equals(text));
            }
        }
        assertThat(List.of("0", "2000001", "99999999999"))
                .allMatch(rounds -> PasswordHash.parse("pbkdf2-sha256:" + rounds + ":00112233:" + "0".repeat(64))
                        .isEmpty());
    }

    @Test
    void aPasswordThatWasCheckedCostsNoSecondHash() {
        ExecutorService slow = pool(true);
        PasswordHash right = PasswordHash.of(KEY, SLOW_ROUNDS + 1);
        List<PasswordHash> both = List.of(PasswordHash.of(new byte[] {1}, SLOW_ROUNDS), right);
        try (PasswordChecks checks = new PasswordChecks(pool(false), slow)) {
            assertThat(checks.find("", both, KEY).join()).contains(right);
            slow.shutdown();
            assertThat(checks.find("", both, KEY)).isCompletedWithValue(Optional.of(right));
            assertThat(checks.find("", both, new byte[] {2})).isCompletedExceptionally();
        }
    }

    @Test
    void guessesAtASlowHashHoldUpNeitherTheCallerNorOtherUsers() {
        List<PasswordHash> guessed = List.of(PasswordHash.of(KEY, SLOW_ROUNDS));
        try (PasswordChecks checks = new PasswordChecks(pool(true), pool(false))) {
            for (byte guess = 0; guess < PasswordChecks.MOST_GUESSES_AT_A_SLOW_HASH; guess++) {
                assertThat(checks.find("", guessed, new byte[] {guess})).isNotDone();
            }
            assertThat(checks.find("", guessed, new byte[] {0})).as("a repeat").isNotDone();
            assertThat(checks.find("", guessed, new byte[] {-1})).isCompletedExceptionally();
            assertThat(checks.find("", List.of(PasswordHash.of(KEY, SLOW_ROUNDS)), KEY))
                    .isNotDone();
            assertThat(checks.find("", List.of(PasswordHash.of(KEY, PasswordHash.DEFAULT_ROUNDS)), KEY)
                            .join())
                    .isPresent();
        }
    }

    @Test
    void oneTenantsSlowHashesTakeNeitherAnothersPlaceNorItsTurn() {
        ExecutorService slow = Executors.newSingleThreadExecutor();
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        slow.execute(opened::join);
        try (PasswordChecks checks = new PasswordChecks(pool(false), slow)) {
            List<CompletableFuture<?>> guesses = new ArrayList<>();
            for (int user = 0; user < 1100; user++) {
                String hash = "pbkdf2-sha256:" + SLOW_ROUNDS + ":00112233:" + "%064x".formatted(user);
                guesses.add(checks.find("acme", List.of(PasswordHash.parse(hash).orElseThrow()), KEY));
            }
            guesses.removeIf(CompletableFuture::isCompletedExceptionally);
            CompletableFuture<Long> doneBefore = checks.find("beta", List.of(PasswordHash.of(KEY, SLOW_ROUNDS)), KEY)
                    .thenApply(found ->
                            guesses.stream().filter(CompletableFuture::isDone).count());
            opened.complete(true);

            assertThat(guesses).hasSize(1000);
            // A thread that joins could run the count itself, and later.
            assertThat(doneBefore.thenApplyAsync(count -> count).join()).isEqualTo(1);
        }
    }

    /** One that does not run its tasks only queues them. */
    private static ExecutorService pool(boolean runs) {
        ExecutorService pool = Executors.newSingleThreadExecutor();
        var unused = pool.submit(() -> {
            new CountDownLatch(runs ? 0 : 1).await();
            return true;
        });
        return pool;
    }
}
