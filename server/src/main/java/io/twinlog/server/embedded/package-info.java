/** A node as a library, inside an application's JVM. */
@NullMarked
package io.twinlog.server.embedded;

import org.jspecify.annotations.NullMarked;
