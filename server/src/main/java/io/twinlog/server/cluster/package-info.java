/**
 * Runs the disk log and the memory log over named seats: founding, joining, old disks, copies, epochs, hand-overs and
 * seat changes. {@link io.twinlog.server.cluster.Cluster} is the way in. Everything runs on the node's loop thread.
 */
@NullMarked
package io.twinlog.server.cluster;

import org.jspecify.annotations.NullMarked;
