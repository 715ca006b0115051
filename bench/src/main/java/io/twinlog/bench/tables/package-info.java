/** Measures the memory tables alone, with no log or network. */
@NullMarked
package io.twinlog.bench.tables;

import org.jspecify.annotations.NullMarked;
