/** Brokers that use the registry, with their devices and their own faults. */
@NullMarked
package io.twinlog.simulation.brokers;

import org.jspecify.annotations.NullMarked;
