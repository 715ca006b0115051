package io.twinlog.simulation.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Fate;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges what devices and brokers see by the promises of docs/brokers.md. It reads none of Twinlog's tables. */
final class Oracle {
    /** What the seeds must reach between them, or they would show nothing. */
    enum Seen {
        SESSION_RESUMED,
        OUTDATED_SESSION_MET,
        ENDED_SESSION_MET,
        SESSION_RETIRED,
        SESSION_FROM_BEFORE_TWINLOG_RESUMED,
        STRANGER_REFUSED,
        REPEAT_KNOWN_BY_ITS_RECEIPT,
        REFUSED_FOR_RECEIPTS,
        FORGOTTEN_MESSAGE_SENT_ANEW,
        RESUMED_AFTER_A_RESTORE
    }

    /** What is known of one client ID. */
    private static final class Id {
        /** The last connection that may have changed its sessions. */
        @Nullable
        ClientSocket lastJudged;

        /** That connection, once its device has its CONNACK, if it keeps a session. */
        @Nullable
        ClientSocket keeper;

        long keptSince;
        String lastUser = "";
        long changedHandsAt;

        /** A restore has brought an earlier owner back, so each of the two has a session and a claim. */
        boolean hasTwoOwners;

        long lastKickBegan;
        long lastKickEnded;
        long kicksHoldUpTo;
    }

    final List<String> problems = new ArrayList<>();

    private final Fleet fleet;
    private final World world;
    private final Map<String, Id> ids = new TreeMap<>();
    private final List<ClientSocket> accepted = new ArrayList<>();
    private int messages;
    private long restoredAt;

    /** Up to then, a broker may have been without its lease, or the cluster without its memory tables. */
    private long leasesInDoubtUntil;

    Oracle(Fleet fleet) {
        this.fleet = fleet;
        this.world = fleet.world;
        world.trace().listen((process, line) -> require(!line.contains("of the broker has failed"), line, process));
    }

    void require(boolean holds, String promise, Object... evidence) {
        if (!holds) {
            problems.add(promise + ", at " + Time.format(world.now()) + ": " + List.of(evidence));
            world.trace().detail("BROKEN: {}", problems.getLast());
        }
    }

    private Id idOf(String clientId) {
        return ids.computeIfAbsent(clientId, _ -> new Id());
    }

    private static boolean isEntitled(ClientSocket socket) {
        return socket.request.user().equals(Accounts.ENTITLED);
    }

    void onVerdict(ClientSocket socket, @Nullable StoredSession stored, Fate fate) {
        Id id = idOf(socket.request.clientId());
        String user = socket.request.user();
        if (stored != null && stored.isPresent() && fate == Fate.CURRENT && !isEntitled(socket)) {
            require(stored.user.equals(user), "a session went to another user", socket, stored.user);
            require(
                    !stored.isFromBeforeTwinlog || fleet.namesAnHeir,
                    "a session with no known owner went to somebody",
                    socket);
        }
        if (id.keeper != null && id.keeper.site.equals(socket.site) && id.keeper.sentAt > restoredAt) {
            require(
                    id.keeper.session.equals(stored) && fate == Fate.CURRENT,
                    "a session was lost though its device has been nowhere else",
                    socket,
                    fate);
        }
        if (id.keeper != null
                && !id.hasTwoOwners
                && !isEntitled(socket)
                && id.keeper.session.isPresent()
                && id.keptSince < socket.sentAt) {
            require(id.keeper.request.user().equals(user), "a stored session did not keep its ID", socket, id.keeper);
        }
        if (stored != null && fate != Fate.CURRENT) {
            world.trace().mark(fate == Fate.ENDED ? Seen.ENDED_SESSION_MET : Seen.OUTDATED_SESSION_MET);
        }
        if (!id.lastUser.isEmpty() && !id.lastUser.equals(user)) {
            id.changedHandsAt = world.now();
        }
        id.lastUser = user;
        id.lastJudged = socket;
        id.keeper = null;
    }

    /** The broker is about to end a session's subscriptions, with no connection. */
    void onRetired(String clientId, StoredSession session) {
        ClientSocket keeper = idOf(clientId).keeper;
        world.trace().mark(Seen.SESSION_RETIRED);
        if (keeper != null && keeper.sentAt > restoredAt) {
            require(!keeper.session.equals(session), "a device's present session was retired", keeper);
        }
    }

    void onAccepted(ClientSocket socket, boolean resumes) {
        accepted.add(socket);
        require(
                fleet.accounts.mayHaveAccepted(socket.request.user(), passwordOf(socket), socket.sentAt),
                "a connection passed an acknowledged change of its user",
                socket);
        if (resumes) {
            world.trace().mark(restoredAt == 0 ? Seen.SESSION_RESUMED : Seen.RESUMED_AFTER_A_RESTORE);
            if (socket.session.isFromBeforeTwinlog) {
                world.trace().mark(Seen.SESSION_FROM_BEFORE_TWINLOG_RESUMED);
            }
            require(
                    socket.session.supersededAt == 0 || socket.session.supersededAt > socket.sentAt,
                    "a session was present that is not as its device last had it",
                    socket,
                    Time.format(socket.session.supersededAt));
        }
        socket.session.user = socket.request.user();
        socket.session.isFromBeforeTwinlog = false;
    }

    private static String passwordOf(ClientSocket socket) {
        return new String(socket.request.password(), UTF_8);
    }

    void onConnAck(ClientSocket socket) {
        Id id = idOf(socket.request.clientId());
        if (socket.equals(id.lastJudged) && socket.request.keepsSession()) {
            id.keeper = socket;
            id.keptSince = world.now();
        }
        for (Site site : fleet.sites) {
            StoredSession other = site.sessions.get(socket.request.clientId());
            if (other != null
                    && other.isPresent()
                    && other.user.equals(socket.request.user())
                    && !other.isFromBeforeTwinlog) {
                other.supersededAt = socket.sentAt;
            }
        }
        socket.session.supersededAt = 0;
    }

    void onRefused(ClientSocket socket, Throwable cause) {
        if (cause instanceof Denied denied && denied.reason() == Denied.Reason.ID_IN_USE) {
            world.trace().mark(Seen.STRANGER_REFUSED);
        } else if (String.valueOf(cause.getMessage()).contains("QoS 2")) {
            world.trace().mark(Seen.REFUSED_FOR_RECEIPTS);
        }
    }

    void onTold(ClientSocket socket, Why why) {
        if (why == Why.KICKED) {
            require(
                    socket.sentAt <= idOf(socket.request.clientId()).lastKickEnded,
                    "a kick closed a connection that began after it",
                    socket);
        }
    }

    void onClosed(ClientSocket socket) {
        accepted.remove(socket);
    }

    Message newMessage(int number) {
        return new Message(number, ++messages);
    }

    /** Only the first broker knows of a message until it has given the ID up, so the promise needs its lease. */
    void onPublished(ClientSocket socket, Message message) {
        ClientSocket first = message.publishedBy;
        if (first != null && leasesInDoubtUntil < first.sentAt) {
            require(false, "a message of QoS 2 arrived twice", message, first, socket);
        }
        message.publishedBy = socket;
    }

    void onAcknowledged(Message message) {
        require(message.publishedBy != null, "a message of QoS 2 was acknowledged and dropped", message);
    }

    void doubtLeasesUntil(long time) {
        leasesInDoubtUntil = Math.max(leasesInDoubtUntil, time);
    }

    void onKickBegun(String clientId) {
        idOf(clientId).lastKickBegan = world.now();
        idOf(clientId).lastKickEnded = Long.MAX_VALUE;
    }

    void onKickEnded(String clientId) {
        Id id = idOf(clientId);
        id.lastKickEnded = world.now();
        id.kicksHoldUpTo = id.lastKickBegan;
    }

    /** The moves that the backup lacks are forgotten. */
    void onRestore(long backupBegan) {
        restoredAt = world.now();
        for (Id id : ids.values()) {
            id.hasTwoOwners |= id.changedHandsAt != 0 && id.changedHandsAt + Fleet.LONGEST_CONNECT >= backupBegan;
        }
        for (Site site : fleet.sites) {
            site.sessions.values().stream()
                    .filter(session -> session.supersededAt + Fleet.LONGEST_CONNECT >= backupBegan)
                    .forEach(session -> session.supersededAt = 0);
        }
    }

    List<ClientSocket> live() {
        return List.copyOf(accepted);
    }

    /** Call it once the failures, and 2 s since the last change, have passed. */
    void checkLiveConnections() {
        Map<String, ClientSocket> byId = new TreeMap<>();
        for (ClientSocket socket : accepted) {
            ClientSocket other = byId.put(socket.request.clientId(), socket);
            require(other == null, "a client ID is live twice", socket, String.valueOf(other));
            require(
                    fleet.accounts.mayHaveAccepted(socket.request.user(), passwordOf(socket), world.now()),
                    "a connection outlived its password or user",
                    socket);
            require(socket.acceptedAt > idOf(socket.request.clientId()).kicksHoldUpTo, "a kick was undone", socket);
        }
    }
}
