/** Load drivers. */
@NullMarked
package io.twinlog.bench;

import org.jspecify.annotations.NullMarked;
