package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.security.Tls;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Passes connections on to the lock manager, or to a node that they name, for clients that cannot reach it. This node checks the
 * token and where the bytes go, and the other node then treats the client like any other.
 */
final class ConnectionProxy implements AutoCloseable {
    static final int MOST_DETOURS = 128;

    private static final int HELLO_BYTES = 4 * Wire.TOKEN_BYTES;

    private final Dialer dialer;
    private final Executor loop;
    private final Destinations destinations;
    private final Semaphore places = new Semaphore(MOST_DETOURS);

    ConnectionProxy(@Nullable Tls tls, Executor loop, Destinations destinations) {
        this.dialer = new Dialer(tls);
        this.loop = loop;
        this.destinations = destinations;
    }

    /** Makes the reader for the bytes that follow {@link Wire#DETOUR_MAGIC} or {@link Wire#RELAY_MAGIC}. */
    FrameReader newReader(int magic, Channel client, Authenticator authenticator, ReadSizes sizes) {
        return new Detour(magic == Wire.RELAY_MAGIC, client, authenticator, sizes);
    }

    @Override
    public void close() {
        dialer.close();
    }

    /** Reads the client's hello, and gives way to a {@link Splice} once the other node has been reached. */
    private final class Detour extends FrameReader {
        private final Authenticator authenticator;
        private final ReadSizes sizes;
        private final boolean namesTarget;
        private @Nullable String target;
        private boolean greeted;

        Detour(boolean namesTarget, Channel client, Authenticator authenticator, ReadSizes sizes) {
            super(client);
            this.namesTarget = namesTarget;
            this.authenticator = authenticator;
            this.sizes = sizes;
        }

        @Override
        protected boolean admit(int frameLength) {
            if (greeted) {
                throw new MalformedException("on a detour, nothing may follow the hello before the welcome");
            }
            Wire.checkFrameLength(frameLength, HELLO_BYTES);
            return true;
        }

        @Override
        protected void onFrame(byte[] frame) {
            ByteSource in = new ByteSource(frame);
            if (namesTarget && target == null) {
                target = in.readString();
                return;
            }
            greeted = true;
            if (!RequestDecoder.isHelloNext(in)
                    || !(RequestDecoder.read(in) instanceof Request.Hello hello)
                    || in.hasRemaining()) {
                throw new MalformedException("a connection must begin with a hello, alone in its frame");
            }
            try {
                Access access = authenticator.admit(hello.token(), () -> Sockets.close(channel));
                channel.closeFuture().addListener(_ -> access.close());
                if (!places.tryAcquire()) {
                    throw ErrorCode.OVERLOADED.failure("the node has its limit of " + MOST_DETOURS + " detours");
                }
                channel.closeFuture().addListener(_ -> places.release());
                loop.execute(() -> route(hello));
            } catch (Failure failure) {
                reject(failure.code(), failure.getMessage());
            }
        }

        private void route(Request.Hello hello) {
            String address = target;
            if (address == null) {
                dial(destinations.lockManager(), hello);
                return;
            }
            var _ = destinations
                    .isNode(address, hello.token(), channel.eventLoop())
                    .whenComplete((known, failure) -> dial(failure == null && known ? address : "", hello));
        }

        private void dial(String address, Request.Hello hello) {
            if (address.isEmpty()) {
                reject(ErrorCode.UNAVAILABLE, "it knows of no lock manager");
                return;
            }
            dialer.dial(address, channel.eventLoop(), manager -> whenActive(manager, hello), result -> {
                if (result != Dialer.Result.ACCEPTED) {
                    reject(ErrorCode.UNAVAILABLE, "it cannot reach the lock manager at " + address);
                }
            });
        }

        private ChannelHandler whenActive(Channel manager, Request.Hello hello) {
            ReadSizes replySizes = new ReadSizes();
            replySizes.follow(() -> Splice.READ_BYTES);
            manager.config().setRecvByteBufAllocator(replySizes);
            // A close must not drop the client's goodbye.
            manager.config().setOption(ChannelOption.SO_LINGER, -1);
            return new ChannelInboundHandlerAdapter() {
                @Override
                public void channelActive(ChannelHandlerContext context) {
                    if (!channel.isActive()) {
                        Sockets.close(manager);
                        return;
                    }
                    context.pipeline().replace(this, null, new Splice(channel));
                    channel.pipeline().replace(Detour.this, null, new Splice(manager));
                    sizes.follow(() -> Splice.READ_BYTES);
                    var _ = manager.writeAndFlush(Unpooled.wrappedBuffer(
                            new FrameWriter().addMagic().add(hello).finish().toByteArray()));
                }
            };
        }

        /** Any thread may call this. A relay says nothing, since its refusal would pass for that of the node that was named. */
        private void reject(ErrorCode code, String message) {
            if (namesTarget) {
                Sockets.close(channel);
                return;
            }
            byte[] frame = new FrameWriter()
                    .add(new Reply.Rejected(code, message))
                    .finish()
                    .toByteArray();
            channel.writeAndFlush(Unpooled.wrappedBuffer(frame)).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
