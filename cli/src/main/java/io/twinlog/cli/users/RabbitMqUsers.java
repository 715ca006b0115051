package io.twinlog.cli.users;

import static io.twinlog.cli.users.JsonUsers.textOrEmpty;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The users in the file that {@code rabbitmqctl export_definitions} writes. Their tags become roles. */
public final class RabbitMqUsers {
    private static final int SALT_DIGITS = 8;
    private static final String GUEST = "guest";

    private RabbitMqUsers() {}

    public static void read(UserFile file) throws IOException {
        JsonUsers.read(
                file,
                Map.of("/users", RabbitMqUsers::user),
                "the definitions of a whole RabbitMQ cluster, with \"users\"");
    }

    private static ImportedUser user(Input user) {
        String name = user.field("name").text();
        String hash = hash(user);
        // RabbitMQ lets its default user in only over loopback. Here it could log in from anywhere.
        boolean isDefaultUser = name.equals(GUEST)
                && PasswordHash.parse(hash)
                        .filter(known -> known.matches(GUEST.getBytes(UTF_8)))
                        .isPresent();
        return new ImportedUser(
                name, hash, user.optional("tags", RabbitMqUsers::tags, List.of()), null, !isDefaultUser);
    }

    /** Older releases write one string with commas. */
    private static List<String> tags(Input tags) {
        List<String> all = tags.node().isTextual() ? Arrays.asList(tags.text().split(",", -1)) : tags.list(Input::text);
        return all.stream().map(String::strip).filter(tag -> !tag.isEmpty()).toList();
    }

    private static String hash(Input user) {
        if (user.optional("password_hash") == null && user.optional("password") != null) {
            String password = textOrEmpty(user, "password");
            return password.isEmpty()
                    ? ""
                    : Hashes.ofPassword(user.field("name").text(), password);
        }
        String salted = Hashes.hexOfBase64(user.field("password_hash").text());
        if (salted.isEmpty()) {
            return "";
        }
        String hash = salted.substring(Math.min(SALT_DIGITS, salted.length()));
        String digest = Hashes.digestOf(hash);
        String named = textOrEmpty(user, "hashing_algorithm");
        if (!named.isEmpty() && !named.equals("rabbit_password_hashing_" + digest)) {
            throw user.bad(
                    "the hash is as long as one of " + digest + ", but its algorithm is " + Failure.quote(named));
        }
        return Hashes.of(digest, salted.substring(0, SALT_DIGITS), "", hash);
    }
}
