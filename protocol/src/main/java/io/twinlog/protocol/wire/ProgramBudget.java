package io.twinlog.protocol.wire;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;

/** Holds one program to its limits as it is written or read, so that neither stack nor heap can run out. */
final class ProgramBudget {
    private int steps;
    private int terms;

    /** A step outside any branch has depth one. */
    void step(int depth) {
        Failure.checkLimit(++steps, Limits.STEPS, "or more steps in a program");
        Failure.checkLimit(depth - 1, Limits.NESTING, "or more branches inside one another");
    }

    /** An expression or condition that is part of no other has depth one. */
    void term(int depth) {
        Failure.checkLimit(++terms, Wire.PROGRAM_TERMS, "or more expressions and conditions in a program");
        Failure.checkLimit(depth, Limits.NESTING, "or more levels of nesting in an expression or condition");
    }

    static void columns(int count) {
        // One more is the time to live.
        if (count > Limits.COLUMNS + 1) {
            Failure.checkLimit(count, Limits.COLUMNS, "columns in a step");
        }
    }
}
