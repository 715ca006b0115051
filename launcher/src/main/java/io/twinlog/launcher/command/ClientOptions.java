package io.twinlog.launcher.command;

import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.socket.TokenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a cluster, and how it prints. Add it to a command with {@code @Mixin}. */
public final class ClientOptions {
    @Option(
            names = "--connect",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:TWINLOG_CONNECT}",
            required = true,
            description = "Seat addresses of one or more nodes. Default: $$TWINLOG_CONNECT.")
    private List<String> addresses = List.of();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    // No option takes the token itself, because every user of a machine can read its command lines.
    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the credential. Default: the text of $$TWINLOG_TOKEN.")
    private @Nullable Path tokenFile;

    /** A pipe gives its text once, and a command may connect many times. */
    private @Nullable String pipedToken;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            defaultValue = "${env:TWINLOG_TLS_CA}",
            description = "Use TLS, and trust this PEM certificate. Default: $$TWINLOG_TLS_CA.")
    private @Nullable Path certificateAuthority;

    @Option(
            names = "--timeout-ms",
            paramLabel = "N",
            defaultValue = "10000",
            description = "How long one request may take. Default: ${DEFAULT-VALUE}.")
    private int timeoutMs;

    public List<String> addresses() {
        return addresses;
    }

    public boolean json() {
        return json;
    }

    public Duration timeout() {
        return Duration.ofMillis(timeoutMs);
    }

    /** Null unless TLS is wanted. */
    public @Nullable Path certificateAuthority() {
        // An empty path is an error. If it meant "no TLS", an unset variable in a script would send the credential in
        // the clear.
        if (certificateAuthority != null && certificateAuthority.toString().isEmpty()) {
            throw new IllegalArgumentException(
                    "--tls-ca or TWINLOG_TLS_CA is empty; name a certificate, or unset it to connect without TLS");
        }
        return certificateAuthority;
    }

    /** Connects a client that needs to reach only one node by itself. */
    public Twinlog connect() {
        return options().relayIfOutOfReach().connect();
    }

    /** For a client that is not yet connected. */
    public Options options() {
        return optionsFor(addresses);
    }

    public Options optionsFor(List<String> seats) {
        Path trusted = certificateAuthority();
        try {
            return Twinlog.options(seats)
                    .tokenFrom(this::token)
                    .timeout(timeout())
                    .tls(trusted == null ? null : Authority.trusting(trusted));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty if none was given. A file is read each time, since its token may have been rotated. */
    public synchronized String token() {
        if (tokenFile == null) {
            return System.getenv().getOrDefault("TWINLOG_TOKEN", "");
        } else if (pipedToken == null && isPipe(tokenFile)) {
            pipedToken = TokenFile.read(tokenFile);
        }
        return pipedToken != null ? pipedToken : TokenFile.read(tokenFile);
    }

    private static boolean isPipe(Path file) {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).isOther();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
