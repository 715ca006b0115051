/** HTTP on every node: a gateway that turns JSON requests into calls of the Java client. */
@NullMarked
package io.twinlog.server.http;

import org.jspecify.annotations.NullMarked;
