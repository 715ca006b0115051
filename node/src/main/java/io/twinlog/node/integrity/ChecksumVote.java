package io.twinlog.node.integrity;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts the seats' values by witness. Seats that agree and have one origin are one witness. */
final class ChecksumVote<T> {
    /** The origin of a copy that may have come from any seat. */
    static final String UNKNOWN_ORIGIN = "";

    private final Map<T, List<String>> origins = new LinkedHashMap<>();
    private int absent;

    ChecksumVote(int seats) {
        absent = seats;
    }

    void add(T value, String origin) {
        origins.computeIfAbsent(value, _ -> new ArrayList<>()).add(origin);
        absent--;
    }

    boolean isComplete() {
        return absent == 0;
    }

    boolean isSplit() {
        return origins.size() > 1;
    }

    int seatsFor(T value) {
        return origins.getOrDefault(value, List.of()).size();
    }

    /** The value that at least two witnesses have, if they are a majority whatever the absent seats would say. */
    Optional<T> winner() {
        long all = absent
                + origins.values().stream().mapToLong(ChecksumVote::witnesses).sum();
        return origins.entrySet().stream()
                .filter(side -> witnesses(side.getValue()) > Math.max(1, all / 2))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private static long witnesses(List<String> side) {
        return Math.max(
                1,
                side.stream()
                        .filter(origin -> !origin.equals(UNKNOWN_ORIGIN))
                        .distinct()
                        .count());
    }
}
