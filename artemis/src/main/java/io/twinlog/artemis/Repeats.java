package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.broker.Receipts;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Keeps a connection's {@link Receipts}, by which a broker knows a message of QoS 2 that another has accepted. */
final class Repeats {
    private final Receipts receipts;
    private final LocalReceipts local;
    private final OpenExchanges open;
    private final Runnable noteExpiry;

    /** The digests of the messages that Artemis has yet to answer, by their numbers. */
    private final Map<Integer, Integer> unanswered = new HashMap<>();

    /** Set by its CONNACK. */
    private OptionalLong acceptedAtNanos = OptionalLong.empty();

    private boolean hasNotedExpiry;

    /** @param noteExpiry keeps the session's expiry for its open numbers */
    Repeats(Receipts receipts, LocalReceipts local, OpenExchanges open, Runnable noteExpiry) {
        this.noteExpiry = noteExpiry;
        this.open = open;
        this.local = local;
        this.receipts = receipts;
    }

    /** Passes a packet on to Artemis, or answers it if it is a repeat. */
    void onRead(MqttMessage packet, Consumer<MqttMessage> artemis, Consumer<MqttMessage> device) {
        if (packet.decoderResult().isFailure()) {
            artemis.accept(packet);
            return;
        }
        Optional<MqttMessage> answer = Optional.empty();
        synchronized (this) {
            int released = numberIn(packet, MqttMessageType.PUBREL);
            boolean isMessage = packet instanceof MqttPublishMessage;
            acceptedAtNanos.ifPresent(at -> receipts.notePacket(
                    Duration.ofNanos(System.nanoTime() - at),
                    isMessage && packet.fixedHeader().isDup(),
                    released));
            if (released != 0 || (isMessage && packet.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE)) {
                try {
                    if (!open.enter(this)) {
                        ReferenceCountUtil.release(packet);
                        return;
                    }
                    answer = note(packet);
                } finally {
                    leaveIfAnswered();
                }
            }
        }
        answer.ifPresentOrElse(device, () -> artemis.accept(packet));
    }

    /** Zero if it is of another type. */
    private static int numberIn(MqttMessage packet, MqttMessageType type) {
        return packet.fixedHeader().messageType() == type
                        && packet.variableHeader() instanceof MqttMessageIdVariableHeader header
                ? header.messageId()
                : 0;
    }

    private void leaveIfAnswered() {
        if (unanswered.isEmpty()) {
            open.leave(this);
        }
    }

    /** Gives the answer to a repeat, which Artemis must not get. */
    private Optional<MqttMessage> note(MqttMessage packet) {
        if (packet instanceof MqttPublishMessage message) {
            int number = message.variableHeader().packetId();
            int digest = Receipts.digest(
                    message.variableHeader().topicName(), message.payload().nioBuffer());
            if (receipts.isRepeat(number, message.fixedHeader().isDup(), digest)) {
                message.release();
                return Optional.of(new MqttMessage(
                        new MqttFixedHeader(MqttMessageType.PUBREC, false, MqttQoS.AT_MOST_ONCE, false, 0),
                        MqttMessageIdVariableHeader.from(number)));
            }
            receipts.released(number);
            if (unanswered.put(number, digest) == null) {
                local.onPublish(number, digest);
            }
        } else {
            int number = numberIn(packet, MqttMessageType.PUBREL);
            unanswered.remove(number);
            receipts.released(number);
            local.spend(number);
        }
        return Optional.empty();
    }

    synchronized void onWrite(Object packet) {
        if (packet instanceof MqttConnAckMessage) {
            acceptedAtNanos = OptionalLong.of(System.nanoTime());
            noteExpiryOnce();
        } else if (packet instanceof MqttMessage answer
                && answer.fixedHeader().messageType() == MqttMessageType.PUBREC
                && answer.variableHeader() instanceof MqttMessageIdVariableHeader header) {
            Integer digest = unanswered.remove(header.messageId());
            local.onAnswer(header.messageId());
            // The codes from 0x80 on are failures.
            boolean isRefusal = header instanceof MqttPubReplyMessageVariableHeader reply && reply.reasonCode() < 0;
            if (digest != null && !isRefusal) {
                receipts.accepted(header.messageId(), digest);
                noteExpiryOnce();
            }
            leaveIfAnswered();
        }
    }

    private void noteExpiryOnce() {
        if (!hasNotedExpiry && !receipts.text().isEmpty()) {
            hasNotedExpiry = true;
            noteExpiry.run();
        }
    }

    /** A DISCONNECT may have changed the expiry. */
    synchronized void onEnd() {
        hasNotedExpiry = false;
        noteExpiryOnce();
    }

    synchronized boolean awaitsAnswers() {
        return !unanswered.isEmpty();
    }

    /** The connection has closed, perhaps between a message and its answer. */
    synchronized void settle(IntPredicate wasAccepted) {
        unanswered.forEach((number, digest) -> {
            if (wasAccepted.test(number)) {
                receipts.accepted(number, digest);
            }
        });
        unanswered.clear();
        leaveIfAnswered();
    }
}
