package io.twinlog.artemis;

import io.netty.buffer.ByteBufUtil;
import io.twinlog.broker.Login;
import io.twinlog.broker.SealedPasswords;
import java.util.Base64;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQBuffer;
import org.apache.activemq.artemis.api.core.ActiveMQBuffers;
import org.apache.activemq.artemis.api.core.JsonUtil;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.persistence.StorageManager;
import org.apache.activemq.artemis.core.persistence.impl.journal.LargeServerMessageImpl;
import org.apache.activemq.artemis.core.postoffice.DuplicateIDCache;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.impl.AddressInfo;
import org.apache.activemq.artemis.core.server.impl.RoutingContextImpl;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.core.transaction.impl.TransactionImpl;
import org.apache.activemq.artemis.json.JsonArray;
import org.apache.activemq.artemis.utils.ByteUtil;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A will that Artemis and its other plugins have let through. It needs no session, and so outlasts its own and the broker's run.
 *
 * @param user empty if it has no row in Twinlog
 * @param hashFingerprint stands for the hash that let the device in
 * @param encoded the message, in Base64
 * @param sealedPassword for a user whose hash has been replaced. Null in the wills that 0.7.0 held
 */
record HeldWill(
        String user,
        String hashFingerprint,
        String topic,
        String encoded,
        @Nullable String sealedPassword) {
    /** Keeps a broker that dies just after a send from sending the will again. */
    private static final SimpleString SENT = SimpleString.of("$twinlog-wills");

    private static final int FIRST_BUFFER_BYTES = 1024;

    static HeldWill of(Login login, SealedPasswords passwords, String topic, Message message) {
        ActiveMQBuffer bytes = ActiveMQBuffers.dynamicBuffer(FIRST_BUFFER_BYTES);
        inOnePiece(message).persist(bytes);
        return new HeldWill(
                login.isExternal() ? "" : login.claimant().user(),
                login.hashFingerprint(),
                topic,
                Base64.getEncoder().encodeToString(ByteBufUtil.getBytes(bytes.byteBuf())),
                login.isExternal() ? null : passwords.seal(login).orElse(null));
    }

    /** A large message has its body in a file. */
    private static Message inOnePiece(Message message) {
        if (!message.isLargeMessage()) {
            return message;
        }
        ActiveMQBuffer body = message.toCore().getReadOnlyBodyBuffer();
        CoreMessage whole = new CoreMessage(message.getMessageID(), FIRST_BUFFER_BYTES);
        whole.moveHeadersAndProperties(message);
        whole.getBodyBuffer().writeBytes(ByteBufUtil.getBytes(body.byteBuf()));
        return whole;
    }

    static HeldWill parse(String text) {
        JsonArray parts = JsonUtil.readJsonArray(text);
        return new HeldWill(
                parts.getString(0),
                parts.getString(1),
                parts.getString(2),
                parts.getString(3),
                parts.getString(4, null));
    }

    String text() {
        return JsonUtil.toJsonArray(Stream.of(user, hashFingerprint, topic, encoded, sealedPassword)
                        .filter(Objects::nonNull)
                        .toList())
                .toString();
    }

    CoreMessage message() {
        CoreMessage message = new CoreMessage();
        message.reloadPersistence(
                ActiveMQBuffers.wrappedBuffer(Base64.getDecoder().decode(encoded)), null);
        return message;
    }

    /** As Artemis sends a message of MQTT. */
    void send(ActiveMQServer server) throws Exception {
        CoreMessage message = message();
        byte[] id = ByteUtil.longToBytes(message.getMessageID());
        DuplicateIDCache sent = server.getPostOffice().getDuplicateIDCache(SENT);
        if (sent.contains(id)) {
            return;
        }
        renew(server, message);
        Transaction transaction = new TransactionImpl(server.getStorageManager());
        try {
            if (message.getBooleanProperty(MQTTUtil.MQTT_MESSAGE_RETAIN_KEY)) {
                retain(server, message, transaction);
            }
            server.getPostOffice()
                    .route(
                            storable(server, message),
                            new RoutingContextImpl(transaction).setRoutingType(message.getRoutingType()),
                            false);
            sent.addToCache(id, transaction);
            transaction.commit();
        } catch (Exception failure) {
            transaction.rollback();
            throw failure;
        }
    }

    /** Its time to live begins now. */
    private void renew(ActiveMQServer server, Message message) throws Exception {
        long now = System.currentTimeMillis();
        if (message.getExpiration() != 0) {
            message.setExpiration(message.getExpiration() - message.getTimestamp() + now);
        }
        message.setTimestamp(now);
        if (server.getConfiguration().isPopulateValidatedUser() && !user.isEmpty()) {
            message.setValidatedUserID(user);
        }
        SimpleString address = CompositeAddress.extractAddressName(message.getAddressSimpleString());
        if (server.getAddressInfo(address) == null
                && server.getAddressSettingsRepository()
                        .getMatch(address.toString())
                        .isAutoCreateAddresses()) {
            server.addAddressInfo(new AddressInfo(address, RoutingType.MULTICAST).setAutoCreated(true));
        }
    }

    private void retain(ActiveMQServer server, CoreMessage message, Transaction transaction) throws Exception {
        String name = MQTTUtil.getCoreRetainAddressFromMqttTopic(
                topic, server.getConfiguration().getWildcardConfiguration());
        Queue retained = server.createQueue(QueueConfiguration.of(name).setAutoCreated(true), true);
        retained.deleteAllReferences();
        if (message.getBodyBufferSize() > 0) {
            MQTTUtil.sendMessageDirectlyToQueue(
                    server.getStorageManager(),
                    server.getPostOffice(),
                    storable(server, message),
                    retained,
                    transaction);
        }
    }

    private static Message storable(ActiveMQServer server, Message message) throws Exception {
        StorageManager journal = server.getStorageManager();
        return LargeServerMessageImpl.checkLargeMessage(message.copy(journal.generateID()), journal);
    }
}
