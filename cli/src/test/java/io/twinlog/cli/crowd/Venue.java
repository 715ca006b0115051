package io.twinlog.cli.crowd;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.operate.CertsCommand;
import io.twinlog.client.Authority;
import io.twinlog.client.Options;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.json.Records;
import io.twinlog.server.runtime.MemoryBudget;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import picocli.CommandLine;

/** Three real nodes with TLS, credentials and the JVM flags that they are shipped with. */
final class Venue implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    /** A starved machine must not pass for a stalled node. Give the default, 400, on a machine with cores to spare. */
    private static final String SILENCE_MS = System.getProperty("crowd.silenceMs", "5000");

    final LocalCluster cluster;
    final Twinlog root;

    private final SSLContext tls;
    private final String rootToken;
    private final List<String> memories;
    private final long registration;

    /** @param memories the setting of each node */
    Venue(Path folder, String... memories) throws IOException {
        this(folder, List.of(), memories);
    }

    Venue(Path folder, List<String> moreFlags, String... memories) throws IOException {
        this.memories = List.of(memories);
        Certificates files = new Certificates(folder.resolve("certs"));
        List<NodeSpec> nodes = NodeSpec.onLoopback(memories.length);
        String printed = makeCertificates(files, nodes);
        tls = Authority.trusting(files.authority());
        rootToken = Files.readString(files.rootToken()).strip();
        cluster = LocalCluster.create(
                folder.resolve("cluster"),
                nodes.stream()
                        .map(node -> node.withFlags(Stream.concat(
                                                flags(node, memories[nodes.indexOf(node)], printed).stream(),
                                                moreFlags.stream())
                                        .toList())
                                .withJvmFlags(extraJvmFlags()))
                        .toList());
        cluster.start();
        root = options(rootToken).timeout(PATIENCE).connect();
        try {
            root.tables().create(Credential.TABLE);
            assertThat(Waiting.until(this::isSettled, PATIENCE)).isTrue();
            registration = status(0).activity().registration();
        } catch (RuntimeException | AssertionError e) {
            close();
            throw e;
        }
    }

    private static String makeCertificates(Certificates files, List<NodeSpec> nodes) {
        String seats =
                nodes.stream().map(node -> node.name() + "=" + node.seat()).collect(Collectors.joining(","));
        StringWriter out = new StringWriter();
        new CommandLine(new CertsCommand())
                .setOut(new PrintWriter(out, true))
                .execute("--dir", files.folder().toString(), "--seats", seats);
        return out.toString();
    }

    private static List<String> flags(NodeSpec node, String memory, String printed) {
        String start = node.name() + " (new): ";
        String line =
                printed.lines().filter(text -> text.startsWith(start)).findAny().orElseThrow();
        return List.of(
                (line.substring(start.length()) + " --memory " + memory + " --silence-ms " + SILENCE_MS).split(" "));
    }

    private static List<String> extraJvmFlags() {
        return Stream.of(System.getProperty("crowd.jvmFlags", "").split(" "))
                .filter(flag -> !flag.isEmpty())
                .toList();
    }

    private boolean isSettled() {
        return cluster.seatAddresses().stream()
                .map(this::status)
                .allMatch(status -> status.ready()
                        && status.features() != null
                        && status.features().level() == status.features().highest());
    }

    Options options(String token) {
        return Twinlog.options(cluster.seatAddresses()).tls(tls).token(token);
    }

    SSLContext tls() {
        return tls;
    }

    String rootToken() {
        return rootToken;
    }

    /** Returns their tokens, once every node takes them. */
    List<String> addCredentials(int count, String rights) {
        List<String> tokens = Stream.generate(Tokens::generate).limit(count).toList();
        Steps steps = new Steps();
        for (String token : tokens) {
            String hash = Tokens.hash(token);
            String name = "user" + Integer.toUnsignedString(hash.hashCode());
            steps.put(
                    Credential.TABLE.name(),
                    with("name", name).and("hash", hash).and("rights", rights));
        }
        root.run(steps);
        for (String address : cluster.seatAddresses()) {
            assertThat(Waiting.until(() -> RawCaller.isWelcome(this, address, tokens.getLast()), PATIENCE))
                    .isTrue();
        }
        return tokens;
    }

    /** Its receive buffer is small, so what it does not read stays in the node. */
    Socket dial(String address) throws IOException {
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, colon);
        int port = Integer.parseInt(address.substring(colon + 1));
        Socket plain = new Socket();
        try {
            plain.setReceiveBufferSize(16 << 10);
            plain.setTcpNoDelay(true);
            plain.setSoLinger(true, 0);
            plain.setSoTimeout(20_000);
            plain.connect(new InetSocketAddress(host, port), 20_000);
            return tls.getSocketFactory().createSocket(plain, host, port, true);
        } catch (IOException e) {
            plain.close();
            throw e;
        }
    }

    NodeStatus status(int node) {
        return status(cluster.seatAddresses().get(node));
    }

    private NodeStatus status(String address) {
        return Records.read(root.onNode(address).admin("status", "{}"), NodeStatus.class);
    }

    String lockManagerAddress() {
        return Objects.requireNonNull(status(0).lockManager()).address();
    }

    /** The most that each running node has had resident, in MiB. */
    Map<String, Long> peakResident() {
        Map<String, Long> peaks = new TreeMap<>();
        for (NodeSpec node : cluster.nodes()) {
            cluster.handle(node.name()).ifPresent(process -> peaks.put(node.name(), peakResident(process)));
        }
        return peaks;
    }

    private static long peakResident(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The most that callers hold of this pool on any node now. */
    long mostHeld(String pool) {
        return cluster.seatAddresses().stream()
                .map(address -> Objects.requireNonNull(status(address).memory().callers())
                        .get(pool))
                .mapToLong(use -> Objects.requireNonNull(use).usedBytes())
                .max()
                .orElseThrow();
    }

    int mostConnections() {
        return cluster.seatAddresses().stream()
                .mapToInt(address -> status(address).counts().connections())
                .max()
                .orElseThrow();
    }

    boolean allRun() {
        return cluster.handles().size() == memories.size();
    }

    /** No node has exited or passed its memory setting, and there has been no election. */
    void assertUnharmed() {
        Map<String, Long> peaks = peakResident();
        System.out.println("Most resident, MiB: " + peaks);
        assertThat(peaks).as("running nodes").hasSameSizeAs(memories);
        List<String> harm = new ArrayList<>();
        for (int node = 0; node < memories.size(); node++) {
            NodeStatus status = status(node);
            if (peaks.get(status.node()) > MemoryBudget.parseSize(memories.get(node)) >> 20) {
                harm.add(status.node() + " has passed its memory setting");
            }
            if (status.activity().registration() != registration) {
                harm.add(status.node() + " has seen " + (status.activity().registration() - registration)
                        + " elections");
            }
        }
        assertThat(harm).isEmpty();
    }

    @Override
    public void close() {
        root.close();
        cluster.close();
    }
}
