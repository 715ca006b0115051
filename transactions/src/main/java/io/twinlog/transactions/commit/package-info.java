/** What lets several workers and the loop share the tables and the tail of the memory log. */
@NullMarked
package io.twinlog.transactions.commit;

import org.jspecify.annotations.NullMarked;
