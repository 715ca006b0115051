/** Memory outside the Java heap, in chunks of one huge page: for the tables, and for the windows of the memory log. */
@NullMarked
package io.twinlog.storage.offheap;

import org.jspecify.annotations.NullMarked;
