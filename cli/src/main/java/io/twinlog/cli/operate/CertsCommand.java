package io.twinlog.cli.operate;

import io.twinlog.cluster.Seat;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.transport.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twinlog certs}. */
@Command(
        name = "certs",
        sortOptions = false,
        description = {
            "Make a cluster's certificate authority, node certificates and root token.",
            "Whatever DIR already holds is kept, so run it again to add seats or replicas.",
            "Running nodes take up changed files within a second or two."
        })
public final class CertsCommand implements Callable<Integer> {
    private static final int MOST_DAYS = 3650;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "Where the files go.")
    private Path folder = Path.of("");

    @Option(
            names = "--seats",
            paramLabel = "n1=HOST:PORT,...",
            required = true,
            description = "The nodes, as given to 'twinlog server'.")
    private String seats = "";

    @Option(
            names = "--host",
            paramLabel = "HOST",
            split = ",",
            description = "More names or addresses for each certificate, such as a load balancer's.")
    private List<String> moreHosts = new ArrayList<>();

    @Option(names = "--days", paramLabel = "N", description = "A node certificate's life. Default: ${DEFAULT-VALUE}.")
    private int days = Certificates.DEFAULT_NODE_DAYS;

    @Option(
            names = "--renew",
            description = "Renew the seats' certificates. One that has expired, or lacks a host, is renewed anyway.")
    private boolean renew;

    @Option(
            names = "--rotate-root",
            description =
                    "Make a new root token. The old one works until you delete its hash, the later line of root.hash.")
    private boolean rotateRoot;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        if (days < 1 || days > MOST_DAYS) {
            throw new IllegalArgumentException("--days must be from 1 to " + MOST_DAYS);
        }
        List<Seat> nodes = Seat.parseList(seats);
        nodes.forEach(
                node -> Certificates.checkHost(Address.parse(node.address()).host()));
        moreHosts.forEach(Certificates::checkHost);
        Certificates files = new Certificates(folder);
        PrintWriter out = spec.commandLine().getOut();
        if (!Files.exists(files.authority())) {
            files.createAuthority();
            out.println("Made " + files.authority() + " for nodes and clients, and " + files.authorityKey()
                    + " for you alone.");
        }
        if (!Files.exists(files.rootHash())) {
            files.createRootToken();
            out.println("Made " + files.rootHash() + " for nodes, and " + files.rootToken() + " for you alone.");
        } else if (rotateRoot) {
            files.rotateRootToken();
            out.println("Made a new " + files.rootToken() + ", and put its hash first in " + files.rootHash() + ".");
        }
        for (Seat node : nodes) {
            String outcome = provide(files, node);
            out.printf(
                    "%s (%s): --tls-cert %s --tls-key %s --tls-ca %s --root-hash %s%n",
                    node.name(),
                    outcome,
                    files.certificate(node.name()),
                    files.key(node.name()),
                    files.authority(),
                    files.rootHash());
        }
        return 0;
    }

    /** Returns what became of the node's certificate. */
    private String provide(Certificates files, Seat node) throws IOException, GeneralSecurityException {
        Set<String> hosts =
                new LinkedHashSet<>(List.of(Address.parse(node.address()).host()));
        hosts.addAll(moreHosts);
        if (!Files.exists(files.certificate(node.name()))) {
            files.createNode(node.name(), hosts, Duration.ofDays(days));
            return "new";
        }
        if (renew
                || !files.names(node.name(), hosts)
                || files.expiry(node.name()).isBefore(Instant.now())) {
            files.renewNode(node.name(), hosts, Duration.ofDays(days));
            return "renewed";
        }
        return "kept";
    }
}
