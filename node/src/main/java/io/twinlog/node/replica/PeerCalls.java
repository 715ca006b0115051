package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** Questions from one node's engine to another's. An answer may never come. */
final class PeerCalls {
    private static final Logger LOG = NodeLog.of(PeerCalls.class);
    private static final Question[] QUESTIONS = Question.values();
    private static final int ANSWER = 0;
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(5);

    enum Question {
        /**
         * Asks the lock manager for a committed position that covers all that is acknowledged. The answer is that plus
         * one, or zero if it has none. If the site waits for the other, the reason follows.
         */
        CONFIRMED_POSITION(Lane.CONTROL),
        /** From a read replica or the lock manager: rows of the table store. A limit on their bytes may follow. */
        DISK_ROWS(Lane.BULK),
        /** From an heir: a page of the keys in the cache of disk rows. */
        CACHED_KEYS(Lane.BULK),
        /** From the lock manager: what the clocks of the node's machine say. */
        CLOCKS(Lane.CONTROL),
        /** To the lock manager: put or delete a row of the holders of the credentials. */
        SET_HOLDER(Lane.CONTROL);

        private final Lane lane;

        Question(Lane lane) {
            this.lane = lane;
        }
    }

    interface Answerer {
        void answer(Question question, ByteSource argument, Consumer<byte[]> reply);
    }

    private record Asked(long atNanos, Consumer<ByteSource> onAnswer) {}

    private final Logs logs;
    private final Clock clock;
    private final Answerer answerer;
    private final LinkedHashMap<Long, Asked> asked = new LinkedHashMap<>();
    private long nextId;

    /** @param firstId random, so that an answer meant for an earlier process on this seat is not taken */
    PeerCalls(Logs logs, Clock clock, long firstId, Answerer answerer) {
        this.logs = logs;
        this.clock = clock;
        this.nextId = firstId;
        this.answerer = answerer;
    }

    void ask(String address, Question question, byte[] argument, Consumer<ByteSource> onAnswer) {
        long now = clock.nowNanos();
        while (!asked.isEmpty() && now - asked.firstEntry().getValue().atNanos > FORGET_NANOS) {
            asked.pollFirstEntry();
        }
        asked.put(++nextId, new Asked(now, onAnswer));
        logs.send(address, question.lane, message(1 + question.ordinal(), nextId, argument));
    }

    void forgetAll() {
        asked.clear();
    }

    void onMessage(String from, byte[] message) {
        ByteSource in = new ByteSource(message);
        int kind = in.readByte();
        long id = in.readLong();
        if (kind > QUESTIONS.length) {
            LOG.warn("Dropped a question of unknown kind {} from {}", kind, from);
            return;
        }
        if (kind != ANSWER) {
            Question question = QUESTIONS[kind - 1];
            answerer.answer(question, in, answer -> logs.send(from, question.lane, message(ANSWER, id, answer)));
            return;
        }
        Asked question = asked.remove(id);
        if (question != null) {
            question.onAnswer.accept(in);
        }
    }

    private static byte[] message(int kind, long id, byte[] body) {
        return new ByteSink(1 + Long.BYTES + body.length)
                .writeByte(kind)
                .writeLong(id)
                .writeRaw(body)
                .array();
    }
}
