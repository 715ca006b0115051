package io.twinlog.launcher;

import io.twinlog.client.Authority;
import io.twinlog.server.security.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** TLS and a root token for a cluster on this machine, kept in its folder. All its nodes share one certificate. */
public record LocalSecurity(Certificates files) {
    private static final String FOLDER = "certs";
    private static final String NODE = "local";
    private static final Duration LIFE = Duration.ofDays(Certificates.DEFAULT_NODE_DAYS);

    /** Comes before the cluster is made in that folder. Each node then needs the {@link #flags}. */
    public static LocalSecurity create(Path clusterFolder) {
        return create(clusterFolder, List.of("127.0.0.1"));
    }

    /** The same, for nodes that are reached at these names or addresses. */
    public static LocalSecurity create(Path clusterFolder, List<String> hosts) {
        Certificates files = new Certificates(clusterFolder.resolve(FOLDER));
        try {
            files.createAuthority();
            files.createRootToken();
            files.createNode(NODE, hosts, LIFE);
        } catch (IOException | GeneralSecurityException e) {
            throw new LaunchException("cannot make certificates in " + files.folder(), e);
        }
        return new LocalSecurity(files);
    }

    /** Comes before another cluster is made in that folder, whose nodes take the same flags. */
    public void shareWith(Path clusterFolder) {
        try {
            Files.createSymbolicLink(
                    Files.createDirectories(clusterFolder).resolve(FOLDER),
                    files.folder().toAbsolutePath());
        } catch (IOException e) {
            throw new LaunchException("cannot write to " + clusterFolder, e);
        }
    }

    static Optional<LocalSecurity> find(Path clusterFolder) {
        Certificates files = new Certificates(clusterFolder.resolve(FOLDER));
        return Files.exists(files.certificate(NODE)) ? Optional.of(new LocalSecurity(files)) : Optional.empty();
    }

    public List<String> flags() {
        return List.of(
                "--tls-cert=" + files.certificate(NODE),
                "--tls-key=" + files.key(NODE),
                "--tls-ca=" + files.authority(),
                "--root-hash=" + files.rootHash());
    }

    SSLContext trust() {
        try {
            return Authority.trusting(files.authority());
        } catch (IOException e) {
            throw new LaunchException("cannot read " + files.authority(), e);
        }
    }

    String token() {
        try {
            return Files.readString(files.rootToken()).strip();
        } catch (IOException e) {
            throw new LaunchException("cannot read " + files.rootToken(), e);
        }
    }
}
