package io.twinlog.peers;

import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LaunchException;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The server processes of one store. */
public final class Servers implements AutoCloseable {
    private static final Duration START_LIMIT = Duration.ofMinutes(1);

    private final Path folder;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    public Servers(Path folder) {
        this.folder = folder;
    }

    /** A new folder for this node, which also holds its log. */
    public Path folderOf(int node) {
        try {
            return Files.createDirectories(folder.resolve("n" + (node + 1)));
        } catch (IOException e) {
            throw new LaunchException("cannot create a folder in " + folder, e);
        }
    }

    public void start(int node, ProcessBuilder builder) {
        try {
            processes.add(builder.redirectErrorStream(true)
                    .redirectOutput(folderOf(node).resolve("log").toFile())
                    .start());
        } catch (IOException e) {
            throw new LaunchException("cannot run " + builder.command().getFirst() + "; is it on the PATH?", e);
        }
    }

    /**
     * Starts a JVM for each node, whose heap is touched before it is timed. Its arguments are the first port, the number
     * of nodes, its own number from zero, its folder, and then the further ones.
     *
     * @param dataBytes the heap that the rows and the log need, beyond a gigabyte
     */
    void startJvms(
            Class<?> main, int nodes, int firstPort, long dataBytes, List<String> ownFlags, List<Integer> further) {
        long megabytes = 1024 + (dataBytes >> 20);
        List<String> flags = new ArrayList<>(List.of(
                "-Xms" + megabytes + "m",
                "-Xmx" + megabytes + "m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages",
                "-XX:ParallelGCThreads=4",
                "-Djava.net.preferIPv4Stack=true"));
        flags.addAll(ownFlags);
        for (int node = 0; node < nodes; node++) {
            List<String> arguments = Stream.concat(Stream.of(firstPort, nodes, node, folderOf(node)), further.stream())
                    .map(String::valueOf)
                    .toList();
            start(node, Jvm.process(List.of(), flags, main.getName(), arguments));
        }
    }

    public void await(BooleanSupplier ready) {
        BooleanSupplier oneExited = () -> !processes.stream().allMatch(Process::isAlive);
        if (!Waiting.until(() -> oneExited.getAsBoolean() || ready.getAsBoolean(), START_LIMIT)
                || oneExited.getAsBoolean()) {
            throw new LaunchException("the servers did not start; see the logs in " + folder);
        }
    }

    public List<ProcessHandle> handles() {
        return processes.stream().map(Process::toHandle).toList();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
