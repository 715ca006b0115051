package io.twinlog.bench.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What server processes have used so far. */
public final class Usage {
    private static final String PEAK_RESIDENT = "VmHWM:";
    private static final int USER_TICKS = 11;
    private static final int BUSIEST = 7;

    private Usage() {}

    public static double cpuSeconds(List<ProcessHandle> processes) {
        return processes.stream()
                        .map(process -> process.info().totalCpuDuration().orElseThrow())
                        .mapToLong(Duration::toMillis)
                        .sum()
                / 1e3;
    }

    /** Hundredths of a second of CPU for each thread, by its name and id, as Linux reports them. */
    public static Map<String, Long> threadTicks(ProcessHandle process) {
        Map<String, Long> ticks = new HashMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    String stat = Files.readString(thread.resolve("stat"));
                    int nameEnd = stat.lastIndexOf(')');
                    String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
                    ticks.put(
                            stat.substring(stat.indexOf('(') + 1, nameEnd) + "/" + thread.getFileName(),
                            Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1]));
                } catch (IOException threadEnded) {
                    // It is not among the busiest from now on.
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ticks;
    }

    /** The busiest threads since that reading, each with its share of a core. */
    public static String busiestThreads(ProcessHandle process, Map<String, Long> before, double seconds) {
        Map<String, Long> used = threadTicks(process);
        used.replaceAll((thread, ticks) -> ticks - before.getOrDefault(thread, 0L));
        return used.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(BUSIEST)
                .map(thread ->
                        "%s %.0f%%".formatted(thread.getKey().replaceAll("/\\d+$", ""), thread.getValue() / seconds))
                .collect(Collectors.joining(", "));
    }

    /** The most memory that the process has had resident, as Linux reports it. */
    public static long peakMegabytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith(PEAK_RESIDENT))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1_000_000)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
