package io.twinlog.raft;

import java.util.HashMap;
import java.util.Map;

/** The relays that one follower has waited for in vain. Each is avoided briefly, and for longer if it fails again at once. */
final class LateRelays {
    private record Ban(long until, long nanos) {}

    private final Tuning tuning;
    private final Map<Member, Ban> bans = new HashMap<>();

    LateRelays(Tuning tuning) {
        this.tuning = tuning;
    }

    void add(Member relay, long now) {
        bans.values().removeIf(ban -> now > ban.until + tuning.heartbeatNanos());
        Ban last = bans.get(relay);
        if (last == null || now >= last.until) {
            long nanos = last == null
                    ? 4 * tuning.relayPatienceNanos()
                    : Math.min(2 * last.nanos, 16 * tuning.silenceNanos());
            bans.put(relay, new Ban(now + nanos, nanos));
        }
    }

    boolean contains(Member relay, long now) {
        Ban ban = bans.isEmpty() ? null : bans.get(relay);
        return ban != null && now < ban.until;
    }
}
