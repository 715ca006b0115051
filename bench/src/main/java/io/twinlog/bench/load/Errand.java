package io.twinlog.bench.load;

import io.twinlog.client.Callback;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;

/**
 * How one client makes a kind of call on its own event thread. The calls and their answers travel as numbers, in the batches of a
 * {@link Shuttle}.
 *
 * @param <C> the call, which only its lane touches
 * @param <O> all that the event thread needs of it
 */
public interface Errand<C extends Call, O> {
    Twinlog client();

    /** On the lane. */
    void packOrder(C call, Words to);

    O unpackOrder(Words from);

    void run(O order, Callback callback);

    /** Throws if the result cannot be right. */
    void packAnswer(O order, Result result, Words to);

    /** On the lane. */
    void unpackAnswer(Words from, C call);
}
