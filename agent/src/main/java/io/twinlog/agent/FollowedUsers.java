package io.twinlog.agent;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps current the users that RabbitMQ has asked about, so that only the first question waits. In an outage they stay as they were. */
final class FollowedUsers {
    /** RabbitMQ does not say when a user has left. */
    private static final int MOST_USERS = 250_000;

    /**
     * @param shorter one for each of its name's {@linkplain RoutingKeys#beginningsOf beginnings}
     * @param usesItsName whether it has a dot, and has been allowed a topic with that name
     */
    record User(String name, Login login, List<Login> shorter, AtomicBoolean usesItsName) {
        boolean isWithinAnother() {
            return shorter.stream().anyMatch(other -> other.roles().isPresent());
        }

        private Stream<Login> logins() {
            return Stream.concat(Stream.of(login), shorter.stream());
        }
    }

    private final Logins logins;
    private final Consumer<Login> onChanged;
    private final Consumer<User> onShorterName;
    private final Cache<String, User> followed;

    FollowedUsers(Logins logins, Consumer<Login> onChanged, Consumer<User> onShorterName) {
        this.onShorterName = onShorterName;
        this.logins = logins;
        this.onChanged = onChanged;
        this.followed = Caffeine.newBuilder()
                .maximumSize(MOST_USERS)
                .removalListener((@Nullable String name, @Nullable User user, RemovalCause cause) ->
                        Objects.requireNonNull(user).logins().forEach(logins::end))
                .build();
    }

    CompletableFuture<User> get(String name) {
        User user = followed.asMap()
                .compute(
                        name,
                        (_, known) ->
                                known != null && known.logins().noneMatch(Login::hasEnded) ? known : follow(name));
        return CompletableFuture.allOf(user.logins().map(Login::verdict).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> user);
    }

    private User follow(String name) {
        return new User(
                name,
                logins.observe(name, telling(name, user -> onChanged.accept(user.login))),
                RoutingKeys.beginningsOf(name).stream()
                        .map(shorter -> logins.observe(shorter, telling(name, onShorterName)))
                        .toList(),
                new AtomicBoolean());
    }

    private Login.Listener telling(String name, Consumer<User> listener) {
        return new Login.Listener() {
            @Override
            public void onRevoked() {}

            @Override
            public void onChanged() {
                User user = followed.policy().getIfPresentQuietly(name);
                if (user != null) {
                    listener.accept(user);
                }
            }
        };
    }
}
