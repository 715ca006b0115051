package io.twinlog.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Saves wake-ups. The quickest followers, enough for a majority and one spare, are sent every entry at once. The rest
 * are deferred: they get what has gathered in one message a round. This decides only when entries are sent, so a bad
 * choice delays a commit by at most one round.
 */
final class Rounds {
    private static final int SPARES = Integer.getInteger("twinlog.spares", 1);
    /** Delays that differ by less than this part of a round count as equal. */
    private static final int GRADES_PER_ROUND = 4;

    private final Member self;
    private final long roundNanos;
    private long nextAt = Long.MIN_VALUE;

    Rounds(Member self, long roundNanos) {
        this.self = self;
        this.roundNanos = roundNanos;
    }

    long nextAt() {
        return nextAt;
    }

    /** Begins a round, and chooses whom to defer until the next. */
    void begin(Collection<Feed> feeds, Configuration configuration, long now) {
        nextAt = now + roundNanos;
        List<Feed> ranked = new ArrayList<>(feeds);
        // Among equals come those who would stand first if we died, because only a whole log wins an election.
        ranked.sort(Comparator.comparingLong((Feed feed) -> feed.delayNanos(now) / (roundNanos / GRADES_PER_ROUND))
                .thenComparing(feed -> feed.member.compareTo(self) < 0)
                .thenComparing(feed -> feed.member));
        List<Member> prompt = new ArrayList<>(List.of(self));
        int spares = SPARES;
        for (Feed feed : ranked) {
            feed.deferred = !configuration.contains(feed.member)
                    || (configuration.hasQuorum(prompt::contains) && spares-- <= 0);
            if (!feed.deferred) {
                prompt.add(feed.member);
            }
        }
    }
}
