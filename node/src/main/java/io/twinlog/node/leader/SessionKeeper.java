package io.twinlog.node.leader;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.Places;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.Outcomes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Binds each client's session to one connection at a time, and drops the sessions of clients that are gone. */
public final class SessionKeeper {
    private static final Logger LOG = NodeLog.of(SessionKeeper.class);
    private static final int MAX_SESSIONS = 30_000;
    private static final int CONFIRM_EXCEPTIONS = 4_096;
    private static final int EXCEPTIONS_WHEN_SHORT = 16;
    private static final long SWEEP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EngineContext context;
    private final long registration;
    private final Sequencer sequencer;

    private final Map<Long, ClientState> clients = new LinkedHashMap<>();
    private final Places places = new Places(MAX_SESSIONS);
    private final DiskCommits diskCommits;
    private final MemoryQuota room;

    /** The latest confirmation of each client that came while the log was full. */
    private final Map<Long, Request.Confirm> unlogged = new LinkedHashMap<>();

    private final IdleTimes silences;
    private final long startNanos;
    private final Crowd returns;
    private long nextSweepNanos;

    SessionKeeper(
            EngineContext context, long registration, Sequencer sequencer, DiskCommits diskCommits, MemoryQuota room) {

        this.diskCommits = diskCommits;
        this.room = room;
        this.context = context;
        this.registration = registration;
        this.sequencer = sequencer;

        Outcomes outcomes = context.memory().outcomes();
        for (long id : outcomes.clientIds()) {
            clients.put(
                    id, admit(id, Objects.requireNonNull(outcomes.session(id)).principal()));
        }
        this.silences = new IdleTimes(
                new ProgressNotes(context, sequencer, ProgressNotes.Topic.SESSION_SILENCE), clients.keySet());
        this.startNanos = context.clock().nowNanos();
        this.returns = new Crowd(startNanos);
    }

    /**
     * The answer waits for the memory log, so by then every earlier call of this client has either left its record or
     * can never run.
     */
    public void attach(ClientLink link, Request.Attach attach) {
        Outcomes outcomes = context.memory().outcomes();
        String principal = link.connection().principal();
        ClientRecord known = outcomes.session(attach.clientId());
        if (attach.clientId() == 0 || (known != null && !known.principal().equals(principal))) {
            link.reject(ErrorCode.FORBIDDEN.failure("that client id is zero, or belongs to another credential"));
            return;
        }
        if (!places.hasRoom(principal, 1) && !clients.containsKey(attach.clientId())) {
            link.accept(new Reply.Detached(context.memory().epoch(), "", "the limit is " + MAX_SESSIONS + " sessions"));
            return;
        }
        ClientState client = clients.computeIfAbsent(attach.clientId(), id -> admit(id, principal));
        if (attach.attempt() <= client.attempt) {
            link.accept(movedOn());
            return;
        }
        Safepoint.Stopped stopped = context.safepoint().stopWorkers();
        unbind(link);
        if (client.link != null) {
            client.link.accept(movedOn());
            unbind(client.link);
        }
        if (known != null && client.attempt == 0) {
            returns.onArrival(context.clock().nowNanos());
        }
        client.attempt = attach.attempt();
        client.heard = true;
        client.link = link;
        link.client = client;
        silences.heard(client.id);
        MemoryEntry.openSession(sequencer.entry(), client.id, principal);
        sequencer.takePosition(stopped);
        sequencer.afterCommit(() -> answer(client, attach.attempt()));
    }

    /** The first attaches of an earlier lock manager's clients. */
    Crowd returns() {
        return returns;
    }

    private ClientState admit(long id, String principal) {
        places.add(principal, 1);
        return new ClientState(id, principal);
    }

    private Reply movedOn() {
        return new Reply.Detached(
                context.memory().epoch(), context.logs().leaderAddress(), "the client has attached again");
    }

    private void answer(ClientState client, long attempt) {
        ClientLink link = client.link;
        ClientRecord session = context.memory().outcomes().session(client.id);
        if (link == null || session == null || client.attempt != attempt) {
            return;
        }
        if (!session.principal().equals(link.connection().principal())) {
            link.reject(ErrorCode.FORBIDDEN.failure("that client id belongs to another credential"));
            return;
        }
        link.pendingAttach = null;
        long highest = Math.max(session.highestSequence(), diskCommits.highestSequence(client.id));
        client.binding = new SessionBinding(client.id, session, highest);
        client.diskPositionSent = context.disk().lastDiskIndex();
        Version opened = new Version(context.memory().epoch(), session.openedAt());
        long forcedEpoch = link.protocolVersion() < Wire.RELEASE_0_9_VERSION
                ? 0
                : context.disk().site(context.logs().clusterId()).marks().forcedEpoch();
        link.connection()
                .bind(
                        client.binding,
                        new Reply.Attached(attempt, registration, opened, client.diskPositionSent, forcedEpoch));
    }

    public void unbind(ClientLink link) {
        ClientState client = link.client;
        if (client != null) {
            separate(client, link);
        }
    }

    private static void separate(ClientState client, ClientLink link) {
        if (client.binding != null) {
            client.heard |= client.binding.takeHeard();
            client.binding.end();
        }
        client.binding = null;
        client.link = null;
        link.client = null;
    }

    /** The client will never ask about a call again. */
    void close(ClientState client) {
        ClientLink link = client.link;
        if (link != null) {
            // Stop the workers, so that any running call of this client reaches the logs before its record is dropped.
            context.safepoint().stopWorkers();
            unbind(link);
            link.connection().close();
        }
        if (clients.remove(client.id) != null) {
            places.add(client.principal, -1);
        }
        unlogged.remove(client.id);
        diskCommits.forget(client.id);
        silences.ended(client.id);
        MemoryEntry.closeSession(sequencer.entry(), client.id);
    }

    /** Drops every binding at the end of the registration, when nothing else is worth tidying. */
    void dropAll() {
        for (ClientState client : clients.values()) {
            if (client.link != null) {
                separate(client, client.link);
            }
        }
    }

    /** Every node keeps the exceptions, so a confirmation with too many is taken only as far as they fit. */
    public void confirm(ClientLink link, Request.Confirm confirm) {
        ClientState client = link.client;
        if (client == null || client.binding == null) {
            return;
        }
        long below = confirm.below();
        long[] except = confirm.except();
        boolean full = sequencer.isFull();
        int most = full || room.isShortOfOutcomes() ? EXCEPTIONS_WHEN_SHORT : CONFIRM_EXCEPTIONS;
        if (except.length > most) {
            long[] sorted = Arrays.stream(except).sorted().toArray();
            below = Math.min(below, sorted[most]);
            except = Arrays.copyOf(sorted, most);
        }
        unlogged.put(client.id, new Request.Confirm(below, except));
        logConfirmations();
    }

    private void logConfirmations() {
        if (!unlogged.isEmpty() && !sequencer.isFull()) {
            unlogged.forEach(
                    (id, confirm) -> MemoryEntry.confirm(sequencer.entry(), id, confirm.below(), confirm.except()));
            unlogged.clear();
            sequencer.proposeIfLarge();
        }
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        logConfirmations();
        if (nowNanos >= nextSweepNanos) {
            nextSweepNanos = nowNanos + SWEEP_PERIOD_NANOS;
            clients.values().stream()
                    .filter(client -> isSilent(client, nowNanos))
                    .toList()
                    .forEach(this::close);
        }
        silences.poll(nowNanos - startNanos);
        return silences.hasWork() ? 0 : nextSweepNanos - nowNanos;
    }

    /** Returns true if the session is over. */
    private boolean isSilent(ClientState client, long nowNanos) {
        ClientLink link = client.link;
        if ((client.binding != null && client.binding.takeHeard()) || client.heard) {
            client.heard = false;
            client.lastHeardNanos = nowNanos;
        }
        if (nowNanos - client.lastHeardNanos + silences.inheritedNanos(client.id)
                <= context.settings().sessionTimeout().toNanos()) {
            // A client that is too busy to ping must still know that its calls are newer than any abandoned outcome.
            if (link != null && client.diskPositionSent != context.disk().lastDiskIndex()) {
                client.diskPositionSent = context.disk().lastDiskIndex();
                link.accept(new Reply.Pong(context.memory().epoch(), client.diskPositionSent));
            }
            return false;
        }
        LOG.debug("Dropping the session of a silent client");
        return true;
    }
}
