package io.twinlog.agent;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps current the users that RabbitMQ has asked about, so that only the first question waits. In an outage they stay as they were. */
final class FollowedUsers {
    /** RabbitMQ does not say when a user has left. */
    private static final int MOST_USERS = 250_000;

    /** @param shorter one for each of its name's {@linkplain RoutingKeys#beginningsOf beginnings} */
    record User(Login login, List<Login> shorter) {
        boolean isWithinAnother() {
            return shorter.stream().anyMatch(other -> other.roles().isPresent());
        }

        private Stream<Login> logins() {
            return Stream.concat(Stream.of(login), shorter.stream());
        }
    }

    private final Logins logins;
    private final Consumer<Login> onChanged;
    private final Cache<String, User> followed;

    FollowedUsers(Logins logins, Consumer<Login> onChanged) {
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
        Login.Listener listener = new Login.Listener() {
            @Override
            public void onRevoked() {}

            @Override
            public void onChanged() {
                User user = followed.policy().getIfPresentQuietly(name);
                if (user != null) {
                    onChanged.accept(user.login);
                }
            }
        };
        return new User(
                logins.observe(name, listener),
                RoutingKeys.beginningsOf(name).stream()
                        .map(shorter -> logins.observe(shorter, () -> {}))
                        .toList());
    }
}
