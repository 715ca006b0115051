/** The request path: a session's bytes are decoded, checked, run and answered by one worker. */
@NullMarked
package io.twinlog.node.sessions;

import org.jspecify.annotations.NullMarked;
