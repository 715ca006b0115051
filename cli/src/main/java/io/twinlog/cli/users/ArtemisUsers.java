package io.twinlog.cli.users;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The two files of Artemis's {@code PropertiesLoginModule}. */
public final class ArtemisUsers {
    private static final Pattern HASHED = Pattern.compile("ENC\\((\\d+):(\\p{XDigit}+):(\\p{XDigit}+)\\)");

    private ArtemisUsers() {}

    /** @param roles lines of {@code ROLE = USER,USER} */
    public static void read(UserFile file, Reader roles) throws IOException {
        Map<String, List<String>> rolesOfUsers = rolesOfUsers(roles);
        Properties entries = new Properties() {
            private static final long serialVersionUID = 1;

            @Override
            public synchronized Object put(Object key, Object value) {
                String name = (String) key;
                file.add(
                        "user " + Failure.quote(name),
                        () -> new ImportedUser(
                                name,
                                hash(name, (String) value),
                                rolesOfUsers.getOrDefault(name, List.of()),
                                null,
                                true));
                return value;
            }
        };
        load(entries, file.text());
    }

    private static Map<String, List<String>> rolesOfUsers(Reader text) throws IOException {
        Properties members = new Properties();
        load(members, text);
        Map<String, List<String>> roles = new HashMap<>();
        for (String role : new TreeSet<>(members.stringPropertyNames())) {
            // Artemis does not trim these, so "a, b" gives the user b no role.
            for (String user : members.getProperty(role, "").split(",", -1)) {
                roles.computeIfAbsent(user, _ -> new ArrayList<>(1)).add(role);
            }
        }
        return roles;
    }

    private static void load(Properties properties, Reader text) throws IOException {
        try {
            properties.load(text);
        } catch (IllegalArgumentException malformed) {
            throw ErrorCode.BAD_REQUEST.failure("the properties cannot be read: " + malformed.getMessage());
        }
    }

    private static String hash(String name, String value) {
        Matcher hashed = HASHED.matcher(value);
        if (hashed.matches()) {
            return Hashes.ofPbkdf2("sha1", hashed.group(1), hashed.group(2), hashed.group(3));
        } else if (value.startsWith("ENC(")) {
            throw ErrorCode.BAD_REQUEST.failure("expected ENC(ROUNDS:SALT:HASH), as Artemis's default codec writes it");
        } else if (value.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("the password is missing");
        } else if (value.matches("\\$(6|7|argon2id)\\$.{80,}")) {
            // Such a file is also valid as properties, and its hashes would become the passwords.
            throw ErrorCode.BAD_REQUEST.failure("this is a hash of Mosquitto; use --format mosquitto");
        } else if (value.matches("\\$2[aby]\\$\\d\\d\\$.{53}")) {
            throw ErrorCode.BAD_REQUEST.failure("this is a bcrypt hash, which Artemis does not write");
        } else if (name.matches("\\[?\\{\"\\w+\"")) {
            throw ErrorCode.BAD_REQUEST.failure("this is JSON; use --format rabbitmq or emqx");
        }
        return Hashes.ofPassword(name, value);
    }
}
