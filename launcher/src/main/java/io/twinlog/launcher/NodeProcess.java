package io.twinlog.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's folder, and its process, which this program or an earlier one may have started. */
final class NodeProcess {
    private static final String MAIN_CLASS = "io.twinlog.launcher.command.ServerMain";
    private static final int EXCERPT_LINES = 8;

    private final Path folder;
    private volatile @Nullable ProcessHandle child;
    private volatile long logStart;

    NodeProcess(Path folder) {
        this.folder = folder;
    }

    Path data() {
        return folder.resolve("data");
    }

    Path log() {
        return folder.resolve("log");
    }

    private Path pidFile() {
        return folder.resolve("pid");
    }

    /** Does nothing if the node is running. */
    synchronized void start(NodeSpec spec, String seats, boolean crowded) {
        if (handle().isPresent()) {
            return;
        }
        List<String> arguments =
                new ArrayList<>(List.of("--name", spec.name(), "--data", data().toString(), "--http", spec.http()));
        if (spec.flags().stream().noneMatch(flag -> flag.startsWith("--seats"))) {
            arguments.addAll(List.of("--seats", seats));
        }
        arguments.addAll(spec.flags());
        List<String> jvmFlags = new ArrayList<>(Jvm.serverFlags(crowded));
        jvmFlags.addAll(Jvm.cacheFlags(spec.jvmFlags()));
        jvmFlags.addAll(spec.jvmFlags());
        try {
            Files.createDirectories(folder);
            logStart = log().toFile().length();
            Process process = Jvm.process(spec.prefix(), jvmFlags, MAIN_CLASS, arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                    .start();
            child = process.toHandle();
            Files.writeString(pidFile(), Long.toString(process.pid()));
        } catch (IOException e) {
            throw new LaunchException("cannot start " + spec.name(), e);
        }
    }

    /** The running process. A pid from the file counts only if that process still names this node's data folder. */
    Optional<ProcessHandle> handle() {
        ProcessHandle own = child;
        if (own != null && !hasEnded(own)) {
            return Optional.of(own);
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(process -> process.info()
                            .arguments()
                            .filter(arguments -> List.of(arguments).contains(data().toString()))
                            .isPresent());
        } catch (NoSuchFileException | NumberFormatException neverStarted) {
            return Optional.empty();
        } catch (IOException e) {
            throw new LaunchException("cannot read " + pidFile(), e);
        }
    }

    /**
     * Asks the system, so that every program gets the same answer at the same moment. A dying process loses its command
     * line long before it closes its files. Java takes it for alive until it is reaped, which an orphan may never be.
     */
    static boolean hasEnded(ProcessHandle process) {
        try {
            List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
            return (status.stream().anyMatch(line -> line.matches("State:\\s+[ZX].*"))
                            && status.stream().anyMatch(line -> line.matches("Threads:\\s+[01]")))
                    || !process.isAlive();
        } catch (IOException goneOrNotLinux) {
            return !process.isAlive();
        }
    }

    /**
     * The first and last lines since this program started the node, and the lines around each error. A bad flag is named
     * first, and a crash is named at the top of its stack trace.
     */
    String logExcerpt() {
        try (InputStream in = Files.newInputStream(log())) {
            in.skipNBytes(logStart);
            List<String> lines = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            List<String> quoted = new ArrayList<>();
            for (int i = 0; i < lines.size(); i++) {
                List<String> next = lines.subList(i, Math.min(lines.size(), i + EXCERPT_LINES + 1));
                if (i < EXCERPT_LINES
                        || next.size() <= EXCERPT_LINES
                        || next.stream().anyMatch(NodeProcess::isError)) {
                    quoted.add(lines.get(i));
                } else if (!quoted.getLast().equals("...")) {
                    quoted.add("...");
                }
            }
            return String.join("\n", quoted);
        } catch (IOException e) {
            return "(no log: " + e + ")";
        }
    }

    private static boolean isError(String line) {
        return line.contains(" ERROR ") || line.startsWith("\t");
    }
}
