package io.twinlog.agent;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.twinlog.broker.Broker;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The agent's sockets. One thread serves them all, and checks the logins. */
public final class Agent implements AutoCloseable {
    private static final int MOST_PATH_BYTES = 107;
    private static final int FILE_TYPE_BITS = 0xF000;
    private static final int SOCKET_TYPE = 0xC000;

    private final Broker broker;
    private final OpenConnections connections;
    private final TicketKey ticketKey;
    private final String tables;
    private final List<RabbitMqRules> rabbitMqs = new CopyOnWriteArrayList<>();
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

    public Agent(Broker.Builder settings, String tables) {
        this.broker = settings.tables(tables).loginsOn(loop.next()).open();
        this.tables = tables;
        this.connections = new OpenConnections();
        this.ticketKey = new TicketKey(broker, tables);
        TicketRenewal renewal = new TicketRenewal(connections);
        Runnable step = () -> {
            broker.db().lastKnownEpoch().ifPresent(renewal::onEpoch);
            renewal.step();
        };
        var _ = loop.scheduleWithFixedDelay(step, 1, 1, TimeUnit.SECONDS);
    }

    public Broker broker() {
        return broker;
    }

    /** Start the process with a umask of 077, so that the socket is private from its first moment. */
    public void serveAdapters(Path socket) throws IOException {
        if (socket.toString().getBytes(StandardCharsets.UTF_8).length > MOST_PATH_BYTES) {
            throw new IllegalArgumentException("a socket's path may have " + MOST_PATH_BYTES + " bytes");
        }
        removeIfStale(socket);
        listen(
                EpollServerDomainSocketChannel.class,
                new DomainSocketAddress(socket.toFile()),
                channel -> AdapterSession.serve(channel, broker, ticketKey, connections));
        Files.setPosixFilePermissions(socket, PosixFilePermissions.fromString("rw-------"));
    }

    public void serveRabbitMq(InetSocketAddress address, RabbitMq settings) throws IOException {
        RabbitMqRules rules = new RabbitMqRules(broker, tables, settings);
        boolean isLocal = address.getAddress().isLoopbackAddress();
        listen(EpollServerSocketChannel.class, address, channel -> RabbitMqHandler.serve(channel, rules, isLocal));
        rabbitMqs.add(rules);
        rules.start();
    }

    public void serveMetrics(InetSocketAddress address) throws IOException {
        listen(EpollServerSocketChannel.class, address, channel -> AgentMetrics.serve(channel, broker, connections));
    }

    /** An agent that was killed leaves its socket behind. */
    private static void removeIfStale(Path socket) throws IOException {
        if (!Files.exists(socket, LinkOption.NOFOLLOW_LINKS)) {
            return;
        } else if (((int) Files.getAttribute(socket, "unix:mode", LinkOption.NOFOLLOW_LINKS) & FILE_TYPE_BITS)
                != SOCKET_TYPE) {
            throw new IOException(socket + " exists, and is no socket");
        }
        try (SocketChannel _ = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            throw new IOException("another process is listening on " + socket);
        } catch (ConnectException nobodyListens) {
            Files.delete(socket);
        }
    }

    private void listen(Class<? extends ServerChannel> kind, SocketAddress address, Consumer<Channel> serve)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(kind)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        serve.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
    }

    /** Leaves the devices' rows in place, for the next agent to resume. */
    @Override
    public void close() {
        connections.keepAll();
        rabbitMqs.forEach(RabbitMqRules::close);
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
        broker.abandon();
    }
}
