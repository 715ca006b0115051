/** Finds a node whose tables differ from the others': by checksums while the cluster works, and in full on request. */
@NullMarked
package io.twinlog.node.integrity;

import org.jspecify.annotations.NullMarked;
