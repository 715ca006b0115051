package io.twinlog.client.core;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lock manager. An attach sent to any other node is harmless and makes that node report each new leader, so
 * the search can start on a mere suspicion, and the current attachment is kept until a better one is granted.
 */
final class Locator {
    private final Nodes nodes;
    private final long clientId;
    private @Nullable Connection manager;
    private long attempts;
    private long bestRegistration;
    private long bestAttempt;

    private long searchingSince = Timing.NEVER;
    private long widenAt;
    private int nextNode;
    private String hint = "";
    private String lastReason = "no node has answered";

    Locator(Nodes nodes, long clientId) {
        this.nodes = nodes;
        this.clientId = clientId;
    }

    @Nullable
    Connection manager() {
        return manager;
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
                ? "the lock manager at " + manager.node.address + " did not answer in time"
                : "no lock manager was found in time: " + lastReason + nodes.problems();
    }

    void tick(long now) {
        if (manager != null && !manager.suspect(now)) {
            searchingSince = Timing.NEVER;
            return;
        }
        if (searchingSince == Timing.NEVER) {
            searchingSince = now;
            widenAt = now;
        }
        followHint(now);
        if (now >= widenAt) {
            widen(now);
        }
    }

    /** Asks one more node. */
    private void widen(long now) {
        widenAt = now + (searchingEagerly(now) ? Timing.WIDEN_SEARCH : Timing.RECONNECT);
        List<Node> all = nodes.all();
        for (int tried = 0; tried < all.size(); tried++) {
            nextNode %= all.size();
            if (probe(all.get(nextNode++), now)) {
                return;
            }
        }
    }

    private void followHint(long now) {
        if (!hint.isEmpty()) {
            probe(nodes.at(hint), now);
        }
    }

    /** Returns whether that began anything. */
    private boolean probe(Node node, long now) {
        if (node.connection == null) {
            return nodes.connectIfRested(node, now) != null;
        }
        Connection connection = node.connection;
        if (connection == manager || !connection.founded() || now < connection.attachAllowedAt) {
            return false;
        }
        connection.attachAttempt = ++attempts;
        connection.attachSentAt = now;
        connection.attachAllowedAt = now + Timing.GIVE_UP;
        connection.lastUsed = now;
        connection.send(new Request.Attach(clientId, attempts));
        return true;
    }

    void onWelcome(Connection connection, long now) {
        if (searching() || connection.node.address.equals(hint)) {
            probe(connection.node, now);
        }
    }

    /** Returns whether the connection is now the one to the lock manager. */
    boolean onAttached(Connection connection, Reply.Attached attached) {
        if (attached.attempt() != connection.attachAttempt) {
            return false;
        }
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
        lastReason = detached.reason();
        if (connection == manager) {
            manager = null;
        }
        if (!detached.leaderAddress().isEmpty()) {
            hint = detached.leaderAddress();
            followHint(now);
        }
        tick(now);
    }

    void onClosed(Connection connection, long now) {
        if (connection == manager) {
            manager = null;
            lastReason = "the connection to the last one ended";
            hint = connection.node.address;
            tick(now);
        } else if (searchingEagerly(now)) {
            widen(now);
        }
    }
}
