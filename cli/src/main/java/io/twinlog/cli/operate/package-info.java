/** The commands that secure a cluster, back it up and bring it back. */
@NullMarked
package io.twinlog.cli.operate;

import org.jspecify.annotations.NullMarked;
