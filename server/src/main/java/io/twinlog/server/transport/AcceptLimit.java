package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Predicate;

/**
 * Decides on each connection on the thread that accepts it. A decision on the connection's own thread could come after
 * any number of others had been accepted, each with a file descriptor.
 */
@ChannelHandler.Sharable
public final class AcceptLimit extends ChannelInboundHandlerAdapter {
    private final Predicate<Channel> admits;

    public AcceptLimit(Predicate<Channel> admits) {
        this.admits = admits;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (admits.test(channel)) {
            context.fireChannelRead(channel);
        } else {
            // The channel has no thread yet, which an ordinary close needs.
            channel.unsafe().closeForcibly();
        }
    }
}
