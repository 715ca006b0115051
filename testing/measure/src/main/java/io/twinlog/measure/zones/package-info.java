/** Puts processes on one machine into zones, by a relay in user space. */
@NullMarked
package io.twinlog.measure.zones;

import org.jspecify.annotations.NullMarked;
