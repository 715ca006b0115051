package io.twinlog.faults.report;

import io.twinlog.bench.load.Figures;
import io.twinlog.faults.report.Chart.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** One HTML file with no scripts: the verdict, the charts, and each fault. */
public final class Page {
    private static final String BLUE = "#0969da";
    private static final String ORANGE = "#bc4c00";
    private static final String PURPLE = "#8250df";
    private static final String TEMPLATE = """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><title>Twinlog fault run</title>
            <style>
            body { font: 15px system-ui, sans-serif; max-width: 1200px; margin: 1em auto; padding: 0 1em }
            text { font-size: 12px; fill: #444 }
            polyline { fill: none; stroke-width: 1.3 }
            .grid { stroke: #e4e4e4 }
            .fault { stroke: #cf222e; stroke-opacity: .25; stroke-width: 2 }
            td { padding: 2px 14px 2px 0; vertical-align: top; white-space: nowrap }
            td:last-child { white-space: pre-wrap; overflow-wrap: anywhere }
            .PASSED { color: #1a7f37 } .FAILED { color: #cf222e } .SKIPPED { color: #777 }
            </style>
            <h1>Twinlog fault run: <span class="%1$s">%1$s</span></h1>
            <p>%2$s Red lines are faults and repairs; point at one to read it.</p>
            %3$s
            <h2>Results</h2><table>%4$s</table>
            <h2>Faults</h2><table>%5$s</table>
            </html>
            """;

    private Page() {}

    public static String of(Chronicle run, String setting) {
        String results = run.results().stream()
                .map(result -> "<tr><td class='%1$s'>%1$s<td>%2$s<td>%3$.0f to %4$.0f s<td>%5$s\n"
                        .formatted(
                                result.state(),
                                escape(result.name()),
                                result.from(),
                                result.until(),
                                escape(result.detail())))
                .collect(Collectors.joining());
        String faults = run.events().stream()
                .sorted(Comparator.comparingDouble(Chronicle.Event::time))
                .map(event -> "<tr><td>%.1f s<td>%s\n".formatted(event.time(), escape(event.text())))
                .collect(Collectors.joining());
        return TEMPLATE.formatted(run.passed() ? "PASSED" : "FAILED", escape(setting), charts(run), results, faults);
    }

    private static String charts(Chronicle run) {
        double end = run.now();
        List<Chronicle.Event> faults = run.events();
        String charts = new Chart("Wave transactions a second")
                        .line("committed", BLUE, series(run, Figures::committedPerSecond))
                        .line("failed", ORANGE, series(run, Figures::failed))
                        .linear(end, faults)
                + new Chart("Latency, ms")
                        .line("p50", BLUE, latencies(run, Figures::p50Ms))
                        .line("p99", ORANGE, latencies(run, Figures::p99Ms))
                        .line(
                                "disk and mixed p99",
                                PURPLE,
                                latencies(run, one -> one.disk().p99Ms()))
                        .logarithmic(end, faults)
                + new Chart("Longest time with no commit, ms")
                        .line("wave", BLUE, series(run, Figures::maxGapMs))
                        .line(
                                "disk and mixed",
                                PURPLE,
                                series(run, one -> one.disk().maxGapMs()))
                        .logarithmic(end, faults)
                + new Chart("Epoch").line("", BLUE, steps(run.epochs(), end)).linear(end, faults);
        if (run.memory().isEmpty()) {
            return charts;
        }
        Chart memory = new Chart("Resident memory of each node, MB");
        run.memory().stream()
                .collect(Collectors.groupingBy(
                        Chronicle.Memory::node,
                        TreeMap::new,
                        Collectors.mapping(
                                sample -> new Point(sample.time(), sample.residentBytes() / 1e6), Collectors.toList())))
                .values()
                .forEach(points -> memory.line("", BLUE, points));
        return charts + memory.linear(end, faults);
    }

    private static List<Point> series(Chronicle run, ToDoubleFunction<Figures> value) {
        return run.seconds().stream()
                .map(second -> new Point(second.time(), value.applyAsDouble(second.figures())))
                .toList();
    }

    /** A second with no answer has no latency. */
    private static List<Point> latencies(Chronicle run, ToDoubleFunction<Figures> value) {
        return series(run, value).stream().filter(point -> point.value() > 0).toList();
    }

    private static List<Point> steps(List<Chronicle.Epoch> epochs, double end) {
        List<Point> points = new ArrayList<>();
        for (int i = 0; i < epochs.size(); i++) {
            points.add(new Point(epochs.get(i).time(), (double) epochs.get(i).number()));
            points.add(new Point(i + 1 < epochs.size() ? epochs.get(i + 1).time() : end, (double)
                    epochs.get(i).number()));
        }
        return points;
    }

    static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
}
