/** The consensus core: no threads, sockets, files or clock. */
@NullMarked
package io.twinlog.raft;

import org.jspecify.annotations.NullMarked;
