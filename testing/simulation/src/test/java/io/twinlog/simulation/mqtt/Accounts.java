package io.twinlog.simulation.mqtt;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Changes the users' rows, and remembers what each may have said at any time. */
final class Accounts {
    /** The one user that has a pattern for every client ID. */
    static final String ENTITLED = "service";

    static final String TENANT = "acme";

    /** It may have been in force from its sending until the next was acknowledged. */
    private static final class Row {
        final String password;
        final boolean isEnabled;
        final long from;
        long until = Long.MAX_VALUE;

        Row(String password, boolean isEnabled, long from) {
            this.password = password;
            this.isEnabled = isEnabled;
            this.from = from;
        }
    }

    private final World world;
    private final Map<String, List<Row>> rows = new TreeMap<>();

    Accounts(World world) {
        this.world = world;
    }

    /** What the user's devices have been told. */
    String passwordOf(String user) {
        return rows.get(user).getLast().password;
    }

    boolean isEnabled(String user) {
        return rows.get(user).getLast().isEnabled;
    }

    /** One change of a user at a time. */
    CompletableFuture<?> set(Twinlog db, String user, String password, boolean isEnabled) {
        List<Row> all = rows.computeIfAbsent(user, _ -> new ArrayList<>());
        List<Row> earlier = List.copyOf(all);
        all.add(new Row(password, isEnabled, world.now()));
        String hash = PasswordHash.of(password.getBytes(UTF_8), ("salt-" + user).getBytes(UTF_8), 0)
                .text();
        Steps steps = new Steps();
        steps.put(
                "mqtt_users",
                with("name", user)
                        .and("keyHash", hash)
                        .and("enabled", isEnabled)
                        .and("tenant", TENANT)
                        .and("clientIds", user.equals(ENTITLED) ? "*" : ""));
        return db.runAsync(steps).thenRun(() -> earlier.forEach(row -> row.until = Math.min(row.until, world.now())));
    }

    /** A restore brings back whichever row was in force at its backup. */
    void onRestore(long backupBegan, long backupEnded) {
        for (List<Row> all : rows.values()) {
            for (Row row : List.copyOf(all)) {
                if (row.from <= backupEnded && row.until >= backupBegan) {
                    all.add(new Row(row.password, row.isEnabled, world.now()));
                }
            }
        }
    }

    /** Whether the password may have been good at some moment from then until now. */
    boolean mayHaveAccepted(String user, String password, long since) {
        return rows.get(user).stream()
                .anyMatch(row -> row.isEnabled && row.password.equals(password) && row.until >= since);
    }
}
