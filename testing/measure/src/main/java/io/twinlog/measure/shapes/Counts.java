package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Names;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What one lane has heard of the counters. Each call adds one and returns the count before, so the answers of all lanes
 * must be each number below the final count, once. A sum of their scrambles shows that without keeping them.
 */
final class Counts {
    private final long[] answers;
    private final long[] scrambles;
    private final long[] unknown;
    private final long[] least;
    private final Findings wrong;

    Counts(int counters, Findings wrong) {
        this.wrong = wrong;
        answers = new long[counters];
        scrambles = new long[counters];
        unknown = new long[counters];
        least = new long[counters];
    }

    /** The least count that a call which is sent now may find. */
    long floor(int counter) {
        return least[counter];
    }

    void answered(int counter, long floor, long found) {
        if (found < floor) {
            wrong.add("counter " + counter + " was found at " + found + " after it had reached " + floor);
        }
        answers[counter]++;
        scrambles[counter] += Names.mix(found + 1);
        least[counter] = Math.max(least[counter], found + 1);
    }

    /** A call may have added to the counter unseen. */
    void doubt(int counter) {
        unknown[counter]++;
    }

    /** With no call open. */
    static void audit(List<Counts> lanes, int counter, long stored, Findings wrong) {
        long answers = lanes.stream().mapToLong(lane -> lane.answers[counter]).sum();
        long unknown = lanes.stream().mapToLong(lane -> lane.unknown[counter]).sum();
        long scrambles =
                lanes.stream().mapToLong(lane -> lane.scrambles[counter]).sum();
        if (stored < answers || stored > answers + unknown) {
            wrong.add("counter " + counter + " ends at " + stored + " after " + answers + " additions");
        } else if (stored == answers
                && scrambles
                        != LongStream.rangeClosed(1, stored).map(Names::mix).sum()) {
            wrong.add("the additions to counter " + counter + " did not each find a count of their own");
        }
    }
}
