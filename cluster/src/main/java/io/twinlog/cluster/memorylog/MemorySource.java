package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.News;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.ports.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers pulls from the memory tables: copies for joiners, and the feed of read replicas. Replicas beyond its share are
 * sent on to one that it already feeds, so that they form a tree. One that cannot reach those is fed here after all.
 */
public final class MemorySource {
    /** How this node follows the memory log. */
    public interface Origin {
        long term();

        boolean willFeedReplicas();

        /** The seat of the lock manager, or empty. */
        String lockManager();

        /** The nodes that entries pass through to get here, not counting this one. */
        List<String> upstream();
    }

    private static final int REPLICAS_PER_VOTER = 1;
    private static final int REPLICAS_PER_REPLICA = 3;
    private static final int MAX_STREAMS = 64;
    /** With one part in each pass, a copy would get the less of the loop the busier that is. */
    private static final int REPLIES_PER_PASS = 4;

    private final ClusterContext context;
    private final EpochTables tables;
    private final Origin origin;
    private final Map<String, PullStream> streams = new LinkedHashMap<>();
    /** When each replica that this node feeds last pulled. */
    private final Map<String, Long> replicas = new TreeMap<>();

    public MemorySource(ClusterContext context, EpochTables tables, Origin origin) {
        this.context = context;
        this.tables = tables;
        this.origin = origin;
    }

    public void onPull(String from, Pull pull) {
        context.meet(from, pull.fromAddress());
        context.levels.notePuller(from, pull.highestLevel());
        BootstrapConfig bootstrapConfig = context.bootstrapConfig();
        // Before the first epoch the bootstrap configuration may be on one disk alone, and a replica would hold to it
        // for good.
        if (bootstrapConfig != null
                && tables.epoch() != 0
                && pull.replica()
                && pull.revision() < context.config().revision()) {
            sendNews(from, bootstrapConfig);
        } else if (bootstrapConfig != null && hasUnknownEpoch(pull)) {
            decline(from, pull, null);
            // Without a lock manager, this node may only be behind.
            if (!origin.lockManager().isEmpty()) {
                sendNews(from, bootstrapConfig);
            }
        } else if (!tables.whole() || pull.epoch() != tables.epoch() || streams.size() >= MAX_STREAMS) {
            decline(from, pull, null);
        } else if (pull.place().cursor() != null && !tables.mayBeCopied()) {
            decline(from, pull, null);
        } else if (!pull.replica() || admitReplica(from, pull)) {
            String key = from + "/" + pull.place().stripe().number();
            PullStream running = streams.get(key);
            if (running != null && running.acknowledge(pull)) {
                return;
            }
            if (pull.place().cursor() != null && busyCopying(from)) {
                streams.remove(key);
                decline(from, pull, null);
            } else {
                streams.put(key, new PullStream(context, tables, origin, from, pull));
            }
        }
    }

    private boolean hasUnknownEpoch(Pull pull) {
        return pull.epochPrint() != 0
                && pull.epochPrint() != context.config().epoch().fingerprint();
    }

    private void sendNews(String to, BootstrapConfig bootstrapConfig) {
        context.send(to, Lane.BULK, new News(bootstrapConfig, context.config(), context.racks.named(context.config())));
    }

    /** Answers what can be answered, and returns when it next has work. */
    public long poll() {
        long next = Long.MAX_VALUE;
        for (int replies = 0; !streams.isEmpty(); ) {
            next = Long.MAX_VALUE;
            for (PullStream stream : streams.values()) {
                long due = stream.poll();
                replies += due == 0 ? 1 : 0;
                next = Math.min(next, due);
            }
            streams.values().removeIf(PullStream::ended);
            if (next != 0 || replies >= REPLIES_PER_PASS) {
                break;
            }
        }
        return next;
    }

    /**
     * A lock manager gives one copy at a time. Each part costs it an entry, so several copies could push each other out of
     * the window for ever; and whoever finishes first is a better source for the rest.
     */
    private boolean busyCopying(String asker) {
        return origin.lockManager().equals(context.name())
                && streams.values().stream().anyMatch(other -> !other.asker.equals(asker) && other.underWay());
    }

    private boolean admitReplica(String name, Pull pull) {
        replicas.values().removeIf(pulledAt -> context.now() - pulledAt > context.intervals.patience());
        if (!origin.willFeedReplicas() || origin.upstream().contains(name)) {
            replicas.remove(name);
            decline(name, pull, null);
            return false;
        }
        int share = context.settings.replica() ? REPLICAS_PER_REPLICA : REPLICAS_PER_VOTER;
        if (!replicas.containsKey(name) && replicas.size() >= share && !pull.insists()) {
            List<String> fed = List.copyOf(replicas.keySet());
            String instead = context.addressOf(fed.get(context.ports.random().nextInt(fed.size())));
            decline(name, pull, instead.isEmpty() ? null : instead);
            return false;
        }
        replicas.put(name, context.now());
        return true;
    }

    private void decline(String to, Pull pull, @Nullable String askInstead) {
        context.send(to, Lane.BULK, new Declined(pull.stream(), false, askInstead));
    }
}
