package io.twinlog.server.cluster;

import io.twinlog.raft.Entry;
import io.twinlog.server.cluster.MemoryMachine.CopyPart;
import io.twinlog.server.cluster.PeerMessage.Declined;
import io.twinlog.server.cluster.PeerMessage.News;
import io.twinlog.server.cluster.PeerMessage.Pull;
import io.twinlog.server.cluster.PeerMessage.Pulled;
import io.twinlog.server.port.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers pulls from the memory tables: copies for joiners, and the feed of read replicas. It keeps nothing between a
 * joiner's pulls. Replicas beyond its share are sent on to one that it already feeds, so that they form a tree.
 */
final class MemorySource {
    /** How this node follows the memory log. */
    interface Origin {
        long term();

        boolean willFeedReplicas();

        /** The seat of the lock manager, or empty. */
        String lockManager();

        /** The nodes that entries pass through to get here, not counting this one. */
        List<String> upstream();
    }

    private static final Logger LOG = LoggerFactory.getLogger(MemorySource.class);
    private static final int REPLICAS_PER_VOTER = 1;
    private static final int REPLICAS_PER_REPLICA = 3;
    private static final int MAX_WAITING = 64;

    private static final class Request {
        final String from;
        final Pull pull;
        final long answerBy;
        final int generation;
        List<Entry> entries = List.of();
        boolean reading;

        @Nullable
        CopyPart part;

        Request(String from, Pull pull, long answerBy, int generation) {
            this.from = from;
            this.pull = pull;
            this.answerBy = answerBy;
            this.generation = generation;
        }
    }

    private final Context context;
    private final MemoryTables tables;
    private final Origin origin;
    private final Map<String, Request> waiting = new LinkedHashMap<>();
    /** When each replica that this node feeds last pulled. */
    private final Map<String, Long> replicas = new TreeMap<>();

    MemorySource(Context context, MemoryTables tables, Origin origin) {
        this.context = context;
        this.tables = tables;
        this.origin = origin;
    }

    void onPull(String from, Pull pull) {
        context.meet(from, pull.fromAddress());
        Charter charter = context.charter();
        if (charter != null
                && pull.replica()
                && pull.revision() < context.roster().revision()) {
            context.send(from, Lane.BULK, new News(charter, context.roster()));
        } else if (!tables.whole() || pull.epoch() != tables.epoch() || waiting.size() >= MAX_WAITING) {
            decline(from, pull, false, null);
        } else if (!pull.replica() || admitReplica(from, pull)) {
            waiting.put(from, new Request(from, pull, context.now() + context.pace.silence(), tables.generation()));
        }
    }

    /** Answers what can be answered, and returns when it next has work. */
    long poll() {
        if (waiting.isEmpty()) {
            return Long.MAX_VALUE;
        }
        waiting.values().removeIf(this::answer);
        return waiting.values().stream()
                .mapToLong(request -> request.answerBy)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private boolean admitReplica(String name, Pull pull) {
        replicas.values().removeIf(pulledAt -> context.now() - pulledAt > context.pace.patience());
        if (!origin.willFeedReplicas() || origin.upstream().contains(name)) {
            replicas.remove(name);
            decline(name, pull, false, null);
            return false;
        }
        int share = context.settings.replica() ? REPLICAS_PER_REPLICA : REPLICAS_PER_VOTER;
        if (!replicas.containsKey(name) && replicas.size() >= share) {
            List<String> fed = List.copyOf(replicas.keySet());
            String instead = context.addressOf(fed.get(context.ports.random().nextInt(fed.size())));
            decline(name, pull, false, instead.isEmpty() ? null : instead);
            return false;
        }
        replicas.put(name, context.now());
        return true;
    }

    private boolean answer(Request request) {
        Pull pull = request.pull;
        boolean current = request.generation == tables.generation();
        if (current && pull.after() >= 0 && pull.after() < tables.archiveStart()) {
            decline(request.from, pull, true, null);
            return true;
        }
        byte[] cursor = pull.cursor();
        long needed = Math.max(pull.atLeast(), pull.after() + (cursor == null ? 1 : 0));
        if (current && !request.reading && tables.applied() >= needed) {
            if (pull.after() >= 0) {
                request.entries = tables.entriesAfter(
                        pull.after(), tables.applied(), context.settings.sizes().inFlightBytes() / 2);
            }
            if (cursor == null || (pull.after() >= 0 && pull.after() + request.entries.size() < tables.applied())) {
                reply(request, null);
                return true;
            }
            request.reading = true;
            tables.readCopy(cursor, part -> request.part = part);
        }
        if (current && request.part != null && request.part.index() <= tables.applied()) {
            replyWithPart(request, request.part);
        } else if (current && context.now() < request.answerBy) {
            return false;
        } else if (current && cursor == null && tables.applied() == pull.after()) {
            reply(request, null);
        } else {
            decline(request.from, pull, false, null);
        }
        return true;
    }

    private void replyWithPart(Request request, CopyPart part) {
        long after = request.pull.after();
        if (part.index() < tables.archiveStart()) {
            decline(request.from, request.pull, false, null);
            return;
        }
        if (after >= 0 && after + request.entries.size() < part.index()) {
            LOG.debug("A part of a copy waited for its entries to commit");
            request.entries = tables.entriesAfter(after, part.index(), Long.MAX_VALUE);
        }
        reply(
                request,
                new PeerMessage.Part(
                        tables.positionAt(part.index()),
                        tables.configurationAt(part.index()),
                        part.content(),
                        part.next()));
    }

    private void reply(Request request, PeerMessage.@Nullable Part part) {
        List<String> path = Stream.concat(origin.upstream().stream(), Stream.of(context.name()))
                .toList();
        context.send(
                request.from,
                Lane.BULK,
                new Pulled(
                        request.pull.id(),
                        origin.term(),
                        tables.applied(),
                        origin.lockManager(),
                        path,
                        request.entries,
                        part));
    }

    private void decline(String to, Pull pull, boolean gone, @Nullable String askInstead) {
        context.send(to, Lane.BULK, new Declined(pull.id(), gone, askInstead));
    }
}
