package io.twinlog.faults.recorders;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.client.Options;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.faults.stage.Programs;
import io.twinlog.faults.stage.Stage;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialRows;
import io.twinlog.transactions.execute.CredentialHolders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the recorders' commands and clients, and hands out credentials. */
final class Operator implements AutoCloseable {
    private final Stage stage;
    private final Path folder;
    private final @Nullable Certificates certificates;
    private final Twinlog root;
    private final List<Twinlog> clients = new CopyOnWriteArrayList<>();

    Operator(Stage stage) {
        this.stage = stage;
        folder = stage.site().folder();
        certificates = stage.site().certificates();
        root = connect(Credential.ROOT);
    }

    Twinlog root() {
        return root;
    }

    Path file(String name) {
        return folder.resolve(name);
    }

    private Path tokenFile(String credential) {
        return stage.programs().tokenFile(credential);
    }

    /** Does nothing in a cluster without credentials. */
    void addCredential(String name, String rights) {
        expect(certificates == null || tryToAddCredential(name, rights), "could not add the credential " + name);
    }

    /** Adds a credential with the broker's name. Does nothing in a cluster without credentials. */
    void addBroker(String name) {
        expect(
                certificates == null
                        || run("brokers", "add", name, "--to=" + tokenFile(name))
                                        .code()
                                == 0,
                "could not add the broker " + name);
    }

    boolean tryToAddCredential(String name, String rights) {
        return run("credentials", "add", name, rights, "--to=" + tokenFile(name))
                        .code()
                == 0;
    }

    /** Does what the manual asks for after a new era, and after a seat was removed. */
    void tendCredentials() {
        Calls.attempt(() -> {
            if (names(Credential.TABLE.name()).anyMatch(name -> name.charAt(0) == CredentialRows.OLD_TOKEN_MARK)) {
                stage.chronicle().say("confirm the credentials");
                run("credentials", "confirm");
            }
            names(CredentialHolders.TABLE.name())
                    .filter(node -> !stage.site().has(node))
                    .forEach(node -> run("credentials", "forget", node));
        });
    }

    private Stream<String> names(String table) {
        return root.tables().schema().find(table).stream()
                .flatMap(_ -> root.reads().list(Scan.of(table)))
                .map(row -> row.getString("name"));
    }

    Options options(String credential) {
        Options options = stage.clientOptions().timeout(Duration.ofSeconds(10));
        return certificates == null ? options : options.tokenFile(tokenFile(credential));
    }

    /** A client that lasts until this is closed. */
    Twinlog connect(String credential) {
        Twinlog client = options(credential).connect();
        clients.add(client);
        return client;
    }

    /** Runs a command as root. */
    Programs.Exit run(String... command) {
        return stage.programs().run(stage.clientAddresses(), command);
    }

    /** Starts a service, whose log is named after its credential. */
    Process start(String credential, String... command) {
        return stage.programs().start(credential, credential, stage.clientAddresses(), command);
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
    }
}
