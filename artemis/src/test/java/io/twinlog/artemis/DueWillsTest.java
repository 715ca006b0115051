package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.junit.jupiter.api.Test;

class DueWillsTest {
    private final List<MQTTSessionState> sessions = new ArrayList<>();
    private final List<String> questions = new ArrayList<>();
    private final DueWills wills = new DueWills(() -> sessions, session -> {
        questions.add(session.getClientId());
        return new CompletableFuture<>();
    });

    private static final class Lost extends MQTTSessionState {
        long at = System.currentTimeMillis() - 60_000;

        Lost(String clientId) {
            super(clientId);
        }

        @Override
        public long getDisconnectedTime() {
            return at;
        }
    }

    private Lost lost(String clientId, int delaySeconds) {
        Lost session = new Lost(clientId);
        session.setWill(true);
        session.setFailed(true);
        session.setWillDelayInterval(delaySeconds);
        session.setClientSessionExpiryInterval(7200);
        sessions.add(session);
        return session;
    }

    @Test
    void theFirstThatIsSentAsksForAllThatAreDue() {
        List<MQTTSessionState> due = List.of(lost("a", 1), lost("b", 1), lost("c", 1));
        lost("later", 3600);

        var unused = wills.answerFor(due.get(0));
        assertThat(questions).containsExactly("a", "b", "c");

        due.subList(1, 3)
                .forEach(session -> assertThat(wills.answerFor(session)).isNotDone());
        assertThat(questions).hasSize(3);
    }

    @Test
    void anAnswerIsOfNoUseForTheNextWill() {
        MQTTSessionState first = lost("first", 1);
        Lost returning = lost("returning", 1);
        var unused = wills.answerFor(first);
        sessions.remove(first);
        returning.at += 30_000;

        assertThat(wills.answerFor(returning)).isNotDone();

        assertThat(questions).containsExactly("first", "returning", "returning");
    }
}
