/** Makes a node a process: its settings, its wiring to sockets and disks, its start and its end. */
@NullMarked
package io.twinlog.server.runtime;

import org.jspecify.annotations.NullMarked;
