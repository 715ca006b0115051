package io.twinlog.cli.operate;

import static io.twinlog.server.security.CredentialRows.OLD_TOKEN_MARK;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.security.CredentialRows;
import io.twinlog.server.security.Rights;
import io.twinlog.server.security.SecretFiles;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twinlog credentials}. A token is made here, and only its hash is sent to the cluster. */
@Command(
        name = "credentials",
        description = "Add, change, rotate, revoke, confirm and list the credentials of clients.")
public final class CredentialsCommand {
    private static final String TABLE = Credential.TABLE.name();
    private static final String RIGHTS_HELP =
            "Such as read:users,write:conn*. The right admin:* runs the cluster, and manage:mqtt/TENANT one tenant's users and devices.";

    public static final String TO_HELP =
            "Write the token to this file, which only its owner can read, unless it was shared with a group alone.";
    private static final int MOST_OLD_TOKENS = 16;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Command(description = "Add a credential and print its token, which is never shown again.")
    public void add(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "RIGHTS", description = RIGHTS_HELP) String rights,
            @Option(names = "--to", paramLabel = "FILE", description = TO_HELP) @Nullable Path file,
            @Mixin ClientOptions client)
            throws InterruptedException {
        if (name.equals(Credential.ROOT)) {
            throw new IllegalArgumentException("the root credential comes from each node's --root-hash");
        }
        String token = Tokens.generate();
        Credential credential = new Credential(name, Tokens.hash(token), knownToAll(rights, client));
        Consumer<Transaction> add = tx -> {
            oldTokens(tx, name).forEach(old -> tx.delete(TABLE, old));
            tx.insert(
                    TABLE,
                    key(name)
                            .and("hash", credential.hash())
                            .and("rights", credential.rights().toString()));
        };
        try (Twinlog db = open(client)) {
            CredentialRows.checkRoomBeside(db.reads().list(Scan.of(TABLE)).map(Row::stored));
        }
        change(client, null, add, () -> handOut(client, token, file));
    }

    @Command(description = "Replace a credential's rights. Its clients reconnect, and keep their leases.")
    void grant(
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "RIGHTS", description = RIGHTS_HELP) String rights,
            @Mixin ClientOptions client)
            throws InterruptedException {
        String granted = knownToAll(rights, client).toString();
        takeAway(client, name, tx -> {
            find(tx, name);
            tx.update(TABLE, key(name).and("rights", granted));
        });
    }

    @Command(description = "Give a credential a new token and print it. The old one works until it is retired.")
    void rotate(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--retire", description = "End every older token at once, as after a leak.") boolean retire,
            @Option(names = "--to", paramLabel = "FILE", description = TO_HELP) @Nullable Path file,
            @Mixin ClientOptions client)
            throws InterruptedException {
        String token = Tokens.generate();
        Consumer<Transaction> rotate = tx -> {
            String oldHash = find(tx, name).getString("hash");
            List<Columns> older = oldTokens(tx, name);
            if (retire) {
                older.forEach(old -> tx.delete(TABLE, old));
            } else if (older.size() >= MOST_OLD_TOKENS) {
                throw new IllegalArgumentException(
                        name + " has its limit of " + MOST_OLD_TOKENS + " old tokens; retire them first");
            } else {
                tx.put(
                        TABLE,
                        key(name + OLD_TOKEN_MARK + oldHash)
                                .and("hash", oldHash)
                                .and("rights", ""));
            }
            tx.update(TABLE, key(name).and("hash", Tokens.hash(token)));
        };
        change(client, retire ? name : null, rotate, () -> handOut(client, token, file));
        if (!retire) {
            spec.commandLine()
                    .getErr()
                    .println("The old token works until you run: twinlog credentials retire " + name);
        }
    }

    @Command(description = "End every token of a credential but the newest, and the connections that use them.")
    void retire(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client) throws InterruptedException {
        takeAway(client, name, tx -> {
            find(tx, name);
            oldTokens(tx, name).forEach(old -> tx.delete(TABLE, old));
        });
    }

    @Command(description = "Remove a credential with all its tokens, and end its connections.")
    void revoke(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client) throws InterruptedException {
        AtomicBoolean found = new AtomicBoolean();
        Consumer<Transaction> revoke = tx -> {
            found.set(tx.getForUpdate(TABLE, key(name)).isPresent());
            if (found.get()) {
                oldTokens(tx, name).forEach(old -> tx.delete(TABLE, old));
                tx.delete(TABLE, key(name));
            }
        };
        change(client, name, revoke, () -> {
            if (!found.get()) {
                spec.commandLine()
                        .getErr()
                        .println("No credential is named " + name + ". Asking the nodes, in case it was just revoked.");
            }
        });
        // A repeat waits for the nodes like the first attempt, but a mistyped name must not pass for a revocation.
        if (!found.get()) {
            throw new IllegalArgumentException("there is no credential " + name
                    + ", and every node has confirmed that. If you revoked it before, that is now complete");
        }
    }

    @Command(
            description =
                    "Let the credentials that a restore or old disks brought back work again. First revoke any that should not.")
    public void confirm(@Mixin ClientOptions client) throws InterruptedException {
        change(client, null, tx -> oldTokens(tx, "").forEach(mark -> tx.delete(TABLE, mark)), () -> {});
    }

    @Command(description = "Show each credential's name and rights, and how many of its old tokens still work.")
    void list(@Mixin ClientOptions client) {
        Map<String, String> rights = new TreeMap<>();
        Map<String, Integer> old = new TreeMap<>();
        try (Twinlog db = open(client)) {
            db.reads().list(Scan.of(TABLE)).forEach(row -> {
                String name = row.getString("name");
                int mark = name.indexOf(OLD_TOKEN_MARK);
                if (mark < 0) {
                    rights.put(name, row.getString("rights"));
                } else {
                    old.merge(name.substring(0, mark), 1, Integer::sum);
                }
            });
        }
        if (old.containsKey("")) {
            spec.commandLine().getErr().println("None of these works now: " + CredentialRows.AWAITING_CONFIRMATION);
        }
        if (client.json()) {
            out().println(Json.text(Records.json(rights)));
        } else {
            rights.forEach((name, granted) -> out().printf(
                            "%-24s %s%s%n",
                            name, granted, old.containsKey(name) ? "  (old tokens: " + old.get(name) + ")" : ""));
        }
    }

    @Command(description = "Show the read replicas and former seats that must confirm a revocation, beside the seats.")
    void holders(@Mixin ClientOptions client) {
        try (Twinlog db = client.connect()) {
            List<Seat> nodes = new Holders(db).withoutSeats();
            if (client.json()) {
                out().println(Json.text(Records.json(Map.of("holders", nodes))));
            } else {
                nodes.forEach(out()::println);
            }
        }
    }

    @Command(
            description =
                    "Declare that read replicas or former seats no longer run, so that no revocation waits for them.")
    void forget(
            @Parameters(arity = "1..*", split = ",", paramLabel = "NODE", description = "A name, or NAME=HOST:PORT.")
                    List<String> nodes,
            @Mixin ClientOptions client) {
        try (Twinlog db = client.connect()) {
            new Holders(db).forget(nodes);
        }
    }

    /** A cluster's level never falls, so the answer still holds at the commit. */
    private static Rights knownToAll(String text, ClientOptions client) {
        Rights rights = Rights.parse(text);
        if (rights.featureLevel() > FeatureLevel.LOWEST_LIVE) {
            try (Twinlog db = client.connect()) {
                int level = new Operator(db).status().join().features().level();
                if (level < rights.featureLevel()) {
                    throw ErrorCode.INCOMPATIBLE.failure(
                            "manage and inspect need feature level " + rights.featureLevel()
                                    + ", and the cluster is at " + level + ". Finish the upgrade first");
                }
            }
        }
        return rights;
    }

    private static Columns key(String name) {
        return Columns.with("name", name);
    }

    private static Twinlog open(ClientOptions client) {
        Twinlog db = client.connect();
        try {
            db.tables().create(Credential.TABLE);
            return db;
        } catch (RuntimeException e) {
            db.close();
            throw e;
        }
    }

    private static Row find(Transaction tx, String name) {
        return tx.getForUpdate(TABLE, key(name))
                .orElseThrow(() -> new IllegalArgumentException("there is no credential " + name));
    }

    /** The keys of their rows. */
    private static List<Columns> oldTokens(Transaction tx, String name) {
        Scan scan = Scan.of(TABLE).from(key(name + OLD_TOKEN_MARK)).to(key(name + (char) (OLD_TOKEN_MARK + 1)));
        return tx.scan(scan).rows().stream()
                .map(row -> row.getString("name"))
                .filter(found -> found.startsWith(name + OLD_TOKEN_MARK))
                .map(CredentialsCommand::key)
                .toList();
    }

    private static void takeAway(ClientOptions client, String name, Consumer<Transaction> write)
            throws InterruptedException {
        change(client, name, write, () -> {});
    }

    /**
     * Returns once every node that follows the log has had time to read the change.
     *
     * @param loser the credential that loses something, if any. Then it fails unless every node confirms the change
     */
    private static void change(
            ClientOptions client, @Nullable String loser, Consumer<Transaction> write, Runnable onCommitted)
            throws InterruptedException {
        try (Twinlog db = open(client)) {
            Holders holders = loser == null ? null : new Holders(db);
            Set<String> mayRefuse = Set.of();
            if (loser != null && holders != null && isTokenOf(db, loser, client.token())) {
                mayRefuse = Confirmations.nodesThatTakeTheAsker(
                        db, db.transact(holders::addresses).value(), loser);
            }
            // A node that is recorded after this commit takes no token until it has applied the change.
            var committed = db.transact(tx -> {
                write.accept(tx);
                return holders == null ? Map.<String, String>of() : holders.addresses(tx);
            });
            onCommitted.run();
            Thread.sleep(CredentialReader.SPREAD_MILLIS);
            if (loser != null && holders != null) {
                Confirmations.await(db, committed.value(), mayRefuse, loser, committed.version());
                Confirmations.awaitOtherSite(db, holders.status(), committed.version());
            }
        }
    }

    private static boolean isTokenOf(Twinlog db, String name, String token) {
        String hash = Tokens.hash(token);
        return Stream.of(name, name + OLD_TOKEN_MARK + hash)
                .flatMap(row -> db.get(TABLE, key(row)).stream())
                .anyMatch(row -> row.value("hash").equals(Value.of(hash)));
    }

    private void handOut(ClientOptions client, String token, @Nullable Path file) {
        if (file == null) {
            out().println(client.json() ? Json.text(Records.json(Map.of("token", token))) : token);
            return;
        }
        try {
            SecretFiles.writeToken(file, token);
        } catch (IOException e) {
            throw new IllegalStateException(
                    "the token is set, but cannot be written to " + file + " (" + e
                            + "); get another with 'credentials rotate'",
                    e);
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
