/** What the network between zones does to bytes. It has no clock and no sockets, and all times are in nanoseconds. */
@NullMarked
package io.twinlog.zones;

import org.jspecify.annotations.NullMarked;
