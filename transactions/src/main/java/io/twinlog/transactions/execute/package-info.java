/** What a transaction does: programs, schema changes and lease operations, each run against a workspace that decides how rows are locked, read and written. */
@NullMarked
package io.twinlog.transactions.execute;

import org.jspecify.annotations.NullMarked;
