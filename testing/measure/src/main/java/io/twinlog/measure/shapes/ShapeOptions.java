package io.twinlog.measure.shapes;

import io.twinlog.bench.load.LoadOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which shapes to run. */
public final class ShapeOptions {
    private static final String ALL = "all";

    /** A shape to run, and the name of the one to compare it with. */
    record Choice(Shape shape, @Nullable String base) {}

    static final class Candidates implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Stream.concat(
                            Stream.of(ALL), Arrays.stream(NamedShape.values()).map(NamedShape::toString))
                    .iterator();
        }
    }

    @Option(
            names = "--shape",
            split = ",",
            paramLabel = "NAME",
            completionCandidates = Candidates.class,
            description = "Named shapes, each run with the one that it is compared with: ${COMPLETION-CANDIDATES}.")
    public List<String> names = new ArrayList<>();

    @Option(
            names = "--draws",
            paramLabel = "N",
            description = "Shapes to draw, from --seed and the seeds after it. Default: 1, or none with --shape.")
    public @Nullable Integer draws;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "How many times to run all the shapes in turn. Default: ${DEFAULT-VALUE}.")
    public int rounds = 1;

    /** By name, each after its base. Throws an {@link IllegalArgumentException} that names a bad option. */
    Map<String, Choice> choose(long seed) {
        int drawn = draws != null ? draws : names.isEmpty() ? 1 : 0;
        LoadOptions.require("--draws", drawn, names.isEmpty() ? 1 : 0, 1000);
        LoadOptions.require("--rounds", rounds, 1, 100);
        Map<String, Choice> chosen = new LinkedHashMap<>();
        for (String name : names) {
            List<NamedShape> matching = Arrays.stream(NamedShape.values())
                    .filter(shape -> name.equals(ALL) || name.equals(shape.toString()))
                    .toList();
            if (matching.isEmpty()) {
                throw new IllegalArgumentException(
                        "no shape is named " + name + "; choose from " + String.join(", ", new Candidates()));
            }
            matching.forEach(shape -> add(shape, chosen));
        }
        for (int i = 0; i < drawn; i++) {
            add(NamedShape.PLAIN, chosen);
            chosen.put("seed-" + (seed + i), new Choice(Shape.draw(seed + i), NamedShape.PLAIN.toString()));
        }
        return chosen;
    }

    private static void add(NamedShape shape, Map<String, Choice> chosen) {
        NamedShape base = shape.base;
        if (base != null) {
            add(base, chosen);
        }
        chosen.putIfAbsent(shape.toString(), new Choice(shape.shape(), base == null ? null : base.toString()));
    }
}
