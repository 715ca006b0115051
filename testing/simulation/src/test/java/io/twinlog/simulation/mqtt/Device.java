package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.broker.Request;
import io.twinlog.simulation.world.Dice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An MQTT client with one connection at a time, and at most one message of QoS 2 on its way. */
final class Device {
    private static final long GOES_ON_AFTER = 3500 * MILLISECOND;

    final String clientId;
    final String user;

    private final Fleet fleet;
    private final Dice dice;
    private @Nullable ClientSocket socket;
    private @Nullable Site lastSite;
    private boolean isConnected;

    /** Its PUBREC has yet to come. */
    private @Nullable Message unacknowledged;

    /** The number whose PUBCOMP has yet to come, or zero. */
    private int unreleased;

    /** The message of that number, if it was acknowledged. */
    private @Nullable Message acknowledged;

    /** One whose exchange it gave up when it was told of a new session. */
    private @Nullable Message forgotten;

    private long connectedAt;

    /** Whether it has had an answer on its connection, long after it would have repeated any message. */
    private boolean hasGoneOn;

    Device(Fleet fleet, Dice dice, String clientId, String user) {
        this.fleet = fleet;
        this.dice = dice;
        this.clientId = clientId;
        this.user = user;
    }

    void act() {
        if (socket == null) {
            connect(lastSite != null && dice.chance(0.4) ? lastSite : dice.pick(fleet.sites), dice.chance(0.15));
        } else if (!isConnected) {
            return;
        } else if (forgotten != null) {
            sendTheForgottenAnew(socket, forgotten);
        } else if (dice.chance(0.3)) {
            leave();
        } else if (dice.chance(0.4)) {
            socket.subscribe(dice.pick(List.of("a", "b")), dice.chance(0.8));
        } else if (unacknowledged == null && unreleased == 0 && fleet.hasOneDevice(clientId)) {
            unacknowledged = fleet.oracle.newMessage(dice.pick(1, 1, 2));
            socket.publish(unacknowledged, false);
            mayLeaveNow();
        }
    }

    /** An equal message with the same number, whose first try is lost with the link. */
    private void sendTheForgottenAnew(ClientSocket own, Message earlier) {
        if (hasGoneOn) {
            fleet.world.trace().mark(Oracle.Seen.FORGOTTEN_MESSAGE_SENT_ANEW);
            unacknowledged = new Message(earlier.number, earlier.payload);
            leave();
        } else {
            own.ping();
        }
    }

    void onPingResp(ClientSocket own) {
        hasGoneOn = isOn(own) && fleet.world.now() - connectedAt > GOES_ON_AFTER;
    }

    ClientSocket connect(Site site, boolean isClean) {
        leave();
        Request request = new Request(
                clientId,
                user,
                fleet.accounts.passwordOf(user).getBytes(StandardCharsets.UTF_8),
                null,
                true,
                isClean,
                !isClean || dice.nextBoolean());
        if (isClean) {
            // The broker may forget the message, and yet its CONNACK be lost. The open number then stays taken.
            unreleased = unacknowledged == null ? unreleased : unacknowledged.number;
            unacknowledged = null;
        }
        ClientSocket opened = new ClientSocket(fleet, this, site, request);
        socket = opened;
        lastSite = site;
        long patience = fleet.isCalm() || dice.chance(0.8) ? 8 * SECOND : dice.spread(MILLISECOND, 100 * MILLISECOND);
        fleet.world.after(patience, () -> {
            if (opened.equals(socket) && !isConnected) {
                leave();
            }
        });
        return opened;
    }

    /** Now and then its link dies with no close, which the broker finds out only by the keep-alive. */
    void leave() {
        if (socket != null) {
            socket.closeAfter(isConnected && !fleet.isCalm() && dice.chance(0.25) ? 3 * SECOND : 0);
            onClosed(socket);
        }
    }

    private void mayLeaveNow() {
        if (!fleet.isCalm() && dice.chance(0.25)) {
            leave();
        }
    }

    boolean isOn(ClientSocket asked) {
        return asked.equals(socket);
    }

    /** @param isNew whether the broker has nothing of its session */
    void onConnAck(ClientSocket own, boolean isNew) {
        isConnected = true;
        connectedAt = fleet.world.now();
        hasGoneOn = false;
        if (isNew && acknowledged != null && !own.request.cleanStart() && dice.chance(0.5)) {
            forgotten = acknowledged;
            onPubComp();
        }
        if (own.request.cleanStart()) {
            onPubComp();
        } else if (unacknowledged != null) {
            own.publish(unacknowledged, true);
        } else if (unreleased != 0) {
            own.release(unreleased);
        }
    }

    void onPubRec(ClientSocket own, Message message) {
        fleet.oracle.onAcknowledged(message);
        unacknowledged = null;
        unreleased = message.number;
        acknowledged = message;
        mayLeaveNow();
        if (isOn(own)) {
            own.release(unreleased);
        }
    }

    void onPubComp() {
        acknowledged = null;
        unreleased = 0;
    }

    void onClosed(ClientSocket own) {
        if (isOn(own)) {
            if (isConnected && !own.request.keepsSession()) {
                unacknowledged = null;
                onPubComp();
            }
            forgotten = null;
            socket = null;
            isConnected = false;
        }
    }

    @Override
    public String toString() {
        return user + "'s " + clientId;
    }
}
