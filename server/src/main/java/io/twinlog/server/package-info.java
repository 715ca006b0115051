/** A Twinlog node. */
@NullMarked
package io.twinlog.server;

import org.jspecify.annotations.NullMarked;
