package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claim;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The disk table of users. A password is a long random key, so its SHA-256 is all that needs to be kept. */
final class Users {
    record User(String keyHash, boolean enabled, List<String> roles) {
        boolean accepts(String givenHash) {
            return enabled && keyHash.equals(givenHash);
        }
    }

    /** A look-up's answer, and the version at which it held. */
    record Found(Optional<User> user, Version version) {}

    final String table;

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

    CompletableFuture<Found> find(Twinlog db, String name) {
        Steps steps = new Steps();
        RowStep get = steps.get(table, with("name", name));
        return db.reads()
                .runAsync(Prepared.once(steps.toProgram()), Arguments.none())
                .thenApply(result -> new Found(result.row(get).map(Users::read), result.version()))
                .exceptionallyCompose(error -> TwinlogException.unwrap(error) instanceof TwinlogException failure
                                && (failure.code() == ErrorCode.TOO_LARGE || failure.code() == ErrorCode.NO_SUCH_TABLE)
                        ? CompletableFuture.completedFuture(new Found(Optional.empty(), Version.ZERO))
                        : CompletableFuture.failedFuture(error));
    }

    static User read(Row row) {
        List<String> roles = Arrays.stream(text(row, "roles").split(",", -1))
                .map(String::strip)
                .filter(role -> !role.isEmpty())
                .toList();
        return new User(text(row, "keyHash"), !row.isNull("enabled") && row.getBoolean("enabled"), roles);
    }

    private static String text(Row row, String column) {
        return row.isNull(column) ? "" : row.getString(column);
    }

    static String hash(byte[] key) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(key));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
