package io.twinlog.faults.stage;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.Jvm;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credential;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs {@code twinlog} commands as real processes. Each one's output goes to a log. */
public final class Programs implements AutoCloseable {
    private static final List<String> SMALL_JVM = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx1g");
    private static final long LIMIT_SECONDS = 120;

    public record Exit(int code, String output) {}

    private final Path folder;
    private final @Nullable Certificates certificates;
    private final String mainClass;
    private final Chronicle chronicle;
    private final Set<Process> processes = ConcurrentHashMap.newKeySet();
    private boolean closed;

    /** @param mainClass that of the {@code twinlog} command */
    public Programs(Site site, String mainClass, Chronicle chronicle) {
        folder = site.folder();
        certificates = site.certificates();
        this.mainClass = mainClass;
        this.chronicle = chronicle;
    }

    public Path tokenFile(String credential) {
        return certificates != null && credential.equals(Credential.ROOT)
                ? certificates.rootToken()
                : folder.resolve(credential + ".token");
    }

    /** Runs a command as root. */
    public Exit run(List<String> addresses, String... command) {
        Process process = launch(command(Credential.ROOT, addresses, command));
        var _ = process.onExit()
                .orTimeout(LIMIT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> process.destroyForcibly());
        try (InputStream in = process.getInputStream()) {
            String output = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            int code = process.onExit().join().exitValue();
            String entry =
                    "%.1f s, exit %d: %s%n%s".formatted(chronicle.now(), code, String.join(" ", command), output);
            Files.writeString(
                    folder.resolve("commands.log"), entry, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            return new Exit(code, output.strip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a service, whose output goes to NAME.log. */
    public Process start(String name, String credential, List<String> addresses, String... command) {
        return launch(command(credential, addresses, command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve(name + ".log").toFile())));
    }

    private ProcessBuilder command(String credential, List<String> addresses, String... command) {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.add("--connect=" + String.join(",", addresses));
        if (certificates != null) {
            arguments.addAll(List.of("--tls-ca=" + certificates.authority(), "--token-file=" + tokenFile(credential)));
        }
        return Jvm.process(List.of(), SMALL_JVM, mainClass, arguments).redirectErrorStream(true);
    }

    private synchronized Process launch(ProcessBuilder builder) {
        if (closed) {
            throw new IllegalStateException("the run has ended");
        }
        try {
            Process process = builder.start();
            processes.add(process);
            var _ = process.onExit().thenAccept(processes::remove);
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Kills them all, and starts no more. */
    @Override
    public synchronized void close() {
        closed = true;
        processes.forEach(Process::destroyForcibly);
    }
}
