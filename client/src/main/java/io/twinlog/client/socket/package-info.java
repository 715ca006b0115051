/** Runs clients on real sockets and threads. */
@NullMarked
package io.twinlog.client.socket;

import org.jspecify.annotations.NullMarked;
