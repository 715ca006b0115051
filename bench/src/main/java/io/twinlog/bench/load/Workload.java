package io.twinlog.bench.load;

import java.util.Map;

/** A loaded benchmark, ready to run any number of times. */
public interface Workload extends AutoCloseable {
    Driver driver();

    /** Waits for open calls, then compares the store's tables with what its answers imply. */
    void verify();

    default Findings wrongAnswers() {
        return driver().wrongAnswers();
    }

    /** Further figures for the report, by name. */
    Map<String, Number> notes();

    @Override
    void close();
}
