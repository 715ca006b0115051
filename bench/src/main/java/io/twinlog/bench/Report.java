package io.twinlog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.RateSearch;
import io.twinlog.bench.load.Strain;
import io.twinlog.bench.load.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The end of a benchmark. Failures and wrong answers are those of the whole of it, loading and warm-up included.
 *
 * @param notes further figures, by name
 * @param searchRuns every run that {@code --find-max} made, if it was given
 */
public record Report(
        Figures figures, long failed, long wrongAnswers, Map<String, Number> notes, List<RateSearch.Run> searchRuns) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Checks the tables, and tells the listener the first few of whatever went wrong. */
    public static Report afterChecking(Workload workload, Figures figures, Consumer<String> progress) {
        progress.accept("Checking the tables");
        workload.verify();
        workload.driver()
                .refusals()
                .forEach((code, message) -> progress.accept("Some attempts met " + code.label() + ": " + message));
        Findings failures = workload.driver().failures();
        failures.examples().forEach(example -> progress.accept("failed: " + example));
        workload.wrongAnswers().examples().forEach(example -> progress.accept("WRONG: " + example));
        return new Report(
                figures,
                failures.count(),
                workload.wrongAnswers().count(),
                new TreeMap<>(workload.notes()),
                workload.driver().searchRuns());
    }

    public int exitCode() {
        return wrongAnswers > 0 || figures.committed() == 0 ? 1 : 0;
    }

    public ObjectNode toJson() {
        ObjectNode json = JSON.createObjectNode()
                .put("committedPerSecond", Math.round(figures.committedPerSecond()))
                .put("p50Ms", figures.p50Ms())
                .put("p99Ms", figures.p99Ms())
                .put("p999Ms", figures.p999Ms())
                .put("maxMs", figures.maxMs())
                .put("maxGapMs", figures.maxGapMs())
                .put("failed", failed)
                .put("wrongAnswers", wrongAnswers)
                .put("refusals", figures.refusals())
                .put("seconds", Math.round(figures.seconds() * 100) / 100.0);
        figures.besides()
                .forEach((kind, flow) -> json.put(kind + "PerSecond", Math.round(flow.perSecond()))
                        .put(kind + "P50Ms", flow.p50Ms())
                        .put(kind + "P99Ms", flow.p99Ms())
                        .put(kind + "MaxGapMs", flow.maxGapMs()));
        put(json, figures.strain());
        notes.forEach(json::putPOJO);
        for (RateSearch.Run run : searchRuns) {
            ObjectNode entry = json.withArrayProperty("runs")
                    .addObject()
                    .put("rate", Math.round(run.figures().rate()))
                    .put("held", run.held())
                    .put("p99Ms", run.figures().p99Ms())
                    .put("worstSecondP99Ms", run.worstSecondP99Ms());
            put(entry, run.figures().strain());
        }
        return json;
    }

    private static void put(ObjectNode json, Strain strain) {
        json.put("lanePercent", Math.round(100 * strain.lane()))
                .put("clientPercent", Math.round(100 * strain.client()))
                .put("stealPercent", Math.round(1000 * strain.stolen()) / 10.0)
                .put("driverFull", strain.driverIsFull());
    }

    public String toText() {
        StringBuilder text = new StringBuilder();
        notes.forEach(
                (name, value) -> text.append(name).append(' ').append(value).append("   "));
        text.append('\n');
        figures.besides().forEach((kind, flow) -> text.append("%s: %s%n".formatted(kind, flow.summary())));
        text.append(figures.strain().summary()).append('\n');
        return text.append(
                        "%,.0f tx/s; p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms; longest gap %.0f ms; %,d failed; %,d wrong answers"
                                .formatted(
                                        figures.committedPerSecond(),
                                        figures.p50Ms(),
                                        figures.p99Ms(),
                                        figures.p999Ms(),
                                        figures.maxGapMs(),
                                        failed,
                                        wrongAnswers))
                .toString();
    }
}
