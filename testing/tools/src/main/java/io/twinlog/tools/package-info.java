/** The {@code twinlog} command as a checkout runs it. The tarball has none of this. */
@NullMarked
package io.twinlog.tools;

import org.jspecify.annotations.NullMarked;
