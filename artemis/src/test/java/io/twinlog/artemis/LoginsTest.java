package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.protocol.Version;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a broker makes of changes to one user's row. */
class LoginsTest {
    private static final String KEY_HASH = Users.hash("key".getBytes(UTF_8));
    private static final Login.Name NAME = new Login.Name("ada", KEY_HASH);

    private final List<RemotingConnection> closed = new ArrayList<>();
    private final LoginsInUse inUse = new LoginsInUse(closed::add);
    private final RemotingConnection connection = connection();
    private final Login login = new Login(NAME, user(KEY_HASH, true).orElseThrow(), System.nanoTime() - 1, Set.of());
    private Optional<Users.User> row = user(KEY_HASH, true);

    @BeforeEach
    void connect() {
        login.addConnection(connection);
    }

    @Test
    void aDeletedUsersLoginGetsNoRolesFromALaterUserWithAnotherKey() {
        learn(Optional.empty(), 2);
        learn(user("another", true), 3);
        assertThat(login.roles()).isEmpty();

        learn(user(KEY_HASH, true), 4);
        assertThat(login.roles()).containsExactly("devices");
        learn(user("another", true), 5);
        assertThat(login.roles()).containsExactly("devices");
    }

    @Test
    void aDeleteBetweenTwoLookUpsIsNoChangeOfKey() {
        login.follow(row, Optional.empty(), at(1));
        login.follow(Optional.empty(), user("another", true), at(2));
        assertThat(login.isReplaced()).isTrue();
        learn(user("another", true), 2);
        assertThat(login.roles()).isEmpty();
    }

    @Test
    void aRowWithAnotherKeyAddsRolesOnlyIfTheKeyWasSeenToChange() {
        Optional<Users.User> wider = Optional.of(new Users.User("another", true, List.of("devices", "admins")));
        learn(wider, 1);
        assertThat(login.roles()).containsExactly("devices");

        login.follow(row, wider, at(1));
        learn(wider, 2);
        assertThat(login.roles()).containsExactly("devices", "admins");
    }

    @Test
    void aChangeOfKeyThatTheWatchMissedClosesTheConnections() {
        learn(user("a later user's", true), 2);
        inUse.onWatched(at(1));
        assertThat(closed).isEmpty();
        inUse.onWatched(at(2));
        assertThat(closed).hasSize(1);
    }

    @Test
    void beforeTheWatchCatchesUpALoginHasNoRoleThatOnlyOneOfTwoUsersHas() {
        learn(Optional.of(new Users.User("a later user's", true, List.of("admins"))), 2);
        assertThat(login.roles()).isEmpty();
    }

    @Test
    void rolesThatALaterUserSharesEndWithoutTheWatch() {
        learn(user("a later user's", true), 2);
        inUse.learn(login, new Users.Found(user("a later user's", true), at(2)), System.nanoTime() + Login.DOUBT_NANOS);
        assertThat(closed).as("the deleted user's connections").hasSize(1);
    }

    @Test
    void aLookUpAfterAGapClosesTheConnectionsAtOnce() {
        inUse.onWatched(at(2));
        learn(user("a later user's", true), 2);
        assertThat(closed).hasSize(1);
    }

    @Test
    void aChangeOfKeyThatTheWatchTellsLateClosesNothing() {
        learn(user("second", true), 1);
        login.follow(row, user("second", true), at(1));
        login.follow(user("second", true), user("third", true), at(2));
        inUse.onWatched(at(2));
        learn(user("third", true), 2);
        assertThat(closed).isEmpty();
    }

    @Test
    void aLoginOutlastsLateNewsOfTheUsersBeforeIt() {
        learn(row, 3);
        login.follow(user("earlier", true), Optional.empty(), at(1));
        login.follow(Optional.empty(), user("first key", true), at(2));
        assertThat(login.isReplaced()).isFalse();
        login.follow(user("first key", true), row, at(3));
        assertThat(login.isReplaced()).isFalse();
        assertThat(login.roles()).containsExactly("devices");
    }

    @Test
    @KnownBug(journal = "a-user-replaced-in-one-transaction", failsWith = "the replaced user's roles")
    void aUserThatOneTransactionReplacedHasNoRoles() {
        login.follow(row, user("a later user's", true), at(1));
        learn(user("a later user's", true), 1);
        assertThat(login.roles()).as("the replaced user's roles").isEmpty();
    }

    @Test
    void aLateLookUpDoesNotUndoADelete() {
        long askedAt = System.nanoTime() - 1;
        login.follow(row, Optional.empty(), at(2));
        login.follow(Optional.empty(), user("another", true), at(3));
        inUse.learn(login, new Users.Found(row, at(1)), askedAt);
        assertThat(login.isReplaced()).isTrue();
    }

    @Test
    void aUserWithABinaryKeyGetsItsRolesBackWithItsRow() {
        byte[] key = {(byte) 0xFF, (byte) 0xFE, (byte) 0x80};
        try (Logins logins = logins()) {
            row = user(Users.hash(key), true);
            Login held = logins.check("ada", key).join().orElseThrow();
            row = Optional.empty();
            assertThat(logins.check("ada", key).join()).isEmpty();
            row = user(Users.hash(key), true);

            assertThat(logins.check("ada", key).join()).containsSame(held);
            assertThat(held.roles()).containsExactly("devices");
        }
    }

    @Test
    void aUserThatWasJustDisabledGetsNoNewConnection() throws Exception {
        try (Logins logins = logins()) {
            Login accepted = logins.checkNow("ada", "key").orElseThrow();
            row = user(KEY_HASH, false);
            assertThat(logins.allows(connection, accepted)).isFalse();
        }
    }

    @Test
    @KnownBug(journal = "b10-any-user-takes-any-id", failsWith = "one hash fits both users")
    void aKeysHashIsSalted() throws Exception {
        try (Logins logins = logins()) {
            assertThat(List.of(logins.checkNow("ada", "key"), logins.checkNow("bob", "key")))
                    .as("one hash fits both users")
                    .anyMatch(Optional::isEmpty);
        }
    }

    static RemotingConnection connection() {
        return (RemotingConnection) Proxy.newProxyInstance(
                LoginsTest.class.getClassLoader(),
                new Class<?>[] {RemotingConnection.class},
                (self, method, arguments) -> {
                    if (method.getName().equals("hashCode")) {
                        return System.identityHashCode(self);
                    }
                    throw new UnsupportedOperationException(method.getName());
                });
    }

    private Logins logins() {
        return new Logins(inUse, name -> CompletableFuture.completedFuture(new Users.Found(row, at(1))));
    }

    private void learn(Optional<Users.User> user, long position) {
        inUse.learn(login, new Users.Found(user, at(position)), System.nanoTime());
    }

    private static Version at(long position) {
        return new Version(1, position);
    }

    private static Optional<Users.User> user(String keyHash, boolean enabled) {
        return Optional.of(new Users.User(keyHash, enabled, List.of("devices")));
    }
}
