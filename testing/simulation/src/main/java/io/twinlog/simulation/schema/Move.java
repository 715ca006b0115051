package io.twinlog.simulation.schema;

import io.twinlog.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A call that has been sent.
 *
 * @param puts the rows that it may try to write, by which a unique index can refuse it
 */
record Move(String name, List<Model.Item> puts, CompletableFuture<Success> answer) {
    /** @param replay checks the answer against the model, and makes the same change to it */
    record Success(Version version, boolean wrote, Consumer<Model> replay) {}
}
