package io.twinlog.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.OpenFileBudget;
import io.twinlog.server.security.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Listens on a seat's address, and tells nodes from clients by the first four bytes that they send. */
public final class SeatPort implements AutoCloseable {
    private static final int ACCEPTORS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);
    private static final int NODE_READ_BYTES = 256 << 10;

    /** Who may come in. */
    public record Guard(@Nullable Tls tls, Authenticator authenticator, int maxClients) {}

    private final Loop loop;
    private final TcpPeerNetwork peers;
    private final WorkerThreads workers;
    private final Guard guard;
    private final ConnectionProxy proxy;
    /** They accept connections and do TLS handshakes, which would hold up a worker for milliseconds. */
    private final EventLoopGroup acceptors = Sockets.threads("acceptor", ACCEPTORS);

    private final CloseOnError errors = new CloseOnError();
    private final ClientPlaces clients;
    private final int strangerPlaces = OpenFileBudget.ofThisProcess().strangers();
    private final UnidentifiedConnections strangers;
    /** Empty without TLS. */
    private final Map<EventExecutor, Handshakes> handshakes = new HashMap<>();

    private @Nullable Channel listener;

    public SeatPort(Loop loop, TcpPeerNetwork peers, WorkerThreads workers, Guard guard, Destinations destinations) {
        this.proxy = new ConnectionProxy(guard.tls(), loop, destinations);
        this.loop = loop;
        this.peers = peers;
        this.workers = workers;
        this.guard = guard;
        clients = new ClientPlaces(guard.maxClients());
        strangers = new UnidentifiedConnections(strangerPlaces, clients::free);
        Tls tls = guard.tls();
        if (tls != null) {
            acceptors.forEach(thread -> handshakes.put(thread, new Handshakes(thread, tls, ACCEPTORS)));
        }
    }

    /**
     * Makes clients' handshakes background work, except while the node is the lock manager or an heir. An heir that
     * lacked its clients' connections would have to make them all in the failover. Call this before it listens.
     */
    public void paceHandshakes(BackgroundShare share, BooleanSupplier isUrgent) {
        handshakes.values().forEach(ofThread -> ofThread.pace(share, isUrgent));
    }

    /** Returns the address that it listens on. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        var server = new ServerBootstrap()
                .group(acceptors)
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                // The kernel's queue is emptied at once. In there, peers would wait behind clients who have left.
                .option(ChannelOption.RECVBUF_ALLOCATOR, Sockets.acceptingUpTo(strangerPlaces))
                .handler(new AcceptLimit(_ -> strangers.reserve()))
                .childOption(ChannelOption.ALLOCATOR, KeptBuffers.SHARED)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                });
        var bound = ListenAddress.bind(server, address);
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + Address.of(address) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        listener = bound.channel();
        return (InetSocketAddress) listener.localAddress();
    }

    private void accept(Channel channel) {
        UnidentifiedConnections.Stranger stranger = strangers.add(channel);
        Runnable settled = stranger::release;
        Handshakes ofThread = handshakes.get(channel.eventLoop());
        if (ofThread != null) {
            ofThread.secure(channel, stranger::onHandshakeBegun);
            settled = () -> {
                stranger.release();
                ofThread.onFinished(channel);
            };
        }
        ReadSizes sizes = new ReadSizes();
        channel.config().setRecvByteBufAllocator(sizes);
        channel.pipeline().addLast(new MagicReader(settled, sizes), errors);
    }

    private final class MagicReader extends ByteToMessageDecoder {
        private final Runnable onOpen;

        private final ReadSizes sizes;

        MagicReader(Runnable onOpen, ReadSizes sizes) {
            this.sizes = sizes;
            this.onOpen = onOpen;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < Integer.BYTES) {
                return;
            }
            int magic = in.readInt();
            if (magic == Wire.MAGIC) {
                ClientChannel client = new ClientChannel(context.channel(), workers.assign(context.channel()));
                context.pipeline().replace(this, null, client);
                client.moveToWorker(counting(context.channel(), 1), sizes);
                return;
            }
            if (magic == Wire.DETOUR_MAGIC || magic == Wire.RELAY_MAGIC) {
                Channel client = context.channel();
                context.pipeline().replace(this, null, proxy.newReader(magic, client, counting(client, 2), sizes));
                return;
            }
            sizes.follow(() -> NODE_READ_BYTES);
            FrameReader reader = switch (magic) {
                case PeerHello.MAGIC -> new IncomingPeer(ofNode(context.channel()), peers, loop, onOpen);
                case LifelineHello.MAGIC ->
                    new IncomingLifeline(
                            ofNode(context.channel()), peers.listener().process(), loop, onOpen);
                default -> throw new MalformedException("it is no Twinlog client or node, or it expects TLS");
            };
            context.pipeline().replace(this, null, reader);
        }

        private static Channel ofNode(Channel channel) {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (tls != null && !Tls.isNode(tls.engine().getSession())) {
                throw new MalformedException("it claims to be a node, but has no node's certificate");
            }
            return channel;
        }

        private Authenticator counting(Channel channel, int sockets) {
            return (token, onRevoked) -> {
                Access access = guard.authenticator().admit(token, onRevoked);
                if (!clients.admit(access.principal(), channel, sockets)) {
                    access.close();
                    throw ErrorCode.OVERLOADED.failure(
                            "the node has its limit of " + guard.maxClients() + " client connections");
                }
                onOpen.run();
                return access;
            };
        }
    }

    @Override
    public void close() {
        if (listener != null) {
            // If a full heap loses this task, stopping the threads closes the socket.
            listener.close().awaitUninterruptibly(1000);
            listener = null;
        }
        Sockets.stop(acceptors);
        proxy.close();
    }
}
