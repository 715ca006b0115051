/** The seat port: connections between nodes and from clients, and the loop thread that they feed. */
@NullMarked
package io.twinlog.server.transport;

import org.jspecify.annotations.NullMarked;
