/** One whole node as a state machine with no threads of its own: the two logs and the engine, joined. */
@NullMarked
package io.twinlog.node;

import org.jspecify.annotations.NullMarked;
