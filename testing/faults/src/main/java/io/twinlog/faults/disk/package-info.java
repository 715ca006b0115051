/** Makes the disk of a real node slow, hung or full, with no help from the node's own code. */
@NullMarked
package io.twinlog.faults.disk;

import org.jspecify.annotations.NullMarked;
