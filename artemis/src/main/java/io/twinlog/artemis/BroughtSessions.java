package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Fate;
import io.twinlog.broker.SessionAudit;
import io.twinlog.protocol.Version;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The sessions that a peer's scale-down has brought. Artemis gets their queues at once, but loads the sessions only at its next start,
 * and never one whose ID has a session here. Until then this has them on record, and retires and ends them like stored ones.
 */
final class BroughtSessions {
    private static final long NEVER = Long.MAX_VALUE;

    private static final int IDS_AT_ONCE = 64;

    /** @param queues the names of those that are no group's. Some may not exist */
    private record Brought(long expiresAtMillis, String stamp, Set<String> queues) {
        static Brought parse(String text) {
            List<String> items = Stream.of(text.split(",", -1))
                    .map(item -> URLDecoder.decode(item, UTF_8))
                    .toList();
            return new Brought(Long.parseLong(items.get(0)), items.get(1), Set.copyOf(items.subList(2, items.size())));
        }

        String text() {
            return Stream.concat(Stream.of(Long.toString(expiresAtMillis), stamp), queues.stream())
                    .map(item -> URLEncoder.encode(item, UTF_8))
                    .collect(Collectors.joining(","));
        }

        Brought withQueuesOf(Brought other) {
            Set<String> all = new TreeSet<>(queues);
            all.addAll(other.queues);
            return new Brought(expiresAtMillis, stamp, all);
        }
    }

    private record Move(Version at, long firstLate) {}

    private final ActiveMQServer server;
    private final SessionAudit audit;
    private final LocalIds ids;
    private final SessionStamps stamps;
    private final SubscriptionQueues subscriptions;
    private final RetiredQueues retired;
    private final JournalMap known;
    private final Map<String, Move> moves = new ConcurrentHashMap<>();

    /** By the sender's session, and then by client ID. Queues and records come in any order, so nothing is done until it closes. */
    private final Map<String, Map<String, Brought>> arriving = new ConcurrentHashMap<>();

    BroughtSessions(
            ActiveMQServer server,
            SessionAudit audit,
            LocalIds ids,
            SessionStamps stamps,
            SubscriptionQueues subscriptions,
            RetiredQueues retired) {
        this.server = server;
        this.audit = audit;
        this.ids = ids;
        this.stamps = stamps;
        this.subscriptions = subscriptions;
        this.retired = retired;
        this.known = new JournalMap(server, "twinlog.sessions.brought");
    }

    void load() {
        known.load();
    }

    Set<String> clientIds() {
        return known.keys();
    }

    boolean has(String clientId) {
        return known.get(clientId) != null;
    }

    Set<String> queueNames() {
        return clientIds().stream()
                .flatMap(clientId -> find(clientId).stream())
                .flatMap(session -> session.queues.stream())
                .collect(Collectors.toSet());
    }

    /** Whether a queue of this broker's own outdated session must outlast that, since a brought one's backlog goes there too. */
    boolean inherits(String clientId, Queue queue) {
        // A session is on record before it stops arriving.
        List<Brought> heirs = new ArrayList<>();
        arriving.values()
                .forEach(sessions -> Optional.ofNullable(sessions.get(clientId)).ifPresent(heirs::add));
        find(clientId).ifPresent(heirs::add);
        heirs.removeIf(session -> !session.queues.contains(queue.getName().toString()));
        if (!heirs.isEmpty() && retired.gates.isShut(queue)) {
            return true;
        }
        // This broker may have yet to hear of the move.
        boolean isInherited =
                heirs.stream().anyMatch(session -> audit.beganBefore(stamps.lastOf(clientId), session.stamp));
        if (isInherited) {
            retired.gates.addGate(queue);
        }
        return isInherited;
    }

    private Optional<Brought> find(String clientId) {
        return Optional.ofNullable(known.get(clientId)).map(Brought::parse);
    }

    void beforeSend(ServerSession session, Message message) {
        if (!ScaleDowns.isSender(server, session)) {
            return;
        }
        if (MQTTUtil.MQTT_SESSION_STORE.equals(message.getAddress()) && message instanceof CoreMessage record) {
            onRecord(session, new MQTTSessionState(record), ScaleDowns.stampIn(record));
        }
        for (Queue queue : ScaleDowns.targetsOf(server, message)) {
            if (retired.gates.mayBeRetired(queue)) {
                ScaleDowns.markAsBrought(server, message);
            }
            // A broker that does not store its subscriptions sends no records.
            RoutingNames.sessionOf(queue)
                    .ifPresent(clientId -> arrivalsFrom(session)
                            .merge(
                                    clientId,
                                    new Brought(
                                            NEVER,
                                            SessionStamps.NONE,
                                            Set.of(queue.getName().toString())),
                                    Brought::withQueuesOf));
        }
    }

    /** The sender asks for each queue's ID, and a subscription to {@code #} would get the answers too. */
    void beforeRoute(Message message, RoutingContext route) {
        ServerSession sender = route.getServerSession();
        SimpleString address = route.getAddress(message);
        if (sender != null
                && address.startsWith(server.getConfiguration().getManagementAddress())
                && message.containsProperty(ManagementHelper.HDR_OPERATION_SUCCEEDED)
                && ScaleDowns.isSender(server, sender)) {
            route.getContexListing().keySet().retainAll(Set.of(address));
            route.setReusable(false);
        }
    }

    private void onRecord(ServerSession sender, MQTTSessionState state, String stamp) {
        String clientId = state.getClientId();
        int seconds = state.getClientSessionExpiryInterval();
        Brought session = new Brought(
                seconds < 0 ? NEVER : System.currentTimeMillis() + TimeUnit.SECONDS.toMillis(seconds),
                stamp,
                SubscriptionQueues.filtersOf(state)
                        .filter(filter -> !QueueAliases.isOfAGroup(filter))
                        .map(filter -> subscriptions.queueOf(clientId, filter).toString())
                        .collect(Collectors.toSet()));
        arrivalsFrom(sender).merge(clientId, session, (earlier, same) -> session.withQueuesOf(earlier));
    }

    private Map<String, Brought> arrivalsFrom(ServerSession sender) {
        return arriving.computeIfAbsent(sender.getName(), first -> new ConcurrentHashMap<>());
    }

    void onClosed(ServerSession session) {
        Map<String, Brought> arrived = arriving.get(session.getName());
        if (arrived != null) {
            var unused = BrokerTask.start(server, () -> adopt(session.getName(), arrived))
                    .exceptionally(failure -> {
                        LoggerFactory.getLogger(BroughtSessions.class)
                                .warn("The sessions of a scale-down wait for the next audit: {}", failure.toString());
                        return null;
                    });
        }
    }

    private void adopt(String sender, Map<String, Brought> arrived) throws Exception {
        try {
            record(arrived);
        } finally {
            arriving.remove(sender);
        }
        audit.add(List.copyOf(arrived.keySet()), this::stampOf);
        review();
    }

    private void record(Map<String, Brought> arrived) throws Exception {
        for (var each : arrived.entrySet()) {
            String clientId = each.getKey();
            Brought session = find(clientId).map(each.getValue()::withQueuesOf).orElse(each.getValue());
            known.put(clientId, session.text());
            stamps.putIf(clientId, session.stamp, () -> !ids.has(clientId) && !hasOwnSession(clientId));
            for (Queue queue : unclaimedOf(session)) {
                retired.endIfShutForGood(queue);
            }
        }
    }

    /** As {@link SessionStamps#of}. A brought session counts unless the broker has one of its own. */
    @Nullable
    String stampOf(String clientId) {
        return has(clientId) && !hasOwnSession(clientId) ? stamps.lastOf(clientId) : stamps.of(clientId);
    }

    /** Ends those that have expired, and acts on the clean starts and moves from before they were on record here. It blocks. */
    void review() throws InterruptedException {
        List<String> clientIds = new ArrayList<>(clientIds());
        for (int first = 0; first < clientIds.size(); first += IDS_AT_ONCE) {
            Map<String, CompletableFuture<Fate>> fates = new HashMap<>();
            clientIds
                    .subList(first, Math.min(first + IDS_AT_ONCE, clientIds.size()))
                    .forEach(clientId -> fates.put(clientId, fateOf(clientId)));
            for (var each : fates.entrySet()) {
                try {
                    obey(each.getKey(), each.getValue().get());
                } catch (InterruptedException brokerHasStopped) {
                    throw brokerHasStopped;
                } catch (Exception failure) {
                    throw new IllegalStateException("a session of a scale-down cannot be judged: " + failure, failure);
                }
            }
        }
    }

    /** For an ID whose row has changed. */
    CompletableFuture<?> review(String clientId) {
        return has(clientId)
                ? fateOf(clientId).thenCompose(fate -> BrokerTask.start(server, () -> obey(clientId, fate)))
                : CompletableFuture.completedFuture(true);
    }

    /** News may also be of the move that ended this broker's own session, or of no move. So the latest counts. */
    void onMoved(String clientId, Version at, LongSupplier firstLate) {
        if (has(clientId)) {
            moves.compute(
                    clientId,
                    (same, last) -> last != null && last.at.equals(at) ? last : new Move(at, firstLate.getAsLong()));
        }
    }

    /** With no news, only what the scale-down has brought is known to be in time. */
    private long firstLate(String clientId) {
        return Optional.ofNullable(moves.get(clientId)).map(Move::firstLate).orElse(0L);
    }

    private void obey(String clientId, Fate fate) throws Exception {
        Brought session = find(clientId).orElse(null);
        if (session == null || endIfDue(clientId, fate)) {
            return;
        }
        StoredSession own = ownSession(clientId).orElse(null);
        if (own != null && fate == Fate.CURRENT && !session.stamp.equals(SessionStamps.NONE)) {
            for (Queue queue : queuesOf(session)) {
                retired.handOver(own, queue);
            }
        } else if (own != null
                && unclaimedOf(session).isEmpty()
                && queuesOf(session).stream().noneMatch(retired.gates::isShut)) {
            forget(clientId);
        } else if (fate == Fate.OUTDATED) {
            for (Queue queue : unclaimedOf(session)) {
                var unused = retired.retire(queue, clientId, firstLate(clientId));
                retired.setLateAside(queue);
            }
        }
    }

    /** It is outdated also if its device has come to this broker, which Twinlog cannot tell from the session's own coming. */
    private CompletableFuture<Fate> fateOf(String clientId) {
        return judge(clientId)
                .thenCompose(fate -> fate == Fate.CURRENT && hasOwnSession(clientId)
                        ? audit.fateOf(clientId, stamps.lastOf(clientId), List.of())
                                .thenApply(own -> own == Fate.CURRENT ? Fate.OUTDATED : fate)
                        : CompletableFuture.completedFuture(fate));
    }

    private CompletableFuture<Fate> judge(String clientId) {
        return find(clientId)
                .map(session -> audit.fateOf(clientId, session.stamp, List.of()))
                .orElse(CompletableFuture.completedFuture(Fate.CURRENT));
    }

    /** For a connection that has its turn with the ID. It is offered the queues as those of an outdated session, unless they have ended. */
    CompletableFuture<?> prepare(String clientId, boolean endsIt) {
        if (endsIt || !has(clientId)) {
            return discard(clientId);
        }
        return judge(clientId)
                .thenCompose(fate -> BrokerTask.start(server, () -> {
                    if (!endIfDue(clientId, fate)) {
                        offer(clientId, fate);
                    }
                }));
    }

    private boolean endIfDue(String clientId, Fate fate) throws Exception {
        boolean isDue = find(clientId)
                .filter(session -> fate == Fate.ENDED || session.expiresAtMillis < System.currentTimeMillis())
                .isPresent();
        if (isDue) {
            end(clientId, fate == Fate.ENDED);
        }
        return isDue;
    }

    private void offer(String clientId, Fate fate) throws Exception {
        long firstLate = fate == Fate.OUTDATED
                ? firstLate(clientId)
                : server.getStorageManager().generateID();
        for (Queue queue : find(clientId).map(this::unclaimedOf).orElse(List.of())) {
            retired.offer(queue, clientId, firstLate);
        }
    }

    private void forget(String clientId) {
        known.remove(clientId);
        moves.remove(clientId);
    }

    /** For a clean start. */
    CompletableFuture<?> discard(String clientId) {
        return has(clientId)
                ? BrokerTask.start(server, () -> end(clientId, true))
                : CompletableFuture.completedFuture(true);
    }

    /** @param purges whether a retired queue's messages go too, and are not set aside */
    private void end(String clientId, boolean purges) throws Exception {
        for (Queue queue : find(clientId).map(this::unclaimedOf).orElse(List.of())) {
            if (purges) {
                queue.deleteAllReferences();
            }
            retired.destroy(queue);
        }
        if (!hasOwnSession(clientId)) {
            MQTTStateManager.getInstance(server).removeDurableSubscriptionState(clientId);
            // One may have begun meanwhile.
            StoredSession begun = StoredSession.of(server, clientId).orElse(null);
            if (begun != null) {
                begun.storeAgain();
            }
        }
        server.getStorageManager().waitOnOperations();
        forget(clientId);
    }

    private boolean hasOwnSession(String clientId) {
        return ownSession(clientId).isPresent();
    }

    private Optional<StoredSession> ownSession(String clientId) {
        return StoredSession.whileRunning(server, () -> StoredSession.of(server, clientId));
    }

    private List<Queue> queuesOf(Brought session) {
        return session.queues.stream()
                .map(name -> Routes.queue(server, SimpleString.of(name)))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Those that no session of this broker has. */
    private List<Queue> unclaimedOf(Brought session) {
        return StoredSession.whileRunning(
                server,
                () -> queuesOf(session).stream()
                        .filter(queue -> (retired.gates.hasGate(queue)
                                        || QueueGates.isMadeByAPeer(server, queue.getQueueConfiguration()))
                                && !subscriptions.isUsedBesides(any -> false, queue))
                        .toList());
    }
}
