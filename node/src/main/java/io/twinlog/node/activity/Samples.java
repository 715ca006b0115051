package io.twinlog.node.activity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The last seconds' samples of a node's runs. A run's chance grows with its work, so a rare heavy call is seen beside a flood of small
 * ones. They are kept encoded, or each young collection would copy them. Any thread may use it. See journal/naming-the-culprit.md.
 */
public final class Samples {
    public static final int SECONDS = 10;

    /** Up to this rate every run is sampled. */
    private static final int PER_SECOND = 200;

    private static final int SECOND_BYTES = 128 << 10;

    /** In the second half of a second's room, the gap between samples doubles after each such part. */
    private static final int STEP_BYTES = SECOND_BYTES / 64;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Some whole seconds, and the one that is passing. */
    public record Window(double seconds, List<byte[]> encoded) {
        public void forEach(Consumer<Sample> visitor) {
            for (byte[] second : encoded) {
                for (ByteSource in = new ByteSource(second); in.hasRemaining(); ) {
                    visitor.accept(Sample.read(in));
                }
            }
        }
    }

    private final ByteSink[] seconds = new ByteSink[SECONDS];
    private final long startNanos;
    private long second;
    private double runs;
    private double work;
    private int thinAtBytes = SECOND_BYTES / 2;
    private double meanGap;

    public Samples(long nowNanos) {
        startNanos = nowNanos;
        for (int i = 0; i < SECONDS; i++) {
            seconds[i] = new ByteSink(0);
        }
    }

    /** The mean work between two samples; zero if every run is wanted. */
    public synchronized double meanGap(long nowNanos) {
        advanceTo(nowNanos);
        return meanGap;
    }

    public synchronized void add(Sample sample, long nowNanos) {
        advanceTo(nowNanos);
        runs += sample.weight();
        // A run that is longer than the gap is drawn only once, so the rest of it must not widen the gap.
        work += sample.weight() * (meanGap == 0 ? sample.work() : Math.min((double) sample.work(), meanGap));
        ByteSink present = present();
        if (present.size() < SECOND_BYTES) {
            sample.write(present);
        }
        if (present.size() >= thinAtBytes) {
            thinAtBytes = present.size() + STEP_BYTES;
            meanGap = Math.max(2 * meanGap, work / runs);
        }
    }

    public synchronized Window window(long nowNanos) {
        advanceTo(nowNanos);
        List<byte[]> copies = new ArrayList<>();
        for (ByteSink one : seconds) {
            copies.add(one.toByteArray());
        }
        long spanNanos = nowNanos - startNanos - Math.max(0, second - SECONDS + 1) * SECOND_NANOS;
        return new Window(Math.max(1, (double) spanNanos / SECOND_NANOS), copies);
    }

    private void advanceTo(long nowNanos) {
        long due = (nowNanos - startNanos) / SECOND_NANOS;
        if (due > second) {
            meanGap = due > second + 1 || runs <= PER_SECOND ? 0 : work / PER_SECOND;
            runs = work = 0;
            thinAtBytes = SECOND_BYTES / 2;
            for (second = Math.max(second, due - SECONDS); second < due; ) {
                second++;
                present().truncate(0);
            }
        }
    }

    private ByteSink present() {
        return seconds[(int) (second % SECONDS)];
    }
}
