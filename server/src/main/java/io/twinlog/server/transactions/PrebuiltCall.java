package io.twinlog.server.transactions;

import io.twinlog.protocol.Request;
import io.twinlog.server.port.Arrival;
import org.jspecify.annotations.Nullable;

/**
 * A call whose keys and rows were built before it reached the loop.
 *
 * @param inline the program that came with it; null for a prepared one
 */
public record PrebuiltCall(
        Request.Call request, Prebuilt prebuilt, @Nullable PreparedProgram inline) implements Arrival {}
