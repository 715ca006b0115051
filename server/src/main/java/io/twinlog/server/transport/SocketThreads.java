package io.twinlog.server.transport;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Netty's threads, but for one thing. An error, such as a full heap, would end one of Netty's in silence and leave its
 * sockets open for good. These report it as uncaught, and go on until they are stopped.
 */
final class SocketThreads extends MultiThreadIoEventLoopGroup {
    SocketThreads(String name, int count, IoHandlerFactory handlers) {
        super(count, new DefaultThreadFactory(name, true), handlers);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
        return new SingleThreadIoEventLoop(this, executor, handlers) {
            private volatile @Nullable Thread runner;

            /** A full heap can end the thread in Netty's clean-up, before that has marked the loop as terminated. */
            @Override
            public boolean isTerminated() {
                Thread started = runner;
                return super.isTerminated() || (started != null && !started.isAlive());
            }

            @Override
            protected void run() {
                runner = Thread.currentThread();
                while (true) {
                    try {
                        super.run();
                        return;
                    } catch (RuntimeException | Error error) {
                        report(error);
                    }
                }
            }
        };
    }

    private static void report(Throwable error) {
        try {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
        } catch (OutOfMemoryError stillFull) {
            // A handler notes the error before it logs it.
        }
    }
}
