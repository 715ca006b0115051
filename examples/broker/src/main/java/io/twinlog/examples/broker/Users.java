package io.twinlog.examples.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Twinlog;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Users and their keys. A key is 128 random bits and not a chosen password, so a fast hash is enough to guard it. */
final class Users {
    static final String TABLE = "mqtt_users";
    private static final SecureRandom RANDOM = new SecureRandom();

    private Users() {}

    static void createTable(Twinlog db) {
        db.tables()
                .create(diskTable(TABLE)
                        .key("name", STRING)
                        .column("keyHash", BYTES)
                        .column("enabled", BOOL));
    }

    /** Returns the user's new key, which a device gives as its MQTT password. */
    static String add(Twinlog db, String name) {
        byte[] bits = new byte[16];
        RANDOM.nextBytes(bits);
        String key = HexFormat.of().formatHex(bits);
        createTable(db);
        db.put(
                TABLE,
                with("name", name)
                        .and("keyHash", hash(key.getBytes(StandardCharsets.UTF_8)))
                        .and("enabled", true));
        return key;
    }

    static byte[] hash(byte[] key) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(key);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
