package io.twinlog.server.cluster;

import java.util.List;

/** A temporary switch between ways to send the memory log, so that one build can compare them. */
final class FanOut {
    private static final List<String> CHOSEN =
            List.of(System.getProperty("twinlog.fanOut", "all").split(","));

    static final boolean RELAY = CHOSEN.contains("relay");
    static final boolean LZ4 = CHOSEN.contains("lz4");
    static final long ROUND_NANOS = CHOSEN.contains("thrifty") ? Long.getLong("twinlog.roundMicros", 4000) * 1000 : 0;

    private FanOut() {}
}
