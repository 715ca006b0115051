package io.twinlog.examples.broker;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.twinlog.client.TwinlogException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Speaks the part of MQTT 3.1.1 that concerns a connection's life. Any other packet ends the connection. */
final class MqttHandler extends SimpleChannelInboundHandler<MqttMessage> {
    private final Registry registry;
    private boolean connectSeen;

    MqttHandler(Registry registry) {
        this.registry = registry;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        if (message instanceof MqttConnectMessage connect && !connectSeen) {
            connectSeen = true;
            onConnect(context, connect);
        } else if (connectSeen
                && message.decoderResult().isSuccess()
                && message.fixedHeader().messageType() == MqttMessageType.PINGREQ) {
            var _ = context.writeAndFlush(MqttMessage.PINGRESP);
        } else {
            var _ = context.close();
        }
    }

    private void onConnect(ChannelHandlerContext context, MqttConnectMessage connect) {
        MqttConnectPayload payload = connect.payload();
        if (connect.variableHeader().version() != MqttVersion.MQTT_3_1_1.protocolLevel()) {
            answer(context, MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
        } else if (payload.clientIdentifier().isEmpty()) {
            answer(context, MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED);
        } else if (payload.userName() == null || payload.passwordInBytes() == null) {
            answer(context, MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD);
        } else {
            // MQTT allows a device one and a half keep-alive periods of silence.
            long silenceMs = connect.variableHeader().keepAliveTimeSeconds() * 1500L;
            context.pipeline()
                    .replace(ReadTimeoutHandler.class, null, new ReadTimeoutHandler(silenceMs, TimeUnit.MILLISECONDS));
            Device device = new Device(payload.clientIdentifier(), context.channel());
            var _ = registry.admit(device, payload.userName(), payload.passwordInBytes())
                    .whenComplete((_, error) -> answer(context, returnCode(error)));
        }
    }

    private static MqttConnectReturnCode returnCode(@Nullable Throwable error) {
        if (error == null) {
            return MqttConnectReturnCode.CONNECTION_ACCEPTED;
        }
        return TwinlogException.unwrap(error) instanceof TwinlogException.ConditionFailed
                ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD
                : MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
    }

    private static void answer(ChannelHandlerContext context, MqttConnectReturnCode code) {
        boolean accepted = code == MqttConnectReturnCode.CONNECTION_ACCEPTED;
        context.writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
                .addListener(accepted ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
