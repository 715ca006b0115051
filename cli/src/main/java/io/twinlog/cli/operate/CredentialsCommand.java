package io.twinlog.cli.operate;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.server.command.ClientOptions;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.security.Rights;
import io.twinlog.server.security.Tokens;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twinlog credentials}. A token is made here, and only its hash is sent to the cluster. */
@Command(name = "credentials", description = "Add, change, revoke and list the credentials of clients.")
public final class CredentialsCommand {
    private static final String TABLE = Credential.TABLE.name();
    private static final String RIGHTS_HELP = "Such as read:users,write:conn*. The right admin:* runs the cluster.";

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Command(description = "Add a credential and print its token, which is never shown again.")
    void add(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "RIGHTS", description = RIGHTS_HELP) String rights,
            @Mixin ClientOptions client)
            throws InterruptedException {
        if (name.equals(Credential.ROOT)) {
            throw new IllegalArgumentException("the root credential comes from each node's --root-hash");
        }
        String token = Tokens.generate();
        Credential credential = new Credential(name, Tokens.hash(token), Rights.parse(rights));
        Steps steps = new Steps();
        var step = steps.insert(
                TABLE,
                key(name)
                        .and("hash", credential.hash())
                        .and("rights", credential.rights().toString()));
        change(client, db -> db.run(steps).row(step));
        printToken(client, token);
    }

    @Command(description = "Replace a credential's rights. Its clients reconnect, and keep their leases.")
    void grant(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "RIGHTS", description = RIGHTS_HELP) String rights,
            @Mixin ClientOptions client)
            throws InterruptedException {
        update(client, name, key(name).and("rights", Rights.parse(rights).toString()));
    }

    @Command(description = "Give a credential a new token and print it. The old one stops working.")
    void rotate(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client) throws InterruptedException {
        String token = Tokens.generate();
        update(client, name, key(name).and("hash", Tokens.hash(token)));
        printToken(client, token);
    }

    @Command(description = "Remove a credential, and end its connections.")
    void revoke(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client) throws InterruptedException {
        requireFound(name, change(client, db -> db.delete(TABLE, key(name))));
    }

    @Command(description = "Show each credential's name and rights.")
    void list(@Mixin ClientOptions client) {
        Map<String, String> rights = new TreeMap<>();
        try (Twinlog db = open(client)) {
            db.reads().list(Scan.of(TABLE)).forEach(row -> rights.put(row.getString("name"), row.getString("rights")));
        }
        if (client.json()) {
            out().println(Json.text(Records.json(rights)));
        } else {
            rights.forEach((name, granted) -> out().printf("%-24s %s%n", name, granted));
        }
    }

    private static Columns key(String name) {
        return Columns.with("name", name);
    }

    private static Twinlog open(ClientOptions client) {
        Twinlog db = client.options().connect();
        try {
            db.tables().create(Credential.TABLE);
            return db;
        } catch (RuntimeException e) {
            db.close();
            throw e;
        }
    }

    private static void update(ClientOptions client, String name, Columns changes) throws InterruptedException {
        Steps steps = new Steps();
        var step = steps.update(TABLE, changes);
        requireFound(name, change(client, db -> db.run(steps).row(step)));
    }

    /** Returns the row as it was, once every node that follows the log has had time to read the change. */
    private static Optional<Row> change(ClientOptions client, Function<Twinlog, Optional<Row>> write)
            throws InterruptedException {
        try (Twinlog db = open(client)) {
            Optional<Row> before = write.apply(db);
            Thread.sleep(3L * CredentialReader.REFRESH_MILLIS);
            return before;
        }
    }

    private static void requireFound(String name, Optional<Row> before) {
        if (before.isEmpty()) {
            throw new IllegalArgumentException("there is no credential " + name);
        }
    }

    private void printToken(ClientOptions client, String token) {
        out().println(client.json() ? Json.text(Records.json(Map.of("token", token))) : token);
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
