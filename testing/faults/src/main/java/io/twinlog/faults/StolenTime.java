package io.twinlog.faults;

import io.twinlog.faults.report.Chronicle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Says when a virtual machine's host takes much of its processors' time, which looks like a slow cluster. It excuses nothing. */
final class StolenTime {
    private static final int NOTABLE_PERCENT = 20;

    /** Among the counts in the first line of /proc/stat. The later ones repeat parts of these. */
    private static final int STOLEN = 7;

    private final Chronicle chronicle;
    private long[] last = ticks();

    StolenTime(Chronicle chronicle) {
        this.chronicle = chronicle;
    }

    void look() {
        long[] now = ticks();
        long all = Arrays.stream(now).sum() - Arrays.stream(last).sum();
        long percent = 100 * (now[STOLEN] - last[STOLEN]) / Math.max(1, all);
        last = now;
        if (percent >= NOTABLE_PERCENT) {
            chronicle.say("the host took " + percent + "% of this machine's processor time");
        }
    }

    private static long[] ticks() {
        try {
            return Pattern.compile(" +")
                    .splitAsStream(Files.readAllLines(Path.of("/proc/stat")).getFirst())
                    .skip(1)
                    .limit(STOLEN + 1)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException notLinux) {
            return new long[STOLEN + 1];
        }
    }
}
