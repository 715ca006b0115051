package io.twinlog.core.manager;

import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.Outcomes;
import io.twinlog.core.state.Session;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds each client's session to one connection at a time, and drops the sessions of clients that are gone. */
final class SessionKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SessionKeeper.class);
    private static final int MAX_SESSIONS = 100_000;
    private static final int CONFIRM_EXCEPTIONS = 4_096;
    private static final long SWEEP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A client with no more than this unconfirmed is served even when others have filled the budget. */
    private static final int SMALL_BACKLOG_BYTES = 16 << 10;

    private final EngineContext context;
    private final long registration;
    private final Sequencer sequencer;
    private final Scheduler scheduler;
    private final Map<Long, Client> clients = new LinkedHashMap<>();
    private final Silences silences;
    private final long startNanos;
    private long nextSweepNanos;

    SessionKeeper(EngineContext context, long registration, Sequencer sequencer, Scheduler scheduler) {
        this.context = context;
        this.registration = registration;
        this.sequencer = sequencer;
        this.scheduler = scheduler;
        context.memory().outcomes().clientIds().forEach(id -> clients.put(id, new Client(id)));
        this.silences = new Silences(new Notes(context, sequencer, Notes.Topic.SESSION_SILENCE), clients.keySet());
        this.startNanos = context.clock().nowNanos();
    }

    /**
     * The answer waits for the memory log, so by then every earlier call of this client has either left its record or
     * can never run.
     */
    void attach(Link link, Request.Attach attach) {
        Outcomes outcomes = context.memory().outcomes();
        String principal = link.connection().principal();
        Session known = outcomes.session(attach.clientId());
        if (attach.clientId() == 0 || (known != null && !known.principal().equals(principal))) {
            link.reject(ErrorCode.FORBIDDEN.failure("that client id is zero, or belongs to another credential"));
            return;
        }
        if (clients.size() >= MAX_SESSIONS && !clients.containsKey(attach.clientId())) {
            link.accept(new Reply.Detached(context.memory().epoch(), "", "the limit is " + MAX_SESSIONS + " sessions"));
            return;
        }
        Client client = clients.computeIfAbsent(attach.clientId(), Client::new);
        if (attach.attempt() <= client.attempt) {
            link.accept(movedOn());
            return;
        }
        unbind(link);
        if (client.link != null) {
            client.link.accept(movedOn());
            unbind(client.link);
        }
        client.attempt = attach.attempt();
        client.heard = true;
        client.link = link;
        link.client = client;
        link.lastSequence = 0;
        silences.heard(client.id);
        MemoryEntry.openSession(sequencer.entry(), client.id, principal);
        context.memory().takePosition();
        sequencer.afterCommit(() -> answer(client, attach.attempt()));
    }

    private Reply movedOn() {
        return new Reply.Detached(
                context.memory().epoch(), context.logs().leaderAddress(), "the client has attached again");
    }

    private void answer(Client client, long attempt) {
        Link link = client.link;
        Session session = context.memory().outcomes().session(client.id);
        if (link == null || session == null || client.attempt != attempt) {
            return;
        }
        if (!session.principal().equals(link.connection().principal())) {
            link.reject(ErrorCode.FORBIDDEN.failure("that client id belongs to another credential"));
            return;
        }
        client.session = session;
        client.diskPositionSent = context.disk().applied();
        Version opened = new Version(context.memory().epoch(), session.openedAt());
        link.accept(new Reply.Attached(attempt, registration, opened, client.diskPositionSent));
    }

    void unbind(Link link) {
        Client client = link.client;
        if (client != null) {
            scheduler.abandon(client);
            client.link = null;
            client.session = null;
            link.client = null;
        }
    }

    /** At the end of the registration, when nothing else is worth tidying. */
    void dropAll() {
        clients.values().stream()
                .map(client -> client.link)
                .filter(Objects::nonNull)
                .forEach(link -> link.client = null);
    }

    boolean hasRoomForOutcome(Session session) {
        long budget = context.settings().pendingBytes();
        boolean withinBudget = session.unconfirmedBytes() <= SMALL_BACKLOG_BYTES
                || (session.unconfirmedBytes() <= budget
                        && context.memory().outcomes().unconfirmedBytes() <= 2 * budget);
        return withinBudget && context.settings().heap().hasRoomFor(0);
    }

    /** Asked at the commit, when the size is known. Large results stop well before small ones, and cannot crowd them out. */
    static boolean hasRoomForResult(EngineContext context, int bytes) {
        return context.memory().outcomes().unconfirmedBytes()
                <= (bytes <= SMALL_BACKLOG_BYTES ? 4 : 1) * context.settings().pendingBytes();
    }

    /** Every node keeps the exceptions, so a confirmation with too many is taken only as far as they fit. */
    void confirm(Client client, Request.Confirm confirm) {
        long below = confirm.below();
        long[] except = confirm.except();
        if (except.length > CONFIRM_EXCEPTIONS) {
            long[] sorted = Arrays.stream(except).sorted().toArray();
            below = Math.min(below, sorted[CONFIRM_EXCEPTIONS]);
            except = Arrays.copyOf(sorted, CONFIRM_EXCEPTIONS);
        }
        MemoryEntry.confirm(sequencer.entry(), client.id, below, except);
        sequencer.proposeIfLarge();
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (nowNanos >= nextSweepNanos) {
            nextSweepNanos = nowNanos + SWEEP_PERIOD_NANOS;
            clients.values().removeIf(client -> sweep(client, nowNanos));
        }
        silences.poll(nowNanos - startNanos);
        return silences.hasWork() ? 0 : nextSweepNanos - nowNanos;
    }

    /** Returns true if the session is over. */
    private boolean sweep(Client client, long nowNanos) {
        Link link = client.link;
        if (client.heard) {
            client.heard = false;
            client.lastHeardNanos = nowNanos;
        }
        if (nowNanos - client.lastHeardNanos + silences.inheritedNanos(client.id)
                <= context.settings().sessionTimeout().toNanos()) {
            // A client that is too busy to ping must still know that its calls are newer than any abandoned outcome.
            if (link != null && client.diskPositionSent != context.disk().applied()) {
                client.diskPositionSent = context.disk().applied();
                link.accept(new Reply.Pong(context.memory().epoch(), client.diskPositionSent));
            }
            return false;
        }
        LOG.debug("Dropping the session of a silent client");
        silences.ended(client.id);
        MemoryEntry.closeSession(sequencer.entry(), client.id);
        if (link != null) {
            unbind(link);
            link.connection().close();
        }
        return true;
    }
}
