/**
 * The memory log. A {@code MemoryMember} joins a group to the {@code EpochTables}. Copies go from a {@code MemorySource}
 * to a {@code MemoryFetch}.
 */
@NullMarked
package io.twinlog.cluster.memorylog;

import org.jspecify.annotations.NullMarked;
