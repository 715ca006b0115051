package io.twinlog.checker.history;

/** When a request was made, and when and how it was answered. */
public record Call(long start, long end, Verdict verdict, Stamp stamp) {
    public long epoch() {
        return stamp.epoch();
    }

    public boolean committed() {
        return verdict == Verdict.COMMITTED;
    }

    @Override
    public String toString() {
        return "%.6fs..%.6fs %s at %s".formatted(start / 1e9, end / 1e9, verdict, stamp);
    }
}
