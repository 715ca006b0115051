package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Row;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.registry.Claim;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The disk table of users. A password is a long random key, so its SHA-256 is all that needs to be kept. */
final class Users {
    private final String table;

    Users(String name) {
        table = name + "_users";
    }

    TableDefinition definition() {
        return diskTable(table)
                .key("name", STRING)
                .column("keyHash", STRING)
                .column("enabled", BOOL)
                .column("roles", STRING)
                .build();
    }

    /** Takes {@link #arguments}. */
    void check(Steps steps, Claim claim) {
        steps.get(table, with("name", claim.arg(0)))
                .expect(with("keyHash", claim.arg(1)).and("enabled", true))
                .quiet();
    }

    static Arguments arguments(String user, byte[] key) {
        return Arguments.of(user, hash(key));
    }

    /** Empty unless the user is enabled and has this key. */
    Optional<List<String>> rolesOf(Twinlog db, String user, byte[] key) {
        return db.get(table, with("name", user))
                .filter(row -> !row.isNull("enabled") && row.getBoolean("enabled"))
                .filter(row ->
                        !row.isNull("keyHash") && row.getString("keyHash").equals(hash(key)))
                .map(Users::roles);
    }

    private static List<String> roles(Row user) {
        return Arrays.stream((user.isNull("roles") ? "" : user.getString("roles")).split(",", -1))
                .map(String::strip)
                .filter(role -> !role.isEmpty())
                .toList();
    }

    static String hash(byte[] key) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(key));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
