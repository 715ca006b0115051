/**
 * Java clients that run inside a node's process, for HTTP callers and for an application that embeds the node. They
 * reach this node's sessions with no socket.
 */
@NullMarked
package io.twinlog.server.clients;

import org.jspecify.annotations.NullMarked;
