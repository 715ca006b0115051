/** Plays a failover on a toy cluster in memory, so that the code for a real one is loaded and linked before it is needed. */
@NullMarked
package io.twinlog.server.rehearsal;

import org.jspecify.annotations.NullMarked;
