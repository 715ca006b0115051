package io.twinlog.bench.wave;

import io.twinlog.bench.wave.DeviceCall.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Every state that one device may be in during one epoch, once calls on it have had an unknown or erased outcome. Each of
 * those may have run before any later answer, or never.
 */
final class Possibilities {
    /** A copy of one attempt, since its call changes when it is sent again. */
    private record Unseen(Kind kind, long connection, Tenancy tenancy, int topic) {
        DeviceState appliedTo(DeviceState state) {
            return state.after(kind, connection, tenancy, topic);
        }
    }

    /** @param admission the unseen call that made its owner, if one did */
    private record Possibility(DeviceState state, @Nullable Unseen admission) {}

    private final List<Unseen> admissions = new ArrayList<>();
    private final Map<Long, List<Unseen>> byOwner = new HashMap<>();

    /** Empty until an answer has been judged here. */
    private Set<Possibility> afterLastAnswer = Set.of();

    void mayHaveRun(DeviceCall call) {
        Unseen unseen = new Unseen(call.kind, call.connection, call.tenancy, call.topic);
        (call.kind == Kind.ADMIT ? admissions : byOwner.computeIfAbsent(call.connection, _ -> new ArrayList<>()))
                .add(unseen);
    }

    /**
     * Returns whether any state explains the answer, and keeps only those that do.
     *
     * @param answered what the earlier answers alone imply
     */
    boolean narrowTo(DeviceCall call, DeviceState answered) {
        List<Possibility> fitting = reachable(answered).stream()
                .filter(possible -> possible.state.explains(call))
                .toList();
        // An admission runs only once.
        Unseen shown = fitting.isEmpty() ? null : fitting.getFirst().admission;
        if (shown != null && fitting.stream().allMatch(possible -> shown.equals(possible.admission))) {
            admissions.remove(shown);
        }
        afterLastAnswer =
                fitting.stream().map(possible -> after(call, possible)).collect(Collectors.toSet());
        return !fitting.isEmpty();
    }

    private static Possibility after(DeviceCall call, Possibility before) {
        if (!call.answer().applied()) {
            return before;
        }
        return new Possibility(
                before.state.after(call.kind, call.connection, call.tenancy, call.topic),
                call.kind == Kind.SUBSCRIBE ? before.admission : null);
    }

    private Set<Possibility> reachable(DeviceState answered) {
        Queue<Possibility> found =
                new ArrayDeque<>(afterLastAnswer.isEmpty() ? Set.of(new Possibility(answered, null)) : afterLastAnswer);
        admissions.forEach(admission -> found.add(new Possibility(admission.appliedTo(answered), admission)));
        Set<Possibility> all = new HashSet<>();
        for (Possibility next = found.poll(); next != null; next = found.poll()) {
            if (all.add(next)) {
                for (Unseen unseen : byOwner.getOrDefault(next.state.owner(), List.of())) {
                    found.add(new Possibility(unseen.appliedTo(next.state), next.admission));
                }
            }
        }
        return all;
    }
}
