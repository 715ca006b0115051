package io.twinlog.client.internal;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A program that is within the limits, with the facts about it that each call needs. */
public final class Statement {
    private final Program program;
    private final Command.ProgramRef inline;
    /** The steps after its last check, by their numbers. Only they have results. */
    private final List<Step> answering;

    private final int bytes;
    private final int steps;
    private final boolean mayWrite;
    private final boolean reused;
    private final boolean hasHandles;

    /** Made on first use. Threads may race to do it, and get equal strings. */
    private @Nullable String kind;

    private record Judged(Schema schema, boolean mayWriteDisk) {}

    /** Likewise. */
    private @Nullable Judged judged;

    /** Throws a {@link io.twinlog.protocol.Failure} past a limit. A reused one is prepared on each connection. */
    public Statement(Program program, boolean reused) {
        this(program, reused, false);
    }

    /** @param hasHandles whether its steps are just as a builder made them, and not made or rewritten by a caller */
    public Statement(Program program, boolean reused, boolean hasHandles) {
        this.hasHandles = hasHandles;
        this.program = program;
        this.inline = new Command.ProgramRef(0, program);
        this.bytes = ProgramEncoder.sizeOf(program);
        List<Step> all = program.allSteps();
        int first = all.size();
        while (first > 0 && !(all.get(first - 1) instanceof Step.Check)) {
            first--;
        }
        this.answering = all.subList(first, all.size());
        this.steps = reused ? all.size() : 0;
        this.mayWrite = program.mayWrite();
        this.reused = reused;
    }

    /** The names of its tables. Programs that have the same are likely to wait for the same things. */
    String kind() {
        if (kind == null && program.steps().size() == 1 && program.steps().get(0) instanceof Step.OnTable only) {
            kind = only.table();
        } else if (kind == null) {
            kind = program.allSteps().stream()
                    .filter(Step.OnTable.class::isInstance)
                    .map(step -> ((Step.OnTable) step).table())
                    .distinct()
                    .collect(Collectors.joining(" "));
        }
        return kind;
    }

    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place.
    boolean mayWriteDisk(Schema schema) {
        if (!mayWrite) {
            return false;
        }
        Judged known = judged;
        if (known == null || known.schema != schema) {
            boolean mayWriteDisk = false;
            for (Step step : program.allSteps()) {
                mayWriteDisk |= step instanceof Step.OnTable write
                        && write.writes()
                        && schema.find(write.table())
                                .filter(table -> table.definition().storage() == Storage.DISK)
                                .isPresent();
            }
            known = new Judged(schema, mayWriteDisk);
            judged = known;
        }
        return known.mayWriteDisk;
    }

    public Program program() {
        return program;
    }

    /** The statement of a larger program, in which this one's steps keep their numbers. */
    public Statement within(Program larger, boolean largerIsReused) {
        return new Statement(larger, largerIsReused, hasHandles);
    }

    /** Whether the result of this number may come from that step, or from one that is just the same. */
    public boolean answersFor(int number, @Nullable Step step) {
        return !hasHandles || (number < answering.size() && Objects.equals(answering.get(number), step));
    }

    public Command.ProgramRef inline() {
        return inline;
    }

    public int bytes() {
        return bytes;
    }

    public boolean mayWrite() {
        return mayWrite;
    }

    /** Counted only if it is reused. */
    int steps() {
        return steps;
    }

    public boolean reused() {
        return reused;
    }
}
