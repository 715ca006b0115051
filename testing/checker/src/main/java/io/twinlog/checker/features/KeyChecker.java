package io.twinlog.checker.features;

import io.twinlog.checker.features.KeyChecker.Answer;
import io.twinlog.checker.history.Stamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request with an idempotency key runs at most once, and each repeat gets the first answer. In memory, that holds for each epoch. */
public final class KeyChecker {
    /** @param earlierRuns what the request found in the row in which it counts its runs */
    public record Answer(long key, boolean onDisk, long earlierRuns, Stamp stamp) {}

    private record Request(long key, long epoch) {}

    private KeyChecker() {}

    /** @param runs for each key, as its row has them at the end */
    public static List<String> check(Collection<Answer> answers, Map<Long, Long> runs) {
        List<String> problems = new ArrayList<>();
        Map<Request, Answer> firsts = new HashMap<>();
        for (Answer answer : answers) {
            Answer first = firsts.computeIfAbsent(
                    new Request(
                            answer.key(), answer.onDisk() ? 0 : answer.stamp().epoch()),
                    _ -> answer);
            if (answer.earlierRuns() > 0) {
                problems.add("a request ran again: " + answer);
            } else if (!first.equals(answer)) {
                problems.add("a repeat got another answer: " + first + ", then " + answer);
            } else if (answer.onDisk() && !runs.containsKey(answer.key())) {
                problems.add("an answered request left no row: " + answer);
            }
        }
        runs.forEach((key, count) -> {
            if (count > 1) {
                problems.add("the request with the key " + key + " ran " + count + " times");
            }
        });
        return problems;
    }
}
