package io.twinlog.transactions.execute;

import io.twinlog.protocol.program.Program;

/** A program that came whole with its call. */
final class InlineProgram extends ProgramSource {
    private final Program program;
    private final InlinePlans shared;
    private final long heapBytes;

    InlineProgram(Program program, InlinePlans shared) {
        this.program = program;
        this.shared = shared;
        this.heapBytes = ProgramWeight.ofSteps(program.steps());
    }

    @Override
    Plan planFor(Workspace workspace, CallFrame frame) {
        Plan plan = shared.find(program, heapBytes, workspace, frame);
        if (plan != null) {
            return plan;
        }
        frame.noteCompiled(heapBytes);
        return Compiler.compile(program, workspace);
    }

    @Override
    public Program program() {
        return program;
    }

    @Override
    public boolean mayWrite() {
        return program.mayWrite();
    }
}
