package io.twinlog.faults;

import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.History;
import io.twinlog.faults.report.Chronicle;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Faults that somebody else injected. Each line is a Unix time and then {@code down ADDRESS...}, {@code up
 * ADDRESS...}, {@code end}, or any other words, which only go on the page.
 */
record FaultLog(List<Line> lines) {
    private static final Pattern LINE = Pattern.compile("([0-9]{1,10}(?:\\.[0-9]{1,9})?)\\s+(\\S.*)");

    record Line(Instant time, List<String> words) {}

    static FaultLog parse(List<String> text, List<String> seats) {
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < text.size(); i++) {
            if (text.get(i).isBlank()) {
                continue;
            }
            Matcher match = LINE.matcher(text.get(i).strip());
            if (!match.matches()) {
                throw new IllegalArgumentException(
                        "line " + (i + 1) + " of the fault log is not a Unix time and words");
            }
            long nanos = new BigDecimal(match.group(1)).movePointRight(9).longValue();
            List<String> words = List.of(match.group(2).split("\\s+"));
            if (List.of("down", "up").contains(words.getFirst())
                    && !seats.containsAll(words.subList(1, words.size()))) {
                throw new IllegalArgumentException(
                        "line " + (i + 1) + " of the fault log names a seat that is not among " + seats);
            }
            lines.add(new Line(Instant.EPOCH.plusNanos(nanos), words));
        }
        lines.sort(Comparator.comparing(Line::time));
        return new FaultLog(lines);
    }

    static boolean endsTheRun(List<String> text) {
        return text.stream().anyMatch(line -> line.matches("\\S+\\s+end\\s*"));
    }

    void copyTo(Chronicle chronicle, History history) {
        Map<String, Long> downSince = new LinkedHashMap<>();
        for (Line line : lines) {
            long nanos = chronicle.nanosAt(line.time());
            chronicle.faultAt(nanos / 1e9, String.join(" ", line.words()));
            for (String seat : line.words().subList(1, line.words().size())) {
                if (line.words().getFirst().equals("down")) {
                    downSince.putIfAbsent(seat, nanos);
                } else if (line.words().getFirst().equals("up") && downSince.containsKey(seat)) {
                    history.add(new Downtime(seat, downSince.remove(seat), nanos));
                }
            }
        }
        downSince.forEach((seat, since) -> history.add(new Downtime(seat, since, Long.MAX_VALUE)));
    }
}
