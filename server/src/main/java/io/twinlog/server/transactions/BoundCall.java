package io.twinlog.server.transactions;

import io.twinlog.protocol.Request;
import io.twinlog.server.port.Arrival;

/**
 * A call of a prepared program, whose keys and rows were built before it reached the loop.
 *
 * @param weight about how long it will run, in steps
 */
public record BoundCall(Request.Call request, Binding binding, int weight) implements Arrival {
    BoundCall(Request.Call request, Binding binding) {
        this(
                request,
                binding,
                1 + binding.plan().steps() + binding.arguments().length / Workspace.BYTES_PER_ROW_OF_WORK);
    }
}
