package io.twinlog.ports;

/** Keeps one background job to the time that calls and the log can spare. It is for one thread. */
public interface Pace {
    Pace UNLIMITED = new Pace() {
        @Override
        public long restNanos() {
            return 0;
        }

        @Override
        public void charge(long nanos) {}
    };

    /** For how long the job must wait before its next step. Under any load that is a bounded multiple of its last charge. */
    long restNanos();

    /** Counts work that was just done, or is about to be. */
    void charge(long nanos);
}
