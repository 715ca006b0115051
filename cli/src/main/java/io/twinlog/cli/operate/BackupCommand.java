package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.server.admin.BackupSource;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.backup.ChangeWriter;
import io.twinlog.server.backup.FolderAudit;
import io.twinlog.server.backup.RestorePlan;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.PairingMark;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twinlog backup}. */
@Command(
        name = "backup",
        description = {
            "Copy the disk tables and the schema, at one point, from a running cluster to a file.",
            "It holds every transaction acknowledged before it began. The first node of --connect that can, serves it."
        })
public final class BackupCommand implements Callable<Integer> {
    private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration BETWEEN_SIGNS_OF_LIFE = Duration.ofSeconds(1);
    private static final int PARTS_IN_FLIGHT = 3;
    private static final int ROUNDS = 10;
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClientOptions client = new ClientOptions();

    @Option(
            names = "--to",
            paramLabel = "PATH",
            required = true,
            description = "The file to make, or - for standard output. With --follow, a folder.")
    private Path file = Path.of("");

    @Option(
            names = "--follow",
            description = "Go on adding each commit to the backup, until stopped. Run it again to continue.")
    private boolean follow;

    private boolean toStandardOutput;
    /** Whether the present backup's tables know of the standby themselves. */
    private boolean wasPaired;

    private volatile String state = "looking for a node";

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (follow) {
            follow(file);
        } else if (file.toString().equals("-")) {
            writeToStandardOutput();
        } else if (Files.exists(file)) {
            throw new IOException(file + " exists already");
        } else if (!Files.isDirectory(file.resolveSibling(""))) {
            throw new IOException("there is no folder " + file.getParent());
        } else {
            report(makeFile());
        }
        return 0;
    }

    private void follow(Path folder) throws IOException, InterruptedException {
        if (folder.toString().equals("-")) {
            throw new IllegalArgumentException("--follow writes to a folder, not to standard output");
        }
        try (Twinlog db = client.connect()) {
            Consumer<String> warnings = spec.commandLine().getErr()::println;
            BackupFollower.untilDone(() -> db.tables().schema(), warnings);
            long siteId = db.siteId();
            BackupFollower.FullBackups fullBackups = () -> {
                file = folder.resolve(
                        Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replace(":", "")
                                + RestorePlan.FULL_SUFFIX);
                // A node keeps its checkpoint, and serves no other backup, until the connection closes.
                try (Twinlog copier =
                        client.optionsFor(nodesOf(db)).relayIfOutOfReach().connect()) {
                    copier.tables().schema();
                    if (copier.siteId() != siteId) {
                        throw ErrorCode.INCOMPATIBLE.failure("the nodes now belong to another cluster");
                    }
                    report(makeFile(copier));
                }
                return file;
            };
            try (ChangeWriter writer = new ChangeWriter(folder, siteId)) {
                new BackupFollower(db, writer, new FolderAudit(folder), fullBackups, warnings).run();
            }
        }
    }

    /** It goes through a temporary file, since another node may have to start again from the beginning. */
    private void writeToStandardOutput() throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("twinlog-backup");
        file = folder.resolve("backup");
        folder.toFile().deleteOnExit();
        file.toFile().deleteOnExit();
        toStandardOutput = true;
        var _ = makeFile();
    }

    private String makeFile() throws IOException, InterruptedException {
        try (Twinlog db = client.connect()) {
            return makeFile(db);
        }
    }

    private String makeFile(Twinlog db) throws IOException, InterruptedException {
        long beganNanos = System.nanoTime();
        try (Progress _ = new Progress(() -> state)) {
            long index = committedIndex(db);
            wasPaired = isSurelyPaired(db);
            String address = copyFromAnyNode(db, index);
            // A start that looked for it just as the draft got its name has found neither.
            if (!wasPaired && isSurelyPaired(db)) {
                PairingMark.putOn(file);
            }
            if (toStandardOutput) {
                Files.copy(file, System.out);
                if (System.out.checkError()) {
                    throw new IOException("cannot write to standard output");
                }
            }
            tellCluster(db, Duration.ofNanos(System.nanoTime() - beganNanos));
            return address;
        }
    }

    private static boolean isSurelyPaired(Twinlog db) {
        return new Operator(db.withTimeout(POSITION_TIMEOUT))
                .status()
                .handle((status, error) -> error == null && isPaired(status))
                .join();
    }

    private static boolean isPaired(NodeStatus status) {
        return status.site() != null && status.site().otherSite() != null;
    }

    private void tellCluster(Twinlog db, Duration age) {
        try {
            new Operator(db).reportFullBackup(age).join();
        } catch (CompletionException failure) {
            spec.commandLine()
                    .getErr()
                    .println(
                            "The backup is whole, but the cluster's metrics will not show it: " + failure.getMessage());
        }
    }

    /** A lock manager that has been replaced may not know it yet, so the highest answer counts. */
    private static long committedIndex(Twinlog db) {
        db.tables().schema();
        long index = 0;
        for (String seat : db.seats()) {
            try {
                index = Math.max(index, position(db.onNode(seat)));
            } catch (TwinlogException e) {
                if (e.code() == ErrorCode.FORBIDDEN) {
                    throw e;
                }
            }
        }
        if (index == 0) {
            throw ErrorCode.UNAVAILABLE.failure("no lock manager is ready for a backup" + whyNot(db));
        }
        return index;
    }

    private static String whyNot(Twinlog db) {
        return new Operator(db.withTimeout(POSITION_TIMEOUT))
                .status()
                .handle((status, error) -> error != null || status.ready() ? "; try again" : ": " + status.waitingFor())
                .join();
    }

    private static long position(Twinlog node) {
        return Long.parseLong(node.withTimeout(POSITION_TIMEOUT).admin(BackupSource.POSITION, "0"));
    }

    /** Those that were named come first. They may all have gone since. */
    private List<String> nodesOf(Twinlog db) {
        return Stream.concat(client.addresses().stream(), db.seats().stream())
                .distinct()
                .toList();
    }

    /** Returns the address of the node that served it. If one fails half way, the next starts from the beginning. */
    private String copyFromAnyNode(Twinlog db, long index) throws IOException, InterruptedException {
        List<String> nodes = nodesOf(db);
        List<String> problems = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            problems.clear();
            for (String address : nodes) {
                try {
                    copyOnceCaughtUp(db.onNode(address), address, index);
                    return address;
                } catch (TwinlogException e) {
                    problems.add(address + ": " + e.detail());
                }
            }
            Thread.sleep(BETWEEN_ROUNDS);
        }
        throw ErrorCode.UNAVAILABLE.failure("no node can serve a backup. " + String.join("; ", problems));
    }

    /** Under load a follower hears of a commit a moment after the lock manager. */
    private void copyOnceCaughtUp(Twinlog node, String address, long index) throws IOException, InterruptedException {
        try {
            copy(node, address, index);
        } catch (TwinlogException refusal) {
            if (!refusal.detail().contains(BackupSource.BEHIND)) {
                throw refusal;
            }
            Thread.sleep(BETWEEN_ROUNDS);
            copy(node, address, index);
        }
    }

    private void copy(Twinlog node, String address, long index) throws IOException {
        state = address + " is checking its tables";
        position(node);
        try {
            copyBy(node, index, BackupSource.beginAt(levelOf(node)));
        } catch (TwinlogException refusal) {
            if (!refusal.detail().contains(BackupSource.CANNOT_WRITE)) {
                throw refusal;
            }
            copyBy(node, index, BackupSource.BEGIN_ROWS);
        }
    }

    private static int levelOf(Twinlog node) throws InterruptedIOException {
        return statusOf(node).features().level();
    }

    private static NodeStatus statusOf(Twinlog node) throws InterruptedIOException {
        return awaitWhileAlive(node, new Operator(node).status());
    }

    private void copyBy(Twinlog node, long index, String action) throws IOException {
        long total = begin(node, index, action);
        // The level is read after the checkpoint is made. It never falls, so it covers all that the checkpoint holds.
        int level = levelOf(node);
        BackupFile.Source parts = new Parts(node, total);
        if (action.equals(BackupSource.BEGIN_ROWS)) {
            BackupFile.writeFromRows(file, level, parts);
        } else {
            BackupFile.write(file, level, parts);
        }
    }

    private final class Parts implements BackupFile.Source {
        private final Twinlog node;
        private final long totalBytes;
        private final Queue<CompletableFuture<String>> asked = new ArrayDeque<>();
        private long copiedBytes;

        Parts(Twinlog node, long totalBytes) {
            this.node = node;
            this.totalBytes = totalBytes;
        }

        @Override
        public byte[] part(int number) throws IOException {
            while (asked.size() < PARTS_IN_FLIGHT) {
                asked.add(node.adminAsync(BackupSource.READ, Integer.toString(number + asked.size())));
            }
            String quoted = awaitWhileAlive(node, asked.remove());
            byte[] part = Base64.getDecoder().decode(quoted.substring(1, quoted.length() - 1));
            copiedBytes += part.length;
            state = "copied %,d%s MiB"
                    .formatted(copiedBytes >> 20, totalBytes == 0 ? "" : " of %,d".formatted(totalBytes >> 20));
            return part;
        }

        /** A standby that is started from now on marks the draft itself. So this answer is the copy's last part, and no guess can replace it. */
        @Override
        public void onWhole(Path draft) throws IOException {
            if (!wasPaired && isPaired(statusOf(node))) {
                PairingMark.putOn(draft);
            }
        }
    }

    /** Returns the size of the node's checkpoint. A call that reaches its time limit is made again, and the node's work goes on. */
    private static long begin(Twinlog node, long index, String action) throws InterruptedIOException {
        Duration limit = Duration.ofMillis(Limits.CALL_TIMEOUT_MS);
        while (true) {
            long askedAt = System.nanoTime();
            try {
                return Long.parseLong(
                        awaitWhileAlive(node, node.withTimeout(limit).adminAsync(action, Long.toString(index))));
            } catch (TwinlogException e) {
                if (System.nanoTime() - askedAt < limit.toNanos()) {
                    throw e;
                }
            }
        }
    }

    /** A node reads all its tables first, which can take minutes. One that is paused or cut off is not given as long. */
    private static <T> T awaitWhileAlive(Twinlog node, CompletableFuture<T> answer) throws InterruptedIOException {
        while (true) {
            try {
                return answer.get(BETWEEN_SIGNS_OF_LIFE.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException stillWorking) {
                node.admin(BackupSource.POSITION, "0");
            } catch (ExecutionException e) {
                throw e.getCause() instanceof TwinlogException refusal ? refusal : new IllegalStateException(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the backup was interrupted");
            }
        }
    }

    private void report(String address) throws IOException {
        long size = Files.size(file);
        spec.commandLine()
                .getOut()
                .println(
                        client.json()
                                ? Json.text(Records.json(new Summary(file.toString(), size, address)))
                                : "Wrote " + size + " bytes from " + address + " to " + file);
    }

    public record Summary(String file, long bytes, String node) {}
}
