package io.twinlog.broker;

import io.twinlog.registry.Registry;

/** The parts of a {@link Broker} that are replaced whenever its registry ends. */
record Attachment(Registry registry, ConnectionCounts counts, Sessions sessions, Kicks kicks) {}
