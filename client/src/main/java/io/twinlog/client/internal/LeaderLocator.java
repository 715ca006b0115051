package io.twinlog.client.internal;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lock manager. An attach sent to any other node is harmless and makes that node report each new leader, so
 * the search can start on a mere suspicion, and the current attachment is kept until a better one is granted. A lock
 * manager that the other nodes name and the client cannot reach is asked through one of them.
 */
final class LeaderLocator {
    private final NodeDirectory nodes;
    private final Timing timing;
    private final @Nullable StandbyConnections standby;
    private final long clientId;
    private @Nullable Connection manager;
    private long attempts;
    private long bestRegistration;
    private long bestAttempt;

    private long searchingSince = Timing.NEVER;
    private long widenAt;
    private int nextNode;
    private String hint = "";
    /** The lock manager that a node last named, and when. Unlike the hint, it outlasts the search. */
    private String named = "";

    private long namedAt;
    private long detourAt;
    private long tryDirectAt;
    private String lastReason = "no node has answered";

    LeaderLocator(NodeDirectory nodes, Timing timing, @Nullable StandbyConnections standby, long clientId) {
        this.timing = timing;
        this.standby = standby;
        this.nodes = nodes;
        this.clientId = clientId;
    }

    @Nullable
    Connection manager() {
        return manager;
    }

    @Nullable
    KnownNode likelySuccessor() {
        return standby == null ? null : standby.first();
    }

    boolean isStandby(Connection connection) {
        return standby != null && standby.keeps(connection.node);
    }

    boolean searchingEagerly(long now) {
        return searchingSince != Timing.NEVER && now - searchingSince < Timing.EAGER_SEARCH;
    }

    boolean searching() {
        return searchingSince != Timing.NEVER;
    }

    /** Why a call has had no answer. */
    String trouble() {
        return manager != null
                ? (manager.node.isDetour ? "the lock manager behind " : "the lock manager at ") + manager.node.address
                        + " did not answer in time"
                : "no lock manager was found in time: " + lastReason + nodes.problems();
    }

    void tick(long now) {
        if (manager != null) {
            timing.onClientCount(manager.clientCount);
        }
        if (isSettled(now)) {
            searchingSince = Timing.NEVER;
            if (isOnDetour() && now >= tryDirectAt) {
                tryDirect(now);
            }
            if (standby != null && manager != null) {
                standby.tick(manager, now);
                standby.successors().forEach(successor -> attachAhead(successor, now));
            }
            return;
        }
        if (searchingSince == Timing.NEVER) {
            beginSearch(now);
        }
        followHint(now);
        if (now >= widenAt) {
            widen(now);
        }
        if (now >= detourAt && isNamedOutOfReach(now)) {
            postponeDetour(now);
            nodes.openDetour(now);
        }
    }

    /** In a crowd, a failover then takes one message to each client, and none from it. */
    private void attachAhead(KnownNode successor, long now) {
        Connection connection = successor.connection;
        if (timing.crowdDelay() > 0 && connection != null && !connection.attachStands) {
            long lastUsed = connection.lastUsed;
            connection.expectsRefusal = probe(successor, now);
            connection.lastUsed = lastUsed;
        }
    }

    /** Only nodes that keep attaches tell of a crowd. */
    private boolean willAttachUnasked(KnownNode node) {
        return timing.crowdDelay() > 0 && node.connection != null && node.connection.attachStands;
    }

    private void beginSearch(long now) {
        searchingSince = now;
        widenAt = now;
        postponeDetour(now);
        KnownNode successor = likelySuccessor();
        if (successor != null && successor.connection != manager) {
            nextNode = Math.max(0, nodes.all().indexOf(successor));
            widenAt += willAttachUnasked(successor) ? timing.jitter(4 * timing.crowdDelay()) : 0;
        } else if (manager != null) {
            // A new lock manager is slow at first, and a crowd's handshakes would only add to that.
            widenAt += timing.jitter(3 * timing.crowdDelay());
        }
    }

    /** A lock manager that is taking in a crowd is slow to answer, and not out of reach. */
    private void postponeDetour(long now) {
        detourAt = now + Timing.DETOUR + timing.jitter(3 * timing.crowdDelay());
    }

    private boolean isSettled(long now) {
        return manager != null && !manager.suspect(now);
    }

    private boolean isOnDetour() {
        return manager != null && manager.node.isDetour;
    }

    private boolean isNamedOutOfReach(long now) {
        if (named.isEmpty() || now - namedAt > Timing.DETOUR) {
            return false;
        }
        KnownNode node = nodes.at(named);
        return node.rejection == null
                && (node.connection == null || !node.connection.isWell(now - 3 * timing.crowdDelay()));
    }

    /** An attach that arrived and whose answer did not would end the detour, so a silent connection is not asked. */
    private void tryDirect(long now) {
        tryDirectAt = now + Timing.TRY_DIRECT;
        KnownNode node = nodes.at(named);
        if (node.connection == null || node.connection.isWell(now)) {
            probe(node, now);
        }
    }

    /** Whether the connection is a detour that is no longer needed. */
    boolean isNeedless(Connection connection, long now) {
        return connection.node.isDetour && connection != manager && isSettled(now);
    }

    /** Asks one more node. */
    private void widen(long now) {
        widenAt = now
                + (searchingEagerly(now) ? Timing.WIDEN_SEARCH : Timing.RECONNECT)
                + timing.jitter(2 * timing.crowdDelay());
        List<KnownNode> all = nodes.all();
        for (int tried = 0; tried < all.size(); tried++) {
            nextNode %= all.size();
            if (probe(all.get(nextNode++), now)) {
                return;
            }
        }
    }

    private void followHint(long now) {
        if (!hint.isEmpty() && !willAttachUnasked(nodes.at(hint))) {
            probe(nodes.at(hint), now);
        }
    }

    /** Returns whether that began anything. */
    private boolean probe(KnownNode node, long now) {
        if (node.connection == null) {
            return nodes.connectIfRested(node, now) != null;
        }
        Connection connection = node.connection;
        if (connection == manager
                || !connection.founded()
                || now < connection.attachAllowedAt
                || nodes.isUnsureOfSite(now)) {
            return false;
        }
        connection.attachAttempt = ++attempts;
        connection.attachStands = true;
        connection.attachSentAt = now;
        connection.attachAllowedAt = now + Timing.GIVE_UP;
        connection.lastUsed = now;
        connection.send(new Request.Attach(clientId, attempts));
        return true;
    }

    void onWelcome(Connection connection, long now) {
        String address = connection.node.address;
        if (searching()
                || connection.node.isDetour
                || address.equals(hint)
                || (isOnDetour() && address.equals(named))) {
            probe(connection.node, now);
        }
    }

    /** Returns whether the connection is now the one to the lock manager. */
    boolean onAttached(Connection connection, Reply.Attached attached) {
        if (attached.attempt() != connection.attachAttempt) {
            return false;
        }
        connection.attachStands = connection.expectsRefusal = false;
        connection.attachAllowedAt = connection.attachSentAt + Timing.LEAST_ATTACH_GAP;
        if (attached.registration() < bestRegistration
                || (attached.registration() == bestRegistration && attached.attempt() <= bestAttempt)) {
            return false;
        }
        bestRegistration = attached.registration();
        bestAttempt = attached.attempt();
        manager = connection;
        searchingSince = Timing.NEVER;
        hint = "";
        return true;
    }

    void onDetached(Connection connection, Reply.Detached detached, long now) {
        // The gap keeps two nodes that name each other from spinning the client.
        connection.attachAllowedAt = connection.attachSentAt + Timing.LEAST_ATTACH_GAP;
        if (connection.expectsRefusal) {
            connection.expectsRefusal = false;
            return;
        }
        lastReason = detached.reason();
        if (connection == manager) {
            manager = null;
        }
        if (!detached.leaderAddress().isEmpty()) {
            hint = detached.leaderAddress();
            if (!hint.equals(named) || namedAt < searchingSince) {
                // One that has only just been elected has had no chance to be reached.
                postponeDetour(now);
            }
            named = hint;
            namedAt = now;
            followHint(now);
        }
        tick(now);
    }

    /** Each site counts its registrations by itself. */
    void onOtherSite() {
        bestRegistration = 0;
        manager = null;
        hint = named = "";
        searchingSince = Timing.NEVER;
    }

    void onClosed(Connection connection, long now) {
        if (connection == manager) {
            manager = null;
            lastReason = "the connection to the last one ended";
            hint = connection.node.address;
            tick(now);
        } else if (searchingEagerly(now) && (timing.crowdDelay() == 0 || !isAwaitingWord(now))) {
            widen(now);
        }
    }

    /** Whether this search has asked a node that is answering, and so will name the next leader. */
    private boolean isAwaitingWord(long now) {
        return nodes.connections().stream()
                .anyMatch(asked ->
                        (asked.attachSentAt >= searchingSince || willAttachUnasked(asked.node)) && asked.isWell(now));
    }
}
