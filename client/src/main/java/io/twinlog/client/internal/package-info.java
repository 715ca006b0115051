/** The client's logic, with no threads, sockets or clock of its own. Not for use by applications. */
@NullMarked
package io.twinlog.client.internal;

import org.jspecify.annotations.NullMarked;
