package io.twinlog.artemis;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.twinlog.broker.Receipts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.activemq.artemis.api.core.Pair;
import org.apache.activemq.artemis.core.postoffice.DuplicateIDCache;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.core.transaction.TransactionOperationAbstract;
import org.apache.activemq.artemis.utils.ByteUtil;

/**
 * A session's {@link Receipts} in the broker's journal, since Artemis goes by the numbers alone. A device may have given those
 * to other messages, if a restore has revived its session, or if Artemis has kept the numbers without the session.
 *
 * <p>Each lies beside its number in Artemis's own cache, and so ends with the session. It is written in its message's transaction, and
 * deleted in that of a later one, so it costs no flush.
 */
final class LocalReceipts extends TransactionOperationAbstract {
    private static final AttributeKey<LocalReceipts> OF_SOCKET = AttributeKey.valueOf(LocalReceipts.class, "receipts");
    private static final int ENTRY_BYTES = 2 * Integer.BYTES;

    private final ActiveMQServer server;
    private final String clientId;
    private final boolean isRestored;

    // Digests by their numbers: of the packets that Artemis has yet to take, in their order, and of those in the
    // journal.
    private final Map<Integer, Integer> coming = new LinkedHashMap<>();
    private final Map<Integer, Integer> stored = new HashMap<>();
    private final List<byte[]> spent = new ArrayList<>();

    /** @param isRestored whether the session is from before a restore */
    static LocalReceipts attach(Channel socket, ActiveMQServer server, String clientId, boolean isRestored) {
        LocalReceipts receipts = new LocalReceipts(server, clientId, isRestored);
        socket.attr(OF_SOCKET).set(receipts);
        return receipts;
    }

    /** Call it for each message that is sent in a transaction. */
    static void afterSend(ServerSession session, Transaction transaction) {
        if (session.getRemotingConnection() instanceof MQTTConnection mqtt
                && mqtt.getTransportConnection() instanceof NettyConnection netty) {
            // The cache adds to the other list of operations, which must not change while Artemis goes through it.
            Optional.ofNullable(netty.getNettyChannel().attr(OF_SOCKET).get()).ifPresent(transaction::afterStore);
        }
    }

    private LocalReceipts(ActiveMQServer server, String clientId, boolean isRestored) {
        this.server = server;
        this.clientId = clientId;
        this.isRestored = isRestored;
    }

    /** Reads those of the session that the connection resumes. After a restore, they count as the device's. */
    synchronized void resume(Receipts receipts) {
        forEachStored(server, clientId, (number, digest) -> {
            spend(number);
            stored.put(number, digest);
            if (!isOpen(number)) {
                spend(number);
            } else if (isRestored) {
                receipts.accepted(number, digest);
            }
        });
    }

    /** The digests of the ID's unreleased messages, by their numbers. Artemis keeps them even if it does not load their session. */
    static Map<Integer, Integer> openOn(ActiveMQServer server, String clientId) {
        Map<Integer, Integer> open = new HashMap<>();
        forEachStored(server, clientId, (number, digest) -> {
            if (StoredSession.hasAccepted(server, clientId, number)) {
                open.put(number, digest);
            }
        });
        return open;
    }

    private static void forEachStored(ActiveMQServer server, String clientId, BiConsumer<Integer, Integer> action) {
        for (Pair<byte[], Long> entry : StoredSession.publishCacheOf(server, clientId)
                .map(DuplicateIDCache::getMap)
                .orElse(List.of())) {
            if (entry.getA().length == ENTRY_BYTES) {
                ByteBuffer fields = ByteBuffer.wrap(entry.getA());
                action.accept(fields.getInt(), fields.getInt());
            }
        }
    }

    /** Artemis is about to get a message that no receipt matches, and has no other with that number to answer. */
    synchronized void onPublish(int number, int digest) {
        if (isRestored || !isOpen(number)) {
            free(number);
            spend(number);
            coming.put(number, digest);
        }
    }

    private void free(int number) {
        if (isOpen(number)) {
            try {
                cache().orElseThrow().deleteFromCache(ByteUtil.intToBytes(number));
            } catch (Exception failure) {
                throw new IllegalStateException("the broker's journal cannot be written: " + failure, failure);
            }
        }
    }

    synchronized void onAnswer(int number) {
        coming.remove(number);
    }

    synchronized void spend(int number) {
        Integer digest = stored.remove(number);
        if (digest != null) {
            spent.add(entry(number, digest));
        }
    }

    /** Artemis tells no plugin which packet a transaction is for, but has opened its number by now. */
    @Override
    public synchronized void beforeCommit(Transaction transaction) throws Exception {
        Integer number =
                coming.keySet().stream().filter(this::isOpen).findFirst().orElse(null);
        if (number != null) {
            DuplicateIDCache cache = cache().orElseThrow();
            for (byte[] entry : spent) {
                cache.deleteFromCache(entry, transaction);
            }
            spent.clear();
            int digest = Objects.requireNonNull(coming.remove(number));
            stored.put(number, digest);
            cache.addToCache(entry(number, digest), transaction, true);
        }
    }

    private boolean isOpen(int number) {
        return StoredSession.hasAccepted(server, clientId, number);
    }

    private Optional<DuplicateIDCache> cache() {
        return StoredSession.publishCacheOf(server, clientId);
    }

    private static byte[] entry(int number, int digest) {
        return ByteBuffer.allocate(ENTRY_BYTES).putInt(number).putInt(digest).array();
    }
}
