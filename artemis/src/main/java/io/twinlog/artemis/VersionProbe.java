package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import io.twinlog.protocol.Version;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.activemq.artemis.core.server.ActiveMQServer;

/** Asks for Twinlog's version on behalf of {@link MoveTimes}. A silence goes into the journal, since the broker's run may end in it. */
final class VersionProbe {
    static final String MAP = "twinlog.silence";

    private static final String BEGAN_AT = "beganAt";

    private final Broker broker;
    private final MoveTimes moves;
    private final JournalMap silence;

    VersionProbe(ActiveMQServer server, Broker broker, MoveTimes moves) {
        this.broker = broker;
        this.moves = moves;
        this.silence = new JournalMap(server, MAP);
    }

    /** The broker has read its journal, and has yet to route a message. */
    void onStart() {
        silence.load();
        moves.onStart(
                Optional.ofNullable(silence.get(BEGAN_AT)).map(Long::valueOf).orElse(null));
    }

    /** Returns once Twinlog has answered or the call has failed. */
    void ask() throws InterruptedException {
        Consumer<Version> onAnswer = moves.beforeProbe();
        CompletableFuture<Version> answer = CompletableFuture.completedFuture(broker)
                .thenCompose(asked -> asked.db().reads().versionAsync());
        while (true) {
            try {
                Version version = answer.get(MoveTimes.PROMPT_NANOS, TimeUnit.NANOSECONDS);
                silence.remove(BEGAN_AT);
                onAnswer.accept(version);
                return;
            } catch (TimeoutException | ExecutionException outage) {
                silence.put(BEGAN_AT, Long.toString(moves.firstInDoubt()));
                if (outage instanceof ExecutionException) {
                    return;
                }
            }
        }
    }
}
