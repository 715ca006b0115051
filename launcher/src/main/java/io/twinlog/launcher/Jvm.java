package io.twinlog.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Starts Java processes with the flags of the {@code .jvm} files, which the {@code twinlog} script reads too. */
public final class Jvm {
    private Jvm() {}

    /** Those of a node, beyond the flags that every process gets. */
    static List<String> serverFlags(boolean crowded) {
        return Stream.concat(flags("server.jvm").stream(), crowded ? flags("crowded.jvm").stream() : Stream.of())
                .toList();
    }

    /** The flags for the start cache that the {@code twinlog} script has found. An agent would miss the cached classes. */
    static List<String> cacheFlags(List<String> others) {
        String cache = System.getenv("TWINLOG_NODE_CACHE");
        // The JVM ignores the cache if the class path also has the test tools, which lie in another folder.
        return cache == null || others.stream().anyMatch(flag -> flag.startsWith("-javaagent"))
                ? List.of()
                : List.of(
                        "-XX:AOTCache=" + cache,
                        "-Xlog:aot*=off,cds*=off",
                        "-cp",
                        Path.of(cache).resolveSibling("lib") + "/*");
    }

    /** A process on this JVM's class path. */
    public static ProcessBuilder process(
            List<String> prefix, List<String> jvmFlags, String mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>(prefix);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(flags("common.jvm"));
        command.addAll(jvmFlags);
        command.add(mainClass);
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        // Not an argument, because Java reads only the first 4 KiB of another process's command line.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        // RocksDB's threads would each keep their own heap of freed memory. With fewer, its readers queue for them.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "8");
        // Otherwise glibc keeps freed blocks of up to 32 MiB in each of those heaps.
        builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "262144");
        return builder;
    }

    private static List<String> flags(String file) {
        try (InputStream in = Objects.requireNonNull(Jvm.class.getResourceAsStream(file), file)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new LaunchException("cannot read " + file, e);
        }
    }
}
