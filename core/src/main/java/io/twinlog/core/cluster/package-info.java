/**
 * Runs the disk log and the memory log over named seats, on the node's loop thread. {@code docs/consensus.md} gives the
 * rules and their reasons.
 *
 * <ul>
 *   <li>The way in: {@code Cluster}, which is a {@code SeatedNode} or a {@code ReadReplica}. Both share a {@code Context}.
 *   <li>The disk log: {@code DiskSide} takes a disk through {@code Founding} and its {@code BootCheck} to a {@code
 *       DiskMember}, which joins a {@code Group} to its {@code DiskLog} and {@code DiskTables}.
 *   <li>The memory log: a {@code MemoryMember} joins a {@code Group} to the {@code EpochTables}. Copies go from a {@code
 *       MemorySource} to a {@code MemoryFetch}.
 *   <li>Knowing the others: {@code Gossip} sends a {@code Report} and keeps each {@code Peer}; {@code Witness} remembers
 *       their disks.
 *   <li>A leader's duties: {@code Voters}, {@code HandOvers}, and the {@code Steward} of the {@code Roster}, who resets on
 *       {@code LossEvidence}.
 *   <li>The wire: {@code PeerMessage} and {@code PeerCodec}.
 * </ul>
 */
@NullMarked
package io.twinlog.core.cluster;

import org.jspecify.annotations.NullMarked;
