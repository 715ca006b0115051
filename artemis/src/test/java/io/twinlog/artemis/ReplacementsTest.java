package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.junit.jupiter.api.Test;

class ReplacementsTest {
    private static final SimpleString JOBS = SimpleString.of("jobs");

    private final Replacements replacements = new Replacements();

    @Test
    void aSendWaitsForAReplacementOnItsAddress() throws Exception {
        assertWaits(
                () -> replacements.beforeSend(SimpleString.of("jobs::night")),
                meanwhile -> replacements.withoutSendsTo(JOBS, meanwhile));
    }

    @Test
    void andAReplacementForASend() throws Exception {
        assertWaits(() -> replacements.withoutSendsTo(JOBS, () -> {}), meanwhile -> {
            replacements.beforeSend(JOBS);
            meanwhile.run();
            replacements.afterSend();
        });
    }

    private interface Around {
        void run(BrokerTask meanwhile) throws Exception;
    }

    private static void assertWaits(BrokerTask second, Around first) throws Exception {
        AtomicBoolean hasWaited = new AtomicBoolean();
        FutureTask<Boolean> done = new FutureTask<>(() -> {
            second.run();
            return true;
        });
        Thread other = new Thread(done);
        first.run(() -> {
            other.start();
            while (other.isAlive() && !hasWaited.get()) {
                hasWaited.set(other.getState() == Thread.State.TIMED_WAITING);
                Thread.onSpinWait();
            }
        });

        assertThat(done.get()).isTrue();
        assertThat(hasWaited).isTrue();
    }
}
