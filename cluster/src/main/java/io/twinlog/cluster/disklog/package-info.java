/**
 * The disk log. {@code DiskReplica} takes a disk through {@code Bootstrap} and its {@code BootCheck} to a {@code DiskMember},
 * which joins a group to its {@code DiskLog} and {@code DiskTables}. Checkpoints go from a {@code CheckpointSource} to a
 * {@code CheckpointFetch}, and the {@code Witness} remembers the others' disks.
 */
@NullMarked
package io.twinlog.cluster.disklog;

import org.jspecify.annotations.NullMarked;
