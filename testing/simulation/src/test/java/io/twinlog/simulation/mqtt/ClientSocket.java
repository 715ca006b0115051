package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Connector;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Fate;
import io.twinlog.broker.Handshake;
import io.twinlog.broker.Request;
import io.twinlog.broker.SessionClaim;
import io.twinlog.simulation.world.Time;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection, with the broker's end of it: the least that a connector must do to keep the promises. */
final class ClientSocket implements Connector, ConnectionListener {
    private static final long LATENCY = MILLISECOND;

    final Device device;
    final Site site;
    final Request request;
    final long sentAt;

    /** Zero until the broker has sent its CONNACK. */
    long acceptedAt;

    boolean isClosed;

    @Nullable
    Throwable refusal;

    @Nullable
    StoredSession session;

    private final Fleet fleet;
    private final Oracle oracle;
    private final BrokerProcess process;
    private Connection connection;
    private Handshake handshake;
    private boolean resumes;
    private boolean isNew;

    /** Its messages that the store has yet to answer for. They are published even if the connection closes meanwhile. */
    private CompletableFuture<?> storing = DONE;

    ClientSocket(Fleet fleet, Device device, Site site, Request request) {
        this.fleet = fleet;
        this.oracle = fleet.oracle;
        this.device = device;
        this.site = site;
        this.process = site.process();
        this.request = request;
        this.sentAt = fleet.world.now();
        note(request.cleanStart() ? "CONNECT, clean, keeps: " + request.keepsSession() : "CONNECT");
        if (process.attach(this)) {
            toBroker(this::onConnect);
        } else {
            hangUp();
        }
    }

    private void note(String what) {
        fleet.world.trace().detail("{}: {}", this, what);
    }

    private void toBroker(Runnable packet) {
        fleet.world.after(
                LATENCY,
                () -> process.execute(() -> {
                    if (!isClosed) {
                        packet.run();
                    }
                }));
    }

    private void toDevice(Runnable packet) {
        fleet.world.after(LATENCY, () -> {
            if (device.isOn(this)) {
                packet.run();
            }
        });
    }

    private void onConnect() {
        connection = process.broker.connect(request, this);
        handshake = new Handshake(connection, this, process::execute);
        handshake.start();
    }

    @Override
    public CompletableFuture<?> awaitLocalOwner(Connection own) {
        ClientSocket owner = process.owners.get(request.clientId());
        if (owner != null && !mayDisplace(owner)) {
            throw new Denied(Denied.Reason.ID_IN_USE, "another user has the client ID here");
        }
        return DONE;
    }

    private boolean mayDisplace(ClientSocket owner) {
        return connection
                .login()
                .claimant()
                .mayDisplace(owner.connection.login().claimant());
    }

    @Override
    public CompletableFuture<?> settleSession(Connection own) {
        ClientSocket owner = process.owners.get(request.clientId());
        if (owner != null && (owner.connection.admittedAt().compareTo(own.admittedAt()) > 0 || !mayDisplace(owner))) {
            handshake.onLost(Why.DISPLACED);
            return DONE;
        } else if (owner != null) {
            owner.onClose(Why.DISPLACED);
            storing = owner.storing;
        }
        process.owners.put(request.clientId(), this);
        return handshake.then(
                CompletableFuture.allOf(storing, process.whenUnreserved(request.clientId())), _ -> obey(own.session()));
    }

    private CompletableFuture<?> obey(SessionClaim claim) {
        StoredSession stored = site.sessions.get(request.clientId());
        SessionClaim.Verdict verdict =
                claim.judge(stored == null ? null : stored.stamp, stored != null && !stored.isPresent(), List.of());
        note("the verdict is " + verdict);
        oracle.onVerdict(this, stored, verdict.fate());
        resumes = stored != null && verdict.fate() == Fate.CURRENT && !request.cleanStart();
        session = resumes ? stored : new StoredSession("", request.user());
        resumes &= session.isPresent();
        isNew = !session.equals(stored);
        if (verdict.newStamp() != null) {
            session.stamp = verdict.newStamp();
        }
        if (request.keepsSession()) {
            site.sessions.put(request.clientId(), session);
        } else {
            site.sessions.remove(request.clientId());
        }
        return site.flush(process);
    }

    @Override
    public CompletableFuture<?> recordSession(Connection own) {
        return own.session().record(List.of());
    }

    @Override
    public void accept() {
        acceptedAt = fleet.world.now();
        note("CONNACK, session present: " + resumes);
        oracle.onAccepted(this, resumes);
        toDevice(() -> {
            oracle.onConnAck(this);
            device.onConnAck(this, isNew);
        });
    }

    @Override
    public void refuse(Throwable cause) {
        if (!isClosed) {
            note("refused: " + cause);
            refusal = cause;
            oracle.onRefused(this, cause);
            close();
        }
    }

    void subscribe(String filter, boolean isWanted) {
        toBroker(() -> {
            notePacket(false, 0);
            if (isWanted) {
                session.subscriptions.add(filter);
            } else {
                session.subscriptions.remove(filter);
            }
        });
    }

    void ping() {
        toBroker(() -> {
            notePacket(false, 0);
            toDevice(() -> device.onPingResp(this));
        });
    }

    private void notePacket(boolean isDuplicate, int released) {
        connection.receipts().notePacket(Duration.ofNanos(fleet.world.now() - acceptedAt), isDuplicate, released);
    }

    void publish(Message message, boolean isDuplicate) {
        toBroker(() -> {
            if (process.isStopping) {
                return;
            }
            notePacket(isDuplicate, 0);
            if (connection.receipts().isRepeat(message.number, isDuplicate, message.digest())) {
                fleet.world.trace().mark(Oracle.Seen.REPEAT_KNOWN_BY_ITS_RECEIPT);
                toDevice(() -> device.onPubRec(this, message));
            } else {
                storing = site.whenUnstalled(process).thenRun(() -> store(message, isDuplicate));
            }
        });
    }

    private void store(Message message, boolean isDuplicate) {
        if (session.openNumbers.add(message.number)
                || (!isDuplicate && connection.session().isFromBeforeARestore())) {
            note("publishes " + message);
            oracle.onPublished(this, message);
        }
        connection.receipts().accepted(message.number, message.digest());
        toDevice(() -> device.onPubRec(this, message));
    }

    void release(int number) {
        toBroker(() -> {
            if (process.isStopping) {
                return;
            }
            note("releases " + number);
            notePacket(false, number);
            connection.session().receipts().released(number);
            session.openNumbers.remove(number);
            toDevice(device::onPubComp);
        });
    }

    void closeAfter(long delay) {
        note(delay == 0 ? "the device closes" : "the device vanishes");
        fleet.world.after(delay, () -> toBroker(this::close));
    }

    @Override
    public void onClose(Why why) {
        if (!isClosed) {
            note("closed as " + why);
            oracle.onTold(this, why);
            close();
        }
    }

    private void close() {
        hangUp();
        handshake.abandon();
        var _ = storing.thenRun(() -> {
            process.detach(this);
            var _ = connection.release();
        });
    }

    /** All that the death of its broker does. */
    void hangUp() {
        isClosed = true;
        oracle.onClosed(this);
        toDevice(() -> device.onClosed(this));
    }

    CompletableFuture<?> stored() {
        return storing;
    }

    boolean isLive() {
        return acceptedAt != 0 && !isClosed;
    }

    @Override
    public String toString() {
        return device + " on " + site + " from " + Time.format(sentAt);
    }
}
