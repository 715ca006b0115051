/** Reading disk tables without blocking, as of the last commit that the memory log has published. */
@NullMarked
package io.twinlog.transactions.diskrows;

import org.jspecify.annotations.NullMarked;
