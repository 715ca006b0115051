package io.twinlog.core.transactions;

import io.twinlog.core.port.Arrival;
import io.twinlog.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * A call whose keys and rows were built before it reached the loop.
 *
 * @param inline the program that came with it; null for a prepared one
 */
public record PrebuiltCall(
        Request.Call request, Prebuilt prebuilt, @Nullable PreparedProgram inline) implements Arrival {}
