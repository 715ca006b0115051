package io.twinlog.client;

import io.twinlog.client.internal.Statement;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Learns which read usually follows a get of one shape, so that both can share a round trip. That works if the second takes
 * all its values from the row that the first found. A function is given the second result only if it asks for exactly that read,
 * and the commit checks it like any other. Safe on any thread: a lost update of the counts only delays the learning.
 */
final class ReadAhead {
    private static final int TRUSTED_SCORE = 8;
    private static final int HIGHEST_SCORE = 64;

    /** So a guess must be right two times in three. */
    private static final int MISS_PENALTY = 2;

    private static final int READS_BETWEEN_SEARCHES = 16;

    /** An older result would make a conflict more likely than a trip of its own would. */
    private static final long FRESH_NANOS = 100 * Timing.MS;

    /**
     * @param columns of the first row, which are the arguments of the next read
     * @param joined makes both reads, from the arguments of the first. Null until the guess is first trusted
     */
    private record Guess(
            Statement next, List<String> columns, @Nullable Statement joined) {}

    private final Pieces pieces;
    private volatile @Nullable Guess guess;
    private int score;
    private int untilSearch;

    ReadAhead(Pieces pieces) {
        this.pieces = pieces;
    }

    /** Whether a shape is a get or a first page, with no condition. */
    static boolean suits(List<Step> steps) {
        Step only = steps.size() == 1 ? steps.get(0) : null;
        return (only instanceof Step.Row row && !row.writes() && row.expect() == null && arePlain(row.values()))
                || (only instanceof Step.Scan scan
                        && scan.selection().equals(Step.Selection.NONE)
                        && scan.from().isEmpty()
                        && scan.to().isEmpty()
                        && scan.after().isEmpty()
                        && arePlain(scan.prefix()));
    }

    private static boolean arePlain(Map<String, Expression> values) {
        return values.values().stream().allMatch(Expression.Argument.class::isInstance);
    }

    /** One round trip of one attempt, until the function has shown what it does next. */
    static final class Trip {
        private final Piece read;
        private final @Nullable ReadAhead learner;
        private final @Nullable Guess sent;
        private @Nullable Result first;
        private @Nullable Result ahead;
        private long answeredAt;

        Trip(Piece read, Predicate<String> mayReadAheadIn) {
            this.read = read;
            this.learner = read.readAhead();
            this.sent = learner == null ? null : learner.trusted(mayReadAheadIn);
        }

        boolean readsAhead() {
            return sent != null;
        }

        Piece toSend() {
            return sent == null ? read : new Piece(read.steps(), Objects.requireNonNull(sent.joined), read.arguments());
        }

        /** Returns the result of the read that was asked for. */
        Result onAnswer(Result whole, long nowNanos) {
            answeredAt = nowNanos;
            first = sent == null ? whole : whole.only(0);
            ahead = sent != null && whole.steps().size() > 1 ? whole.only(1) : null;
            return first;
        }

        void onFailure() {
            if (sent != null && learner != null) {
                learner.score = 0;
            }
        }

        /**
         * Returns the result of the function's next read, if this trip has brought it.
         *
         * @param next empty if the function has ended
         */
        @Nullable
        Result onNext(Piece next, Timing timing) {
            Row row = learner == null || first == null || first.names().isLate()
                    ? null
                    : first.rowOf(first.firstStep()).orElse(null);
            if (learner == null || row == null) {
                return null;
            }
            Guess tried = sent != null ? sent : learner.guess;
            boolean right = tried != null && foresaw(tried, row, next);
            learner.learn(right, read, row, next);
            return right && timing.now() - answeredAt < FRESH_NANOS ? ahead : null;
        }
    }

    private @Nullable Guess trusted(Predicate<String> tables) {
        Guess held = guess;
        return score >= TRUSTED_SCORE
                        && held != null
                        && held.joined != null
                        && tables.test(stepOf(held.next).table())
                ? held
                : null;
    }

    private static boolean foresaw(Guess guess, Row row, Piece next) {
        if (!guess.next.equals(next.statement())) {
            return false;
        }
        List<Value> arguments = next.argumentValues();
        try {
            for (int at = 0; at < arguments.size(); at++) {
                if (!arguments.get(at).equals(row.value(guess.columns.get(at)))) {
                    return false;
                }
            }
            return true;
        } catch (TwinlogException columnIsGone) {
            return false;
        }
    }

    private void learn(boolean right, Piece read, Row row, Piece next) {
        int changed = Math.max(0, Math.min(HIGHEST_SCORE, score + (right ? 1 : -MISS_PENALTY)));
        Guess held = guess;
        if (changed != score) {
            score = changed;
            if (changed >= TRUSTED_SCORE && held != null && held.joined == null) {
                guess = joined(read, held);
            }
        } else if (changed == 0 && next.readAhead() != null && untilSearch-- <= 0) {
            untilSearch = READS_BETWEEN_SEARCHES;
            guess = search(row, next);
        }
    }

    private static @Nullable Guess search(Row row, Piece next) {
        List<String> columns = new ArrayList<>();
        for (Value argument : next.argumentValues()) {
            String column = row.table().definition().columns().stream()
                    .map(Column::name)
                    .filter(name -> row.value(name).equals(argument))
                    .findFirst()
                    .orElse(null);
            if (column == null) {
                return null;
            }
            columns.add(column);
        }
        return new Guess(next.statement(), columns, null);
    }

    private Guess joined(Piece read, Guess held) {
        Step second = new Step.If(new Condition.Found(0), List.of(bind(stepOf(held.next), held.columns)), List.of());
        return new Guess(held.next, held.columns, pieces.kept(new Program(List.of(stepOf(read.statement()), second))));
    }

    private static Step.OnTable stepOf(Statement shape) {
        return (Step.OnTable) shape.program().steps().get(0);
    }

    private static Step bind(Step read, List<String> columns) {
        if (read instanceof Step.Row row) {
            return new Step.Row(row.operation(), row.table(), bind(row.values(), columns), null, null, false);
        }
        Step.Scan scan = (Step.Scan) read;
        return new Step.Scan(
                scan.table(),
                scan.index(),
                bind(scan.prefix(), columns),
                Map.of(),
                Map.of(),
                Map.of(),
                scan.limit(),
                false);
    }

    private static Map<String, Expression> bind(Map<String, Expression> values, List<String> columns) {
        Map<String, Expression> bound = new LinkedHashMap<>(values);
        bound.replaceAll(
                (name, value) -> new Expression.ColumnOf(0, columns.get(((Expression.Argument) value).index())));
        return bound;
    }
}
