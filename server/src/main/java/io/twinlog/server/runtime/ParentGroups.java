package io.twinlog.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The memory limits of this process's control groups of version 2. The JDK reports only that of the innermost. */
final class ParentGroups {
    private static final String VERSION_2 = "0::/";

    private ParentGroups() {}

    /** @param root that of the file system */
    static long lowestLimit(Path root) {
        Path top = root.resolve("sys/fs/cgroup");
        long lowest = Long.MAX_VALUE;
        for (String line : linesOf(root.resolve("proc/self/cgroup"))) {
            Path group = line.startsWith(VERSION_2) ? top.resolve(line.substring(VERSION_2.length())) : null;
            for (; group != null && group.startsWith(top); group = group.getParent()) {
                for (String limit : linesOf(group.resolve("memory.max"))) {
                    lowest = limit.equals("max") ? lowest : Math.min(lowest, Long.parseLong(limit));
                }
            }
        }
        return lowest;
    }

    /** A system without control groups, and a group without a limit on memory, lack these files. */
    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException _) {
            return List.of();
        }
    }
}
