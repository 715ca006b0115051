/** The memory tables: opaque keys and values kept off the Java heap, for the use of one thread. */
@NullMarked
package io.twinlog.core.memory;

import org.jspecify.annotations.NullMarked;
