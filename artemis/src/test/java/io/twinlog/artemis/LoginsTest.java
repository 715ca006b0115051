package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.junit.jupiter.api.Test;

/** What a broker makes of changes to one user's row. */
class LoginsTest {
    private static final String KEY_HASH = Users.hash("key".getBytes(UTF_8));
    private static final Login.Name NAME = new Login.Name("ada", KEY_HASH);

    private final Login login = new Login(NAME, user(KEY_HASH, true).orElseThrow(), 0, Set.of());
    private Optional<Users.User> row = user(KEY_HASH, true);

    @Test
    void aDeletedUsersLoginGetsNoRolesFromALaterUserWithAnotherKey() {
        login.learn(Optional.empty(), 2);
        login.learn(user("another", true), 3);
        assertThat(login.roles()).isEmpty();

        login.learn(user(KEY_HASH, true), 4);
        assertThat(login.roles()).containsExactly("devices");
        login.learn(user("another", true), 5);
        assertThat(login.roles()).containsExactly("devices");
    }

    @Test
    void aDeleteBetweenTwoLookUpsIsNoChangeOfKey() {
        login.follow(row, Optional.empty());
        login.follow(Optional.empty(), user("another", true));
        assertThat(login.isReplaced()).isTrue();
        login.learn(user("another", true), 1);
        assertThat(login.roles()).isEmpty();
    }

    @Test
    void aRowWithAnotherKeyAddsRolesOnlyIfTheKeyWasSeenToChange() {
        Optional<Users.User> wider = Optional.of(new Users.User("another", true, List.of("devices", "admins")));
        login.learn(wider, 1);
        assertThat(login.roles()).containsExactly("devices");

        login.follow(row, wider);
        login.learn(wider, 2);
        assertThat(login.roles()).containsExactly("devices", "admins");
    }

    @Test
    @KnownBug(journal = "c8-deleted-user-gets-a-later-users-roles", failsWith = "the deleted user's roles")
    void aDeleteThatTheWatchMissedLeavesNoRoles() {
        login.learn(user("a later user's", true), 1);
        assertThat(login.roles()).as("the deleted user's roles").isEmpty();
    }

    @Test
    void aLoginOutlastsLateNewsOfTheUserBeforeIt() {
        login.follow(user("earlier", true), Optional.empty());
        login.follow(Optional.empty(), row);
        assertThat(login.isReplaced()).isFalse();
        assertThat(login.roles()).containsExactly("devices");
    }

    @Test
    void aUserWithABinaryKeyGetsItsRolesBackWithItsRow() {
        byte[] key = {(byte) 0xFF, (byte) 0xFE, (byte) 0x80};
        try (Logins logins = logins("binary")) {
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
        RemotingConnection connection = (RemotingConnection) Proxy.newProxyInstance(
                LoginsTest.class.getClassLoader(), new Class<?>[] {RemotingConnection.class}, (self, method, args) -> {
                    throw new UnsupportedOperationException(method.getName());
                });
        try (Logins logins = logins("disabled")) {
            Login accepted = logins.checkNow("ada", "key").orElseThrow();
            row = user(KEY_HASH, false);
            assertThat(logins.allows(connection, accepted)).isFalse();
        }
    }

    @Test
    void aLoginStaysInUseWhenTheBrokerThatCheckedItStops() throws Exception {
        try (Logins later = logins("shared");
                Logins unrelated = logins("unrelated")) {
            Login accepted;
            try (Logins oldest = logins("shared")) {
                accepted = oldest.checkNow("ada", "key").orElseThrow();
            }
            assertThat(later.inUse("ada", "key")).containsSame(accepted);
            assertThat(unrelated.inUse("ada", "key")).isEmpty();
        }
    }

    @Test
    @KnownBug(journal = "b10-any-user-takes-any-id", failsWith = "one hash fits both users")
    void aKeysHashIsSalted() throws Exception {
        try (Logins logins = logins("salted")) {
            assertThat(List.of(logins.checkNow("ada", "key"), logins.checkNow("bob", "key")))
                    .as("one hash fits both users")
                    .anyMatch(Optional::isEmpty);
        }
    }

    private Logins logins(String tables) {
        return new Logins(LoginsInUse.of(tables), name -> CompletableFuture.completedFuture(row));
    }

    private static Optional<Users.User> user(String keyHash, boolean enabled) {
        return Optional.of(new Users.User(keyHash, enabled, List.of("devices")));
    }
}
