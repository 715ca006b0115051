/** Streams of committed changes, served by any node from its own window of the memory log. */
@NullMarked
package io.twinlog.node.watches;

import org.jspecify.annotations.NullMarked;
