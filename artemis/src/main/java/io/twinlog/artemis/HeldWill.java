package io.twinlog.artemis;

import io.netty.buffer.Unpooled;
import java.lang.reflect.Field;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSession;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;

/** A will that was taken out of its stored session, which may end before it is sent. */
record HeldWill(MQTTSessionState stored, MQTTSession sender, MQTTSessionState will) {
    private static final Field STATE = PrivateFields.toReplace(MQTTSession.class, "state");

    /** The caller holds the session's lock. */
    static HeldWill of(MQTTSessionState stored) {
        MQTTSessionState will = new MQTTSessionState(stored.getClientId());
        will.setWillTopic(stored.getWillTopic());
        will.setWillMessage(Unpooled.copiedBuffer(
                stored.getWillMessage().slice(0, stored.getWillMessage().writerIndex())));
        will.setWillQoSLevel(stored.getWillQoSLevel());
        will.setWillRetain(stored.isWillRetain());
        will.setWillPublishProperties(stored.getWillPublishProperties());
        return new HeldWill(stored, stored.getSession(), will);
    }

    /** Returns false if it was refused. */
    boolean send() {
        synchronized (stored) {
            will.getWillMessage().readerIndex(0);
            PrivateFields.replace(STATE, sender, will);
            try {
                sender.sendWillMessage();
            } finally {
                PrivateFields.replace(STATE, sender, stored);
            }
            return will.getWillStatus() == MQTTSessionState.WillStatus.SENT;
        }
    }
}
