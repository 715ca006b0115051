package io.twinlog.measure;

import io.twinlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Deals the cores that this process may use to the nodes. */
final class Pinning {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

    private Pinning() {}

    /** This process moves to the cores that are left, if any are. Otherwise a storm would slow the nodes by its own work. */
    static List<NodeSpec> apply(List<NodeSpec> nodes, int coresEach) {
        if (coresEach == 0) {
            return nodes;
        }
        try {
            List<String> cores = allowedCores();
            moveTo(cores.subList(coresEach * nodes.size(), cores.size()));
            return IntStream.range(0, nodes.size())
                    .mapToObj(node -> nodes.get(node)
                            .withPrefix(List.of(
                                    "taskset",
                                    "-c",
                                    String.join(",", cores.subList(node * coresEach, (node + 1) * coresEach)))))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line -> RANGE.matcher(line).results())
                .flatMapToInt(range -> IntStream.rangeClosed(
                        Integer.parseInt(range.group(1)),
                        Integer.parseInt(range.group(range.group(2) == null ? 1 : 2))))
                .mapToObj(Integer::toString)
                .toList();
    }

    private static void moveTo(List<String> cores) throws IOException {
        if (!cores.isEmpty()) {
            String self = Long.toString(ProcessHandle.current().pid());
            new ProcessBuilder("taskset", "-a", "-p", "-c", String.join(",", cores), self)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        }
    }
}
