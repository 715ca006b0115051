package io.twinlog.server.port;

import java.util.function.IntConsumer;

/**
 * Threads that take turns at the loop's work, so that each can fill its own cache for a part while another runs the
 * part before. The node still has one thread at a time, and the same effects in the same order as with none.
 */
public interface Crew {
    /** The loop alone. */
    Crew NONE = new Crew() {
        @Override
        public int size() {
            return 1;
        }

        @Override
        public void relay(int parts, WarmUp warmUp, IntConsumer run) {
            for (int part = 0; part < parts; part++) {
                warmUp.warm(0, part);
                run.accept(part);
            }
        }
    };

    /** It must change nothing but what belongs to its member, and may see the node in any state, even half changed. */
    @FunctionalInterface
    interface WarmUp {
        /** @param member below {@link #size}; no two threads use one number at once */
        void warm(int member, int part);
    }

    /** The loop included. */
    int size();

    /**
     * Runs the parts in order, one at a time, each seeing all that came before it. Returns when all have run, and throws
     * what a part threw. A part's warm-up may be skipped, overlap any run, or outlast this call.
     */
    void relay(int parts, WarmUp warmUp, IntConsumer run);
}
