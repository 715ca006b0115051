package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonPointer;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The text of a transaction that has been read, with a hole for each of its values. Another text that differs only in
 * those holes is the same program, so only its values have to be read.
 */
final class Template {
    /** @param argument the number of the argument that it holds */
    private record Hole(int start, int end, int argument, Literal.Kind kind, boolean takesNull) {}

    private final byte[] text;
    /** The holes are in the order of the text. */
    private final Hole[] holes;

    private final TransactionRequest.Terms terms;
    private final Prepared program;

    /** The text must be UTF-8 with no byte order mark, and the one that the literals were found in. */
    Template(byte[] text, List<Literal> literals, TransactionRequest.Terms terms, Prepared program) {
        Map<JsonPointer, Integer> starts = Json.scalarStarts(text);
        List<Hole> found = new ArrayList<>();
        for (Literal literal : literals) {
            JsonPointer place = literal.place().pointer();
            int start = starts.getOrDefault(place, -1);
            boolean takesNull = !ProgramReader.nullMayMeanAbsent(place.last().getMatchingProperty());
            found.add(new Hole(start, Scalars.end(text, start), found.size(), literal.kind(), takesNull));
        }
        this.text = text;
        this.holes = found.stream().sorted(Comparator.comparingInt(Hole::start)).toArray(Hole[]::new);
        this.terms = terms;
        this.program = program;
    }

    int bytes() {
        return text.length;
    }

    /** Null unless the text fits. One with a bad value does not, so that the ordinary reader finds and explains it. */
    @Nullable
    TransactionRequest read(byte[] other) {
        List<Value> values = values(other);
        return values == null ? null : new TransactionRequest(terms, program, Arguments.of(values), Map.of());
    }

    @Nullable
    List<Value> values(byte[] other) {
        if (!same(0, holes.length == 0 ? text.length : holes[0].start, other, 0)) {
            return null;
        }
        int[] bounds = findHoles(other);
        if (bounds == null) {
            return null;
        }
        Value[] values = new Value[holes.length];
        try {
            for (int i = 0; i < holes.length; i++) {
                Value value = Scalars.read(other, bounds[2 * i], bounds[2 * i + 1], holes[i].kind);
                if (value instanceof Value.Null && !holes[i].takesNull) {
                    return null;
                }
                values[holes[i].argument] = value;
            }
        } catch (Failure badValue) {
            return null;
        }
        return Arrays.asList(values);
    }

    /** The start and end of each hole in the other text, or null if what lies between them differs. */
    private int @Nullable [] findHoles(byte[] other) {
        int[] bounds = new int[2 * holes.length];
        int at = holes.length == 0 ? text.length : holes[0].start;
        for (int i = 0; i < holes.length; i++) {
            int end = Scalars.end(other, at);
            int nextHole = i + 1 < holes.length ? holes[i + 1].start : text.length;
            if (end < 0 || !same(holes[i].end, nextHole, other, end)) {
                return null;
            }
            bounds[2 * i] = at;
            bounds[2 * i + 1] = end;
            at = end + nextHole - holes[i].end;
        }
        return at == other.length ? bounds : null;
    }

    private boolean same(int from, int to, byte[] other, int at) {
        return to - from <= other.length - at && Arrays.equals(text, from, to, other, at, at + to - from);
    }
}
