package io.twinlog.checker.features;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** A token is served only within its rights, and never after their withdrawal was confirmed. */
public final class AccessChecker {
    /** Something that the first token of a credential might do. */
    public record Right(String credential, String action) {}

    /** A request that a node served. */
    public record Use(Right right, String node, Span span) {}

    private AccessChecker() {}

    public static List<String> check(Map<Right, Validity> rights, Collection<Use> uses) {
        List<String> problems = new ArrayList<>();
        for (Use use : uses) {
            Validity validity = rights.getOrDefault(use.right(), Validity.NONE);
            if (!validity.mayHoldDuring(use.span())) {
                problems.add("a token was served without the right: " + use + ", " + validity);
            }
        }
        return problems;
    }
}
