package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.twinlog.broker.Receipts;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Keeps a connection's {@link Receipts}, by which a broker knows a message of QoS 2 that another has accepted. */
final class Repeats {
    private final Receipts receipts;
    private final LocalReceipts local;

    /** The digests of the messages that Artemis has yet to answer, by their numbers. */
    private final Map<Integer, Integer> unanswered = new HashMap<>();

    Repeats(Receipts receipts, LocalReceipts local) {
        this.local = local;
        this.receipts = receipts;
    }

    /** Gives the answer to a repeat, which Artemis must not get. */
    synchronized Optional<MqttMessage> onRead(MqttMessage packet) {
        if (packet instanceof MqttPublishMessage message && packet.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE) {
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
        } else if (packet.variableHeader() instanceof MqttMessageIdVariableHeader header
                && packet.fixedHeader().messageType() == MqttMessageType.PUBREL) {
            unanswered.remove(header.messageId());
            receipts.released(header.messageId());
            local.spend(header.messageId());
        }
        return Optional.empty();
    }

    synchronized void onWrite(Object packet) {
        if (packet instanceof MqttMessage answer
                && answer.fixedHeader().messageType() == MqttMessageType.PUBREC
                && answer.variableHeader() instanceof MqttMessageIdVariableHeader header) {
            Integer digest = unanswered.remove(header.messageId());
            local.onAnswer(header.messageId());
            // The codes from 0x80 on are failures.
            boolean isRefusal = header instanceof MqttPubReplyMessageVariableHeader reply && reply.reasonCode() < 0;
            if (digest != null && !isRefusal) {
                receipts.accepted(header.messageId(), digest);
            }
        }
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
    }
}
