package io.twinlog.faults.recorders;

import java.util.List;

/** Uses one feature from its construction on, and hands the record to a checker. */
interface Recorder {
    /** @param summary how much there was to judge */
    record Judgement(String summary, List<String> problems) {}

    /** Checks what must hold once failures have settled. The cluster is whole, and the loops still run. */
    default void settle() {}

    /** The cluster is whole, and the loops have ended. */
    Judgement judge();
}
