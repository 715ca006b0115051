package io.twinlog.core.integrity;

import io.twinlog.protocol.Storage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts the seats' values by witness. Seats that agree and have one origin are one witness. */
final class Vote<T> {
    /** The origin of a copy that may have come from any seat. */
    static final String UNKNOWN_ORIGIN = "";

    private final Map<T, List<String>> origins = new LinkedHashMap<>();
    private int absent;

    Vote(int seats) {
        absent = seats;
    }

    /** Below feature level 5 no seat tells its origin, so any disk may be a copy of another. */
    static String originOf(String seat, Storage storage, @Nullable String told) {
        return told != null ? told : storage == Storage.DISK ? UNKNOWN_ORIGIN : seat;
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
        long all = absent + origins.values().stream().mapToLong(Vote::witnesses).sum();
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
