package io.twinlog.server.activity;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@link Top}. All but the samples are estimates for a second.
 *
 * @param work about how long it took, counted in rows read
 * @param samples how many runs the estimates rest on
 */
public record Load(
        Subject of,
        double calls,
        double reads,
        double writes,
        double ranges,
        double lockWaits,
        double work,
        long samples) {
    /** Each list sets only the parts that it tells apart. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Subject(
            @Nullable String credential,
            @Nullable String client,
            @Nullable String address,
            @Nullable String program,
            @Nullable String table,
            @Nullable String key) {
        static final Subject ALL = new Subject(null, null, null, null, null, null);
    }

    static final Load NONE = new Load(Subject.ALL, 0, 0, 0, 0, 0, 0, 0);

    Load as(Subject subject) {
        return new Load(subject, calls, reads, writes, ranges, lockWaits, work, samples);
    }

    Load plus(Load other) {
        return new Load(
                of,
                calls + other.calls,
                reads + other.reads,
                writes + other.writes,
                ranges + other.ranges,
                lockWaits + other.lockWaits,
                work + other.work,
                samples + other.samples);
    }

    /** Sums up loads by their subjects. */
    static final class Sums {
        private final Map<Subject, Load> bySubject = new HashMap<>();

        void add(Load load) {
            bySubject.merge(load.of, load, Load::plus);
        }

        Sums addAll(Collection<Load> loads) {
            loads.forEach(this::add);
            return this;
        }

        List<Load> busiest(int limit, int leastSamples) {
            return bySubject.values().stream()
                    .filter(load -> load.samples >= leastSamples)
                    .sorted(Comparator.comparingDouble(Load::work).reversed())
                    .limit(limit)
                    .toList();
        }
    }
}
