package io.twinlog.client.core;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.ProgramEncoder;

/** A program that is within the limits, with the facts about it that each call needs. */
public final class Statement {
    private final Program program;
    private final Command.ProgramRef inline;
    private final int bytes;
    private final int steps;
    private final boolean mayWrite;
    private final boolean reused;

    /** Throws a {@link io.twinlog.protocol.Failure} past a limit. A reused one is prepared on each connection. */
    public Statement(Program program, boolean reused) {
        this.program = program;
        this.inline = new Command.ProgramRef(0, program);
        this.bytes = ProgramEncoder.encode(program).length;
        this.steps = reused ? program.allSteps().size() : 0;
        this.mayWrite = program.mayWrite();
        this.reused = reused;
    }

    public Program program() {
        return program;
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
