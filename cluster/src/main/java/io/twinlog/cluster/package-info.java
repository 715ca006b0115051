/**
 * Runs the disk log and the memory log over named seats, on the node's loop thread. {@code docs/consensus.md} explains
 * them, and links to the exact rules.
 *
 * <p>This package holds what the rest of a node sees of that: the settings, the status and the interfaces of the logs.
 * The work is done in layers, each of which uses only those before it: {@code messages}, {@code membership}, then
 * {@code disk} and {@code memory} side by side, and {@code roles}, whose {@code Cluster} is the way in.
 */
@NullMarked
package io.twinlog.cluster;

import org.jspecify.annotations.NullMarked;
