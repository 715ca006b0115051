package io.twinlog.checker;

import java.util.List;

/** A broken promise, with the fewest records found that show it. */
public record Anomaly(Kind kind, String summary, List<String> witness) {
    public enum Kind {
        /** A row holds something that nobody wrote there. */
        INVENTED,
        REFUSED_WRITE_VISIBLE,
        DOUBLED_EFFECT,
        ROW_FROM_OLDER_EPOCH,
        LOST_WRITE,
        /** A transaction's answer contradicts its own earlier writes, or what it asked for. */
        INCONSISTENT_ANSWER,
        PHANTOM,
        HALF_APPLIED,
        NOT_SERIALIZABLE,
        /** Some serial order explains the answers, but none that respects real time. */
        REAL_TIME_ORDER,
        VERSION_ORDER,
        WATCH,
        WRITE_UNDER_ENDED_LEASE,
        LEASE_ENDED_EARLY,
        WRONG_LEASED_ROWS,
        RESET_WITHOUT_CAUSE
    }

    @Override
    public String toString() {
        return kind + ": " + summary + "\n    " + String.join("\n    ", witness);
    }
}
