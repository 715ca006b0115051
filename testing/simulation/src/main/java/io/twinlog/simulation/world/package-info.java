/** Fake time, hosts, disks and networks, all driven from one seed on one thread. They know nothing of the node. */
@NullMarked
package io.twinlog.simulation.world;

import org.jspecify.annotations.NullMarked;
