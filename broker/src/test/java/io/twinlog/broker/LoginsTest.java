package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.Login.Verdict;
import io.twinlog.broker.passwords.PasswordChecks;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.socket.SocketDriver;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a broker makes of changes to its users' rows. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoginsTest {
    private static final Duration NEVER = Duration.ofDays(1);
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final byte[] OTHER_KEY = "other".getBytes(UTF_8);
    private static final PasswordHash HASH = PasswordHash.of(KEY, 1);
    private static final PasswordHash OTHER_HASH = PasswordHash.of(OTHER_KEY, 1);

    private record Connection(Login login, CompletableFuture<Boolean> revoked) {}

    private final Map<String, User> rows = new ConcurrentHashMap<>(Map.of("ada", user(HASH, "devices")));
    private final BlockingQueue<List<String>> reads = new LinkedBlockingQueue<>();
    /** Each read takes its rows at once, and is answered after this. */
    private volatile CompletableFuture<Boolean> network = CompletableFuture.completedFuture(true);

    private Logins logins = logins(new PasswordChecks(Logins::newThread), new Logins.Times(NEVER, NEVER, NEVER));

    @AfterEach
    void close() {
        logins.close();
    }

    @Test
    void aUserThatOneTransactionReplacedHasNoRoles() {
        Connection old = accepted();
        change(user(OTHER_HASH, "devices"));
        old.revoked.join();
        assertThat(old.login.roles()).isEmpty();
        assertThat(logins.rolesInUse("ada", "key")).isEmpty();
    }

    @Test
    void aNewRoleReachesAConnectionAndItsLossEndsIt() {
        Connection open = accepted();
        change(user(HASH, "devices", "admins"));
        accepted();
        assertThat(open.login.roles()).contains(Set.of("devices", "admins"));

        rows.put("ada", user(HASH, "devices"));
        Connection next = accepted();
        assertThat(open.revoked).isDone();
        logins.onChange("ada");
        accepted();
        assertThat(next.revoked).as("after late news of that change").isNotDone();
    }

    @Test
    void aStampThatWasReadAheadOfTheNewsIsNotVouchedFor() {
        Version loss = new Version(1, 5);
        Version gain = new Version(1, 9);
        logins.close();
        AtomicReference<Version> now = new AtomicReference<>(new Version(1, 1));
        logins = new Logins(
                this::read,
                now::get,
                new PasswordChecks(Logins::newThread),
                changed -> {},
                new Logins.Times(NEVER, NEVER, NEVER),
                newThread());
        rows.put("ada", stamped(1));
        Connection before = accepted();
        now.set(new Version(1, 6));
        change(stamped(2));
        Connection after = accepted();
        now.set(gain);
        change(stamped(3));
        accepted();
        assertThat(List.of(before, after)).map(open -> open.login.provenStamp).containsExactly(1L, 2L);

        network = new CompletableFuture<>();
        reads.clear();
        logins.onLoss(UserLoss.ofAll("ada", loss));
        logins.onUsersThrough(gain);
        assertThat(Waiting.until(() -> !reads.isEmpty(), NEVER)).isTrue();
        network.complete(true);
        accepted();

        assertThat(before.revoked).isDone();
        assertThat(List.of(before, after)).map(open -> open.login.provenStamp).containsExactly(1L, 3L);
    }

    @Test
    void aTicketDoesNotPassALossThatHasYetToBeActedOn() {
        Version quiet = new Version(1, 3);
        Version later = new Version(1, 9);
        Connection open = accepted();
        logins.onUsersThrough(quiet);
        accepted();

        network = new CompletableFuture<>();
        logins.onLoss(UserLoss.ofAll("ada", new Version(1, 5)));
        logins.onUsersThrough(later);
        assertThat(Waiting.until(() -> logins.readThrough().equals(later), NEVER))
                .isTrue();
        assertThat(logins.userVersionOf(open.login)).isEqualTo(quiet);

        network.complete(true);
        open.revoked.join();
        assertThat(logins.userVersionOf(accepted().login)).isEqualTo(later);
    }

    @Test
    void aChangeOfOnlyTheStampIsNotToldAtOnce() {
        AtomicInteger told = followStamps(NEVER);
        for (int stamp = 2; stamp < 20; stamp++) {
            change(stamped(stamp));
            accepted();
        }
        assertThat(told).hasValue(0);

        change(user(HASH, "admins"));
        accepted();
        assertThat(told).as("a new role, to the broker and to the login").hasValue(2);
    }

    @Test
    void butItDoesRenewTheTicket() {
        AtomicInteger told = followStamps(Duration.ofMillis(10));
        change(stamped(2));
        assertThat(Waiting.until(() -> told.get() > 0, NEVER)).isTrue();
    }

    /** Counts what the broker and one login are told. */
    private AtomicInteger followStamps(Duration round) {
        AtomicInteger told = new AtomicInteger();
        logins.close();
        logins = new Logins(
                this::read,
                () -> Version.ZERO,
                new PasswordChecks(Logins::newThread),
                changed -> told.addAndGet(changed.size()),
                new Logins.Times(NEVER, NEVER, round),
                newThread());
        rows.put("ada", stamped(1));
        Login.Listener listener = new Login.Listener() {
            @Override
            public void onRevoked() {}

            @Override
            public void onChanged() {
                told.incrementAndGet();
            }
        };
        logins.open("ada", KEY, null, listener).verdict.join();
        return told;
    }

    private static User stamped(long stamp) {
        return user(HASH).with("ada", List.of(HASH), Policy.NONE, stamp);
    }

    @Test
    void aNewHashOfTheSamePasswordEndsNothing() {
        Connection open = accepted();
        change(user(PasswordHash.of(KEY, 2), "devices", "rehashed"));
        Waiting.until(() -> open.login.roles().orElse(Set.of()).size() != 1, NEVER);
        assertThat(open.login.roles()).contains(Set.of("devices", "rehashed"));
    }

    @Test
    void aConnectionDoesNotOutliveACheckThatTakesTooLong() {
        logins.close();
        logins = logins(
                new PasswordChecks(Executors.newSingleThreadExecutor(Logins::newThread), blockedPool()),
                new Logins.Times(NEVER, Duration.ofMillis(1), NEVER));
        Connection open = accepted();
        change(user(PasswordHash.of(KEY, 20_000), "devices"));
        assertThat(open.revoked.join()).isTrue();
    }

    @Test
    void aPasswordGetsNoRoleOfARowThatHasYetToAcceptIt() {
        logins.close();
        logins = logins(
                new PasswordChecks(Executors.newSingleThreadExecutor(Logins::newThread), blockedPool()),
                new Logins.Times(NEVER, NEVER, NEVER));
        Connection old = accepted();
        change(user(PasswordHash.of(OTHER_KEY, 20_000), "devices", "admins"));
        connect("ada", OTHER_KEY).login.firstRead.join();

        assertThat(old.login.roles()).contains(Set.of("devices"));
        assertThat(logins.rolesInUse("ada", "key")).contains(Set.of("devices"));
    }

    @Test
    void aLaterUsersLoginEndsTheFormersConnectionsBeforeAnyNews() {
        Connection old = accepted();
        rows.put("ada", user(OTHER_HASH, "devices"));
        assertThat(connect("ada", OTHER_KEY).login.verdict.join()).isEqualTo(Verdict.ACCEPTED);
        assertThat(old.revoked.join()).isTrue();
    }

    @Test
    void aLateLookUpDoesNotUndoADelete() throws Exception {
        Connection open = accepted();
        reads.clear();
        network = new CompletableFuture<>();
        logins.onChange("ada");
        reads.take();
        change(User.MISSING);
        change(user(OTHER_HASH, "devices"));
        network.complete(true);
        assertThat(open.revoked.join()).isTrue();
    }

    @Test
    void anOutageEndsNothingAndAChangeInItCountsAfterwards() throws Exception {
        Connection open = accepted();
        network = CompletableFuture.failedFuture(new IllegalStateException("unreachable"));
        change(User.MISSING);
        assertThat(connect("ada", KEY).login.verdict).failsWithin(NEVER);
        assertThat(open.revoked).isNotDone();
        assertThat(logins.rolesInUse("ada", "key")).contains(Set.of("devices"));

        network = CompletableFuture.completedFuture(true);
        assertThat(open.revoked.join()).isTrue();
    }

    @Test
    void aUserThatWasJustDisabledGetsNoNewConnection() throws Exception {
        network = new CompletableFuture<>();
        Connection before = connect("ada", KEY);
        reads.take();
        rows.remove("ada");
        Connection after = connect("ada", KEY);
        network.complete(true);

        assertThat(after.login.verdict.join()).isEqualTo(Verdict.BAD_USER);
        if (before.login.verdict.join() == Verdict.ACCEPTED) {
            before.revoked.join();
        }
        assertThat(before.login.roles()).isEmpty();
    }

    @Test
    void aPasswordIsInUseOnlyUntilItsLastConnectionEnds() {
        List<Connection> two = List.of(accepted(), accepted());
        logins.end(two.get(0).login);
        connect("nobody", KEY).login.verdict.join();
        assertThat(logins.rolesInUse("ada", "key")).isPresent();
        assertThat(logins.rolesInUse("ada", "other")).isEmpty();
        logins.end(two.get(1).login);
        connect("nobody", KEY).login.verdict.join();
        assertThat(logins.rolesInUse("ada", "key")).isEmpty();
    }

    @Test
    void aNewPatternEndsTheConnectionsThatItLeavesOut() {
        Connection pump = accepted();
        change(new User(
                User.State.ENABLED,
                List.of(HASH),
                Set.of("devices"),
                null,
                List.of(ClientIdPattern.parse("meter-*")),
                Map.of(),
                0));
        pump.revoked.join();
        assertThat(connect("ada", KEY).login.verdict.join()).isEqualTo(Verdict.BAD_ID);
    }

    @Test
    void afterMissedChangesEveryUserIsReadAgain() {
        List<Connection> fleet = fleet();
        deleteOrReplaceEveryUser();
        logins.onMissedChanges();
        assertThat(fleet).allMatch(device -> device.revoked.join());
    }

    @Test
    void aChangeOfWhichNoNewsComesIsFoundAllTheSame() {
        logins.close();
        logins = logins(new PasswordChecks(Logins::newThread), new Logins.Times(NEVER, NEVER, Duration.ofMillis(10)));
        List<Connection> fleet = fleet();
        deleteOrReplaceEveryUser();
        assertThat(fleet).allMatch(device -> device.revoked.join());
    }

    @Test
    void aUserWithABinaryKeyGetsItsRolesBackWithItsRow() {
        byte[] key = {(byte) 0xFF, (byte) 0xFE, (byte) 0x80};
        User binary = user(PasswordHash.of(key, 1), "devices");
        for (User row : List.of(binary, User.MISSING, binary)) {
            change(row);
            assertThat(connect("ada", key).login.verdict.join())
                    .isEqualTo(row.equals(binary) ? Verdict.ACCEPTED : Verdict.BAD_USER);
        }
        assertThat(logins.rolesInUse("ada", new String(key, UTF_8))).contains(Set.of("devices"));
    }

    @Test
    void aRolesNewPolicyNeedsNoReadButNeverOvertakesAChangeOfTheUser() {
        Policy nothing = new Policy(Policy.Rules.NOTHING, Policy.Rules.NOTHING, null);
        rows.put("bob", user(HASH, "devices"));
        Login changed = accepted().login;
        Login unchanged = connect("bob", KEY).login;
        unchanged.verdict.join();
        network = new CompletableFuture<>();
        UserNews news = new UserNews(logins);
        Version version = new Version(1, 7);

        news.onPolicy(version, Subject.role("devices"), nothing);
        news.onPoliciesThrough(version);
        change(user(HASH, "devices", "new").with(Map.of(Subject.role("devices"), nothing)));
        news.onUsersThrough(version);

        Waiting.until(() -> !unchanged.rights().mayPublish("news"), NEVER);
        logins.openDormant("behind-that-task", KEY, () -> {}).firstRead.join();
        assertThat(changed.rights().mayPublish("news"))
                .as("until its own change is read")
                .isTrue();
        network.complete(true);
        Waiting.until(() -> !changed.rights().mayPublish("news"), NEVER);
        assertThat(changed.rights().roles()).contains("new");
    }

    @Test
    void aListenerThatThrowsSpoilsNoOtherLogin() {
        Connection earlier = accepted();
        Login.Listener broken = () -> {
            throw new AssertionError("a broken listener");
        };
        logins.open("ada", KEY, "valve", broken).verdict.join();
        Connection later = accepted();

        change(User.DISABLED);
        assertThat(earlier.revoked.thenCompose(revoked -> later.revoked)).succeedsWithin(Duration.ofMinutes(1));
        change(user(HASH, "devices"));
        accepted();
    }

    @Test
    void theDeadlineOfOneRehashDoesNotJudgeTheNext() throws Exception {
        logins.close();
        Duration deadline = Duration.ofSeconds(2);
        logins = new Logins(
                this::read,
                () -> Version.ZERO,
                new PasswordChecks(Executors.newSingleThreadExecutor(Logins::newThread), blockedPool()),
                changed -> {},
                new Logins.Times(NEVER, deadline, NEVER),
                newThread());
        Connection open = accepted();
        change(user(PasswordHash.of(KEY, 2), "devices", "rehashed"));
        Waiting.until(() -> open.login.roles().orElse(Set.of()).size() != 1, NEVER);
        Thread.sleep(deadline.toMillis() / 4);

        long secondRehash = System.nanoTime();
        change(user(PasswordHash.of(KEY, 20_000), "devices", "rehashed"));
        open.revoked.join();

        assertThat(Duration.ofNanos(System.nanoTime() - secondRehash)).isGreaterThanOrEqualTo(deadline);
    }

    private void deleteOrReplaceEveryUser() {
        rows.replaceAll((name, row) -> name.hashCode() % 2 == 0 ? User.MISSING : user(OTHER_HASH));
    }

    private List<Connection> fleet() {
        IntStream.range(0, 1000).forEach(number -> rows.put("user" + number, user(HASH)));
        List<Connection> fleet =
                rows.keySet().stream().map(name -> connect(name, KEY)).toList();
        assertThat(fleet).allMatch(device -> device.login.verdict.join() == Verdict.ACCEPTED);
        return fleet;
    }

    private static ExecutorService blockedPool() {
        ExecutorService pool = Executors.newSingleThreadExecutor(Logins::newThread);
        var unused = pool.submit(() -> new CompletableFuture<>().get());
        return pool;
    }

    private static TaskThread newThread() {
        return new TaskThread(Logins.newExecutor(), new SocketDriver(null, List.of()));
    }

    private Logins logins(PasswordChecks passwords, Logins.Times times) {
        return new Logins(this::read, () -> Version.ZERO, passwords, changed -> {}, times, newThread());
    }

    private CompletableFuture<List<User>> read(List<String> names) {
        List<User> found = names.stream()
                .map(name -> rows.getOrDefault(name, User.MISSING))
                .toList();
        reads.add(names);
        return network.thenApply(isUp -> found);
    }

    private void change(User row) {
        rows.put("ada", row);
        logins.onChange("ada");
    }

    private Connection connect(String user, byte[] password) {
        CompletableFuture<Boolean> revoked = new CompletableFuture<>();
        return new Connection(logins.open(user, password, "pump", () -> revoked.complete(true)), revoked);
    }

    private Connection accepted() {
        Connection connection = connect("ada", KEY);
        assertThat(connection.login.verdict.join()).isEqualTo(Verdict.ACCEPTED);
        return connection;
    }

    private static User user(PasswordHash hash, String... roles) {
        return new User(User.State.ENABLED, List.of(hash), Set.of(roles), null, List.of(), Map.of(), 0);
    }
}
