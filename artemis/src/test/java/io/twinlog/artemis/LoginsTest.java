package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.junit.jupiter.api.Test;

/** What a broker makes of changes to one user's row. */
class LoginsTest {
    private static final String KEY_HASH = Users.hash("key".getBytes(UTF_8));
    private static final Login.Name NAME = new Login.Name("ada", KEY_HASH);

    @Test
    void aDeletedUsersLoginGetsNoRolesFromALaterUserWithAnotherKey() {
        Login login = new Login(NAME, 0);
        login.learn(user(KEY_HASH, true), 1);
        login.learn(Optional.empty(), 2);
        login.learn(user("another", true), 3);
        assertThat(login.roles()).isEmpty();

        login.learn(user(KEY_HASH, true), 4);
        assertThat(login.roles()).containsExactly("devices");
        login.learn(user("another", true), 5);
        assertThat(login.roles()).containsExactly("devices");
    }

    @Test
    @KnownBug(journal = "c9-disabled-user-is-let-in-for-a-second", failsWith = "a disabled user is let in")
    void aUserThatWasJustDisabledGetsNoNewConnection() throws Exception {
        // An answer that is dated ahead stays fresh however slow the machine is.
        long askedAt = System.nanoTime() + Duration.ofHours(1).toNanos();
        Login login = new Login(NAME, askedAt);
        login.learn(user(KEY_HASH, true), askedAt);
        RemotingConnection connection = (RemotingConnection) Proxy.newProxyInstance(
                LoginsTest.class.getClassLoader(), new Class<?>[] {RemotingConnection.class}, (self, method, args) -> {
                    throw new UnsupportedOperationException(method.getName());
                });

        try (Logins logins = new Logins(name -> CompletableFuture.completedFuture(user(KEY_HASH, false)))) {
            assertThat(logins.allows(connection, login))
                    .as("a disabled user is let in")
                    .isFalse();
        }
    }

    private static Optional<Users.User> user(String keyHash, boolean enabled) {
        return Optional.of(new Users.User(keyHash, enabled, List.of("devices")));
    }
}
