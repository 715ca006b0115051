package io.twinlog.artemis;

import org.apache.activemq.artemis.core.protocol.openwire.OpenWireConnection;
import org.apache.activemq.artemis.core.protocol.openwire.amq.AMQConsumer;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.command.ConsumerControl;

/** A class of its own, which a broker without the OpenWire module never loads. */
final class OpenWireConsumers {
    private OpenWireConsumers() {}

    /** Artemis's own way to tell the client closes the whole connection. */
    static void tellOfEnd(RemotingConnection connection, ServerConsumer consumer) throws Exception {
        if (consumer.getProtocolData() instanceof AMQConsumer known) {
            ConsumerControl order = new ConsumerControl();
            order.setConsumerId(known.getId());
            order.setClose(true);
            ((OpenWireConnection) connection).dispatchAsync(order);
        } else {
            consumer.disconnect();
        }
    }
}
