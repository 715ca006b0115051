package io.twinlog.bench.load;

import io.twinlog.client.Callback;
import io.twinlog.client.Result;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.port.Driver;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one lane's calls to one client's event thread, and their answers back, in batches. An object that another core has just
 * written costs more to read than a call costs to make, so only arrays of numbers cross. See journal/client-cost.md.
 */
final class Shuttle<C extends Call, O> {
    private static final int FIRST_CALLS = 16;
    private static final int WORDS_PER_CALL = 8;

    /** Calls, and the numbers for each in turn. The event thread passes the calls on without looking into them. */
    private static class Batch {
        final Words words;
        Call[] calls;
        int size;

        Batch(int expected) {
            int capacity = Math.max(FIRST_CALLS, expected + expected / 2);
            calls = new Call[capacity];
            words = new Words(WORDS_PER_CALL * capacity);
        }

        final void add(Call call) {
            if (size == calls.length) {
                calls = Arrays.copyOf(calls, 2 * size);
            }
            calls[size++] = call;
        }
    }

    /** What comes back to a lane. */
    interface Answers {
        /** On the lane: has each call take its answer, and adds it to those that the lane is about to conclude. */
        void unpack(List<Call> finished);
    }

    private final Errand<C, O> errand;
    private final Driver driver;
    private final Desk desk;
    private @Nullable Batch orders;
    private int lastSize;

    Shuttle(Lane lane, Errand<C, O> errand) {
        this.errand = errand;
        this.driver = errand.client().threads().driver();
        this.desk = new Desk(lane, errand, driver);
    }

    /** Returns whether it is the first since the last {@link #leave}. */
    boolean load(C call) {
        boolean isFirst = orders == null;
        Batch batch = orders == null ? new Batch(lastSize) : orders;
        orders = batch;
        batch.add(call);
        errand.packOrder(call, batch.words.put(call.timed ? 1 : 0));
        return isFirst;
    }

    void leave() {
        Batch batch = orders;
        Desk to = desk;
        if (batch != null) {
            orders = null;
            lastSize = batch.size;
            driver.executeSoon(() -> to.start(batch));
        }
    }

    /** The event thread's side. It has its own copies of the shuttle's fields, which lie beside those that the lane writes. */
    private final class Desk {
        private final Lane lane;
        private final Errand<C, O> errand;
        private final Driver driver;
        private @Nullable Return answers;
        private int lastSize;

        Desk(Lane lane, Errand<C, O> errand, Driver driver) {
            this.lane = lane;
            this.errand = errand;
            this.driver = driver;
        }

        void start(Batch batch) {
            for (int i = 0; i < batch.size; i++) {
                boolean isTimed = batch.words.next() == 1;
                Call call = batch.calls[i];
                O order = errand.unpackOrder(batch.words);
                try {
                    errand.run(order, new Pending(this, call, order, isTimed));
                } catch (RuntimeException e) {
                    call.garbled(e);
                }
            }
        }

        /** The batch leaves once the event thread has read all that its sockets have. */
        Return answers() {
            if (answers == null) {
                answers = new Return(this);
                driver.execute(answers);
            }
            return answers;
        }
    }

    private final class Pending implements Callback {
        private final Desk desk;
        private final Call call;
        private final O order;
        private final boolean isTimed;

        Pending(Desk desk, Call call, O order, boolean isTimed) {
            this.desk = desk;
            this.call = call;
            this.order = order;
            this.isTimed = isTimed;
        }

        @Override
        public void onAnswer(@Nullable Result result, @Nullable TwinlogException error) {
            if (result == null) {
                call.onAnswer(null, error);
                return;
            }
            Return answers = desk.answers();
            int start = answers.words.size();
            try {
                desk.errand.packAnswer(order, result, answers.words);
                answers.add(call);
                answers.hasTimed |= isTimed;
            } catch (RuntimeException e) {
                answers.words.truncate(start);
                call.garbled(e);
            }
        }
    }

    private final class Return extends Batch implements Runnable, Answers {
        private final Desk desk;
        private boolean hasTimed;
        private long nanos;

        Return(Desk desk) {
            super(desk.lastSize);
            this.desk = desk;
        }

        @Override
        public void run() {
            desk.answers = null;
            desk.lastSize = size;
            nanos = System.nanoTime();
            desk.lane.finished(this, hasTimed, nanos);
        }

        @Override
        @SuppressWarnings("unchecked") // Only this shuttle's own calls are here.
        public void unpack(List<Call> finished) {
            for (int i = 0; i < size; i++) {
                Call call = calls[i];
                errand.unpackAnswer(words, (C) call);
                call.failure = null;
                call.finishedNanos = nanos;
                finished.add(call);
            }
        }
    }
}
