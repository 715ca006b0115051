package io.twinlog.server.transactions;

import io.twinlog.protocol.Request;
import io.twinlog.server.port.Arrival;

/** A call of a prepared program, whose keys and rows were built before it reached the loop. */
public record PrebuiltCall(Request.Call request, Prebuilt prebuilt) implements Arrival {}
