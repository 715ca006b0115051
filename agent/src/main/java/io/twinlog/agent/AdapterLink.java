package io.twinlog.agent;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Denied;
import io.twinlog.client.TwinlogException;
import io.twinlog.server.json.Json;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Counts one adapter's open requests, and gives each its answer. All on the agent's thread. */
final class AdapterLink {
    /** Past this, the socket is not read until some have been answered. */
    private static final int MOST_OPEN_REQUESTS = 4096;

    /** Past this, the socket is not read until the adapter has read some. */
    private static final int MOST_UNREAD_ANSWERS = 1 << 19;

    final LineWriter out;
    private final Channel channel;
    private final Broker broker;
    private int unanswered;
    private int limited;
    private boolean inputHasEnded;

    AdapterLink(Channel channel, Broker broker) {
        this.channel = channel;
        this.broker = broker;
        this.out = new LineWriter(channel);
    }

    /** The answer that one request is owed. */
    final class Reply {
        private final JsonNode id;
        private boolean isLimited = true;

        private Reply(JsonNode id) {
            this.id = id;
        }

        /** For a request that may wait out an outage, and of which each connection has only one. It then holds up no others. */
        void exempt() {
            if (isLimited) {
                isLimited = false;
                limited--;
            }
            pace();
        }

        void send(Json.Output fields) {
            out.write(Answers.answer(id, fields));
            unanswered--;
            exempt();
            closeIfDone();
        }

        /** For an answer with topics, which is made only once the adapter has room for it. */
        void sendWhenRead(Json.Output fields, Runnable onSent) {
            out.answerWhenRead(() -> {
                send(fields);
                onSent.run();
            });
            exempt();
        }

        void refuse(Throwable error) {
            if (error instanceof Denied denied) {
                send(Answers.error("denied", Json.label(denied.reason()), denied.getMessage()));
                return;
            } else if (!(error instanceof CancellationException)) {
                broker.noteUnavailable(error);
            }
            fail(error);
        }

        void fail(Throwable error) {
            send(Answers.error("unavailable", null, error.getMessage()));
        }
    }

    Reply open(JsonNode id) {
        unanswered++;
        limited++;
        return new Reply(id);
    }

    /** Stops or resumes the reading of requests. Netty fails if asked to read a {@link HalfClosedSocket}. */
    void pace() {
        if (((DuplexChannel) channel).isInputShutdown()) {
            return;
        } else if (limited >= MOST_OPEN_REQUESTS || out.waitingAnswers() >= MOST_UNREAD_ANSWERS) {
            channel.config().setAutoRead(false);
        } else if (limited <= MOST_OPEN_REQUESTS / 2 && !channel.config().isAutoRead()) {
            channel.config().setAutoRead(true);
        }
    }

    void onEndOfInput() {
        inputHasEnded = true;
        closeIfDone();
    }

    private void closeIfDone() {
        if (inputHasEnded && unanswered == 0) {
            out.closeWhenWritten();
        }
    }

    boolean isOpen() {
        return channel.isActive();
    }

    <T> void when(CompletableFuture<T> outcome, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        // Unlike whenComplete, this takes no stack trace of each failure.
        var _ = outcome.handle((value, error) -> {
            onThread(() -> {
                if (error == null) {
                    onSuccess.accept(value);
                } else {
                    onFailure.accept(TwinlogException.unwrap(error));
                }
            });
            return true;
        });
    }

    /** A task that fails has left something unsaid, so the socket is closed, and the adapter asks anew. */
    void onThread(Runnable task) {
        if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(() -> {
                try {
                    task.run();
                } catch (RuntimeException | Error failure) {
                    channel.pipeline().fireExceptionCaught(failure);
                }
            });
        }
    }
}
