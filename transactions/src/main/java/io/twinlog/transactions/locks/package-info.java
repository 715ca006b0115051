/** Shared and exclusive locks on rows, key prefixes, ranges and tables, with wound-wait against deadlock. */
@NullMarked
package io.twinlog.transactions.locks;

import org.jspecify.annotations.NullMarked;
