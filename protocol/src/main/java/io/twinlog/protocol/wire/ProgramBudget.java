package io.twinlog.protocol.wire;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Expression;

/** Holds one program to its limits as it is written or read, so that neither stack nor heap can run out. */
final class ProgramBudget {
    // What the record of a keyed request adds to a program.
    private static final int RECORD_STEPS = 6;
    private static final int RECORD_TERMS = 32;

    private int steps;
    private int terms;
    private boolean keepsRecord;

    /** A step outside any branch has depth one. */
    void step(int depth) {
        steps++;
        checkCounts(true);
        Failure.checkLimit(depth - 1, Limits.NESTING, "or more branches inside one another");
    }

    /** An expression or condition that is part of no other has depth one. */
    void term(int depth) {
        terms++;
        checkCounts(true);
        Failure.checkLimit(depth, Limits.NESTING, "or more levels of nesting in an expression or condition");
    }

    Expression.Context note(Expression.Context term) {
        keepsRecord |= term == Expression.Context.RESULTS;
        return term;
    }

    /** Runs after each list of steps. Only the end of the program shows whether it has a record. */
    void endSteps(int depth) {
        checkCounts(keepsRecord || depth > 1);
    }

    private void checkCounts(boolean withRecord) {
        if (steps > Limits.STEPS + (withRecord ? RECORD_STEPS : 0)) {
            Failure.checkLimit(Limits.STEPS + 1, Limits.STEPS, "or more steps in a program");
        }
        if (terms > Wire.PROGRAM_TERMS + (withRecord ? RECORD_TERMS : 0)) {
            Failure.checkLimit(
                    Wire.PROGRAM_TERMS + 1, Wire.PROGRAM_TERMS, "or more expressions and conditions in a program");
        }
    }

    static void columns(int count) {
        // One more is the time to live.
        if (count > Limits.COLUMNS + 1) {
            Failure.checkLimit(count, Limits.COLUMNS, "columns in a step");
        }
    }
}
