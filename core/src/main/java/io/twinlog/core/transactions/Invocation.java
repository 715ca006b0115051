package io.twinlog.core.transactions;

import io.twinlog.protocol.ByteSink;

/** A call of a program that has left its worker. */
public record Invocation(ProgramSource program, byte[] arguments, String principal) {
    public long heapBytes() {
        return Operation.WAITING_BYTES + arguments.length + program.ownBytes();
    }

    /** Whether its plan is kept, so that loading it twice does not compile it twice. */
    public boolean isPrepared() {
        return program instanceof PreparedProgram;
    }

    public void loadInto(Frame frame, Workspace workspace) {
        frame.load(program, workspace, arguments, 0, arguments.length, principal);
    }

    /** @param frame the one of the thread that will run it */
    public Operation on(Frame frame) {
        return new Operation() {
            @Override
            public void run(Workspace workspace, ByteSink result) {
                loadInto(frame, workspace);
                try {
                    frame.run(workspace, result);
                } finally {
                    frame.unload();
                }
            }

            @Override
            public long heapBytes() {
                return Invocation.this.heapBytes();
            }
        };
    }
}
