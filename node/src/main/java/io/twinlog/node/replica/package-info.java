/** The transaction engine of one node: it builds the replicated state from the two logs, serves reads and watches, and becomes the lock manager while the node leads. */
@NullMarked
package io.twinlog.node.replica;

import org.jspecify.annotations.NullMarked;
