package io.twinlog.faults.recorders;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.client.Options;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.Jvm;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialRows;
import io.twinlog.transactions.execute.CredentialHolders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@code twinlog} commands as real processes, and hands out credentials. Each command's output goes to a log. */
final class Operator implements AutoCloseable {
    private static final List<String> SMALL_JVM = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx1g");

    record Exit(int code, String output) {}

    private final Stage stage;
    private final String mainClass;
    private final Path folder;
    private final @Nullable Certificates certificates;
    private final Twinlog root;
    private final Set<Process> processes = ConcurrentHashMap.newKeySet();
    private final List<Twinlog> clients = new CopyOnWriteArrayList<>();

    Operator(Stage stage, String mainClass) {
        this.stage = stage;
        this.mainClass = mainClass;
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
        return certificates != null && credential.equals(Credential.ROOT)
                ? certificates.rootToken()
                : file(credential + ".token");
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
    Exit run(String... command) {
        Process process = launch(command(Credential.ROOT, command));
        var _ = process.onExit()
                .orTimeout(Loops.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> process.destroyForcibly());
        try (InputStream in = process.getInputStream()) {
            String output = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            int code = process.onExit().join().exitValue();
            String entry = "%.1f s, exit %d: %s%n%s"
                    .formatted(stage.chronicle().now(), code, String.join(" ", command), output);
            Files.writeString(file("commands.log"), entry, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            return new Exit(code, output.strip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a service, whose log is named after its credential. */
    Process start(String credential, String... command) {
        return launch(command(credential, command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        file(credential + ".log").toFile())));
    }

    private ProcessBuilder command(String credential, String... command) {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.add("--connect=" + String.join(",", stage.addresses()));
        if (certificates != null) {
            arguments.addAll(List.of("--tls-ca=" + certificates.authority(), "--token-file=" + tokenFile(credential)));
        }
        return Jvm.process(List.of(), SMALL_JVM, mainClass, arguments).redirectErrorStream(true);
    }

    private Process launch(ProcessBuilder builder) {
        try {
            Process process = builder.start();
            processes.add(process);
            var _ = process.onExit().thenAccept(processes::remove);
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        clients.forEach(Twinlog::close);
    }
}
