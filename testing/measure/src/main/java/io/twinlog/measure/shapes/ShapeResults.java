package io.twinlog.measure.shapes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.bench.Report;
import io.twinlog.measure.shapes.ShapeOptions.Choice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Every run of a series. A shape's figures are those of its median run, or the slower of the two in the middle. */
public final class ShapeResults {
    private final Map<String, Choice> chosen;
    private final long seed;
    private final Map<String, List<Report>> runs = new LinkedHashMap<>();

    ShapeResults(Map<String, Choice> chosen, long seed) {
        this.chosen = chosen;
        this.seed = seed;
    }

    void add(String name, Report report) {
        List<Report> reports = runs.computeIfAbsent(name, _ -> new ArrayList<>());
        reports.add(report);
        reports.sort(Comparator.comparingDouble(ShapeResults::rate));
    }

    private static double rate(Report report) {
        return report.figures().committedPerSecond();
    }

    private Report median(String name) {
        List<Report> reports = Objects.requireNonNull(runs.get(name));
        return reports.get((reports.size() - 1) / 2);
    }

    private Stream<Report> all() {
        return runs.values().stream().flatMap(List::stream);
    }

    public int exitCode() {
        return all().mapToInt(Report::exitCode).max().orElseThrow();
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ObjectNode shapes = json.putObject("shapes");
        double worstRatio = 1;
        for (Map.Entry<String, List<Report>> entry : runs.entrySet()) {
            String name = entry.getKey();
            Choice choice = Objects.requireNonNull(chosen.get(name));
            ObjectNode shape = median(name).toJson().put("shape", choice.shape().toString());
            ArrayNode rates = shape.putArray("rates");
            entry.getValue().forEach(report -> rates.add(Math.round(rate(report))));
            String base = choice.base();
            if (base != null) {
                double highest = choice.shape().burstHeight * rate(median(name));
                double ratio = Math.round(1000 * highest / Math.max(1, rate(median(base)))) / 1000.0;
                shape.put("base", base).put("ratio", ratio);
                worstRatio = Math.min(worstRatio, ratio);
            }
            shapes.set(name, shape);
        }
        return json.put("worstRatio", worstRatio)
                .put("seed", seed)
                .put("failed", all().mapToLong(Report::failed).sum())
                .put("wrongAnswers", all().mapToLong(Report::wrongAnswers).sum());
    }

    public String toText() {
        ObjectNode json = toJson();
        String columns = "%-22s %10s %10s %8s %9s %7s %7s %6s  %s%n";
        StringBuilder text = new StringBuilder(columns.formatted(
                "shape", "tx/s", "worst run", "p99 ms", "CPU/100k", "B/item", "driver", "steal", "ratio"));
        for (Map.Entry<String, JsonNode> entry : json.path("shapes").properties()) {
            JsonNode shape = entry.getValue();
            text.append(columns.formatted(
                    entry.getKey(),
                    "%,d".formatted(shape.path("committedPerSecond").asLong()),
                    "%,d".formatted(shape.at("/rates/0").asLong()),
                    "%.1f".formatted(shape.path("p99Ms").asDouble()),
                    shape.path("cpuSecondsPer100k").asText(),
                    shape.path("bytesPerItem").asText(),
                    Math.max(
                                    shape.path("lanePercent").asInt(),
                                    shape.path("clientPercent").asInt()) + "%",
                    shape.path("stealPercent").asText() + "%",
                    shape.has("base")
                            ? "%.2f of %s"
                                    .formatted(
                                            shape.path("ratio").asDouble(),
                                            shape.path("base").asText())
                            : ""));
        }
        return text + "%s failed; %s wrong answers".formatted(json.path("failed"), json.path("wrongAnswers"));
    }
}
